package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.VerificationPass.Scope;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.protocol.RateLimitedLog;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Verifies a worker's stored objects again and again, at a limited rate. One thread calls {@link #runStep}. */
final class ObjectScrubber {
    private static final long MIN_PASS_INTERVAL_NS = 10_000_000_000L;
    private static final long MAX_STEP_BYTES = 1 << 20;

    /** A pass that starts again after its end. */
    private final class RepeatedPass {
        private final int maxCheckCount;
        private final Supplier<VerificationPass> factory;
        private @Nullable VerificationPass pass;
        private long nextStartNs = environment.getMonotonicNs();

        RepeatedPass(int maxCheckCount, Supplier<VerificationPass> factory) {
            this.maxCheckCount = maxCheckCount;
            this.factory = factory;
        }

        void runStep() throws IOException {
            if (pass == null && environment.getMonotonicNs() >= nextStartNs) {
                pass = factory.get();
                nextStartNs = environment.getMonotonicNs() + MIN_PASS_INTERVAL_NS;
            }
            if (pass != null && pass.runStep(maxCheckCount, MAX_STEP_BYTES, environment)) {
                pass = null;
            }
        }
    }

    private final RateLimitedLog damageLog =
            new RateLimitedLog(LoggerFactory.getLogger(ObjectScrubber.class)::warn, "The archive is damaged");
    private final ArchiveStream stream;
    private final ObjectDamage damage;
    private final BackupEnvironment environment;
    private final Supplier<StoredLog> storedLog;
    private final List<RepeatedPass> passes;
    private volatile boolean hasCheckedLatest;

    ObjectScrubber(
            ArchiveStream stream, ObjectDamage damage, BackupEnvironment environment, Supplier<StoredLog> storedLog) {
        this.stream = stream;
        this.damage = damage;
        this.environment = environment;
        this.storedLog = storedLog;
        // What the latest time needs has passes of its own, so that a long retention period does not delay its repair.
        passes = List.of(
                new RepeatedPass(2, () -> createPass().addListings(selectLatest())),
                new RepeatedPass(
                        6, () -> createPass().addApplications(selectLatest()).addBases(selectLatest())),
                new RepeatedPass(8, () -> createPass().addLog(selectLatest())),
                new RepeatedPass(
                        4,
                        () -> createPass()
                                .addApplications(selectAll())
                                .addBases(selectAll())
                                .addLog(selectAll())));
    }

    /** Returns whether the damage that an earlier worker or a listing can show is known. */
    boolean hasCheckedLatest() {
        return hasCheckedLatest;
    }

    void runStep() throws IOException {
        if (!hasCheckedLatest) {
            createPass()
                    .addObjects(stream.listMarkedNames())
                    .addApplications(selectLatest())
                    .addListings(selectLatest())
                    .runAllChecks(environment);
            hasCheckedLatest = true;
        }
        for (RepeatedPass pass : passes) {
            pass.runStep();
        }
    }

    private VerificationPass createPass() {
        return new VerificationPass(stream, this::handleDamage);
    }

    private Scope selectLatest() {
        StoredLog log = storedLog.get();
        return Scope.selectLatest(log.catalog(), log.sequence());
    }

    private Scope selectAll() {
        StoredLog log = storedLog.get();
        return Scope.selectAll(log.catalog(), log.sequence());
    }

    /** An object can have been pruned since its pass began. */
    private void handleDamage(String name, boolean isAbsentFromListing) throws IOException {
        if (stream.isRetained(name, storedLog.get().catalog()) && damage.recordDamage(name)) {
            damageLog.logWarning(environment.getMonotonicNs(), () -> "object=" + name + " is missing or unreadable");
            if (!isAbsentFromListing) {
                stream.markDamage(name);
            }
        }
    }
}
