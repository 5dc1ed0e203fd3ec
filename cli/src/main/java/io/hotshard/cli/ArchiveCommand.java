package io.hotshard.cli;

import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveStatus;
import io.hotshard.cluster.archive.ArchiveVerification;
import io.hotshard.protocol.Slice;
import io.hotshard.server.admin.NodeTracker;
import io.hotshard.server.backup.ArchiveRunner;
import io.hotshard.server.backup.ParallelTaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "archive",
        description = "Backs a cluster up continuously, so that it can be restored to any time.",
        subcommands = {ArchiveCommand.RunCommand.class, ArchiveCommand.StatusCommand.class})
final class ArchiveCommand {
    private ArchiveCommand() {}

    @Command(
            name = "run",
            description = "Archives the shards' logs until it is stopped. Needs a token with the scope export.")
    @SuppressWarnings("NullAway.Init") // picocli injects the fields.
    static final class RunCommand extends ClusterCommand {
        @Mixin
        private ArchiveOption archive;

        @Option(
                names = "--slice",
                paramLabel = "I/N",
                defaultValue = "0/1",
                description = "Archives the shards whose ID modulo N is I. Default: all.")
        private String slice;

        @Option(
                names = "--retention-days",
                paramLabel = "DAYS",
                defaultValue = "7",
                description = "How long a time stays restorable. Default: ${DEFAULT-VALUE}.")
        private double retentionDays;

        @Override
        public Integer call() throws IOException {
            if (!(retentionDays > 0)) {
                throw createUsageError("--retention-days=" + retentionDays + " is not positive");
            }
            long retentionMs = (long) (retentionDays * Duration.ofDays(1).toMillis());
            ArchiveOptions options = ArchiveOptions.createDefault(Slice.parseSlice(slice), retentionMs);
            try (NodeTracker nodes = new NodeTracker(readClusterFile())) {
                new ArchiveRunner(nodes, archive.openStore(), options).runWorkers();
            }
            return SUCCESS;
        }
    }

    @Command(name = "status", description = "Prints the times that an archive can restore. Needs no cluster.")
    @SuppressWarnings("NullAway.Init") // picocli injects the fields.
    static final class StatusCommand extends BaseCommand {
        private static final long MAX_LAG_MS = 10_000;

        /** With --interval-ms, the verification takes at most one part in this many of the time. */
        private static final int VERIFICATION_INTERVAL_RATIO = 20;

        @Mixin
        private ArchiveOption archive;

        @Option(names = "--json", description = "Prints one JSON object.")
        private boolean json;

        @Option(names = "--check", description = "Exits with 1 unless the lag is at most 10 s.")
        private boolean check;

        @Option(
                names = "--verify-all",
                description = "Reads every object. Default: it lists all, and reads the newest, up to about 1 GiB.")
        private boolean verifyAll;

        @Option(
                names = "--interval-ms",
                paramLabel = "MS",
                description = "Repeats at this interval, until it is stopped or --check fails.")
        private @Nullable Integer intervalMs;

        @Override
        public Integer call() throws IOException, InterruptedException {
            if (intervalMs != null && intervalMs <= 0) {
                throw createUsageError("--interval-ms=" + intervalMs + " is not positive");
            }
            Archive source = Archive.openArchive(archive.openStore());
            ArchiveVerification verification = null;
            long nextVerificationNs = 0;
            while (true) {
                long startNs = System.nanoTime();
                if (verification == null || startNs - nextVerificationNs >= 0) {
                    verification = source.verifyObjects(verifyAll, new ParallelTaskRunner());
                    nextVerificationNs = startNs + VERIFICATION_INTERVAL_RATIO * (System.nanoTime() - startNs);
                }
                int exitCode = printStatus(verification.readStatus(System::currentTimeMillis));
                if (intervalMs == null || exitCode != SUCCESS || getOutput().checkError()) {
                    return exitCode;
                }
                Thread.sleep(intervalMs);
            }
        }

        private int printStatus(ArchiveStatus status) throws IOException {
            Long lagMs = status.lagMs();
            if (json) {
                printJson(status);
            } else {
                status.restorableIntervals().forEach(interval -> getOutput().println("Restorable: " + interval));
                status.deploys()
                        .forEach(deploy -> getOutput()
                                .println("Deploy: version " + deploy.version() + " at "
                                        + Instant.ofEpochMilli(deploy.timeMs())));
                status.damagedObjects()
                        .forEach(name -> getOutput().println("Damaged: object=" + name + " is missing or unreadable"));
                if (!status.hasReadAllObjects()) {
                    getOutput().println("The older objects were only listed. --verify-all also reads them.");
                }
                getOutput()
                        .println(
                                lagMs == null
                                        ? "No time is restorable until every shard has a base."
                                        : "Lag: " + lagMs + " ms");
            }
            return check && (lagMs == null || lagMs > MAX_LAG_MS) ? FAILURE : SUCCESS;
        }
    }
}
