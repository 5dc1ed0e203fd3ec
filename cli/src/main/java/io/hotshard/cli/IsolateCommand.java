package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.cluster.controller.Command.EndIsolation;
import io.hotshard.cluster.controller.Command.Isolate;
import io.hotshard.cluster.controller.Command.IsolatePartitions;
import io.hotshard.cluster.controller.SaleAssessment;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.engine.move.MoveRefusal;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.backup.HttpBackupEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "isolate", description = "Moves partitions to dedicated shards, and returns when they have arrived.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class IsolateCommand extends ClusterCommand {
    private static final Pattern PARTITION_RATE = Pattern.compile("(.+)=([0-9]{1,18})");

    @Parameters(
            paramLabel = "PARTITION[=RATE]",
            description = "A partition such as event:42, which gets its own shard. With their expected peak"
                    + " calls/s, as in event:42=20000, partitions share shards and nodes. ")
    private List<String> arguments = new ArrayList<>();

    @Option(
            names = "--file",
            paramLabel = "PATH",
            description = "Reads further PARTITION[=RATE] arguments, one in each line.")
    private @Nullable Path file;

    @Option(
            names = "--node-capacity",
            paramLabel = "RATE",
            description = "The calls/s that one node can serve as a leader. Default: the last value, or 150000.")
    private long nodeCallsPerSecond;

    @Option(names = "--dry-run", description = "Only checks whether the nodes can carry the rates.")
    private boolean dryRun;

    @Option(names = "--force", description = "Isolates the partitions even if the nodes cannot carry the rates.")
    private boolean force;

    @Option(names = "--undo", description = "Returns the partitions to general shards.")
    private boolean undo;

    @Mixin
    private WaitOptions waiting = new WaitOptions();

    @Override
    public Integer call() throws IOException {
        if (file != null) {
            Files.readAllLines(file).stream()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty())
                    .forEach(arguments::add);
        }
        if (arguments.isEmpty()) {
            throw new IllegalArgumentException("name at least one partition, such as event:42");
        }
        boolean hasRates =
                arguments.stream().anyMatch(argument -> !removeRate(argument).equals(argument));
        if ((undo || !hasRates) && (dryRun || force || nodeCallsPerSecond != 0)) {
            throw new IllegalArgumentException(
                    "--dry-run, --force and --node-capacity need PARTITION=RATE, and exclude --undo");
        }
        ClusterFile cluster = readClusterFile();
        AdminClient admin = new AdminClient(cluster);
        // The list that has announced a sale can also end it.
        List<String> partitions =
                arguments.stream().map(IsolateCommand::removeRate).toList();
        checkKinds(cluster, admin, partitions);
        if (hasRates && !undo) {
            isolateWithRates(
                    admin, arguments.stream().map(IsolateCommand::parseRate).toList());
        } else {
            movePartitions(admin, partitions);
        }
        return SUCCESS;
    }

    /** An isolation that precedes a restore has a kind of the backup's application, or a misspelled one that must be undone. */
    private void checkKinds(ClusterFile cluster, AdminClient admin, List<String> partitions) throws IOException {
        ClusterState state = admin.getClusterState();
        List<String> newPartitions = partitions.stream()
                .filter(partition -> state.findIsolatingShard(Isolation.hashPartition(partition)) == null)
                .toList();
        try {
            admin.requireKnownKinds(newPartitions);
        } catch (IllegalArgumentException e) {
            if (!Restorer.isClusterEmpty(new HttpBackupEnvironment(cluster), BackupOptions.DEFAULT)) {
                throw e;
            }
            getErrorOutput()
                    .println("Warning: " + e.getMessage()
                            + ". The cluster is empty, so a restore can still add that kind.");
        }
    }

    /** A quoted partition ID can contain an equals sign. */
    private static String removeRate(String argument) {
        int separatorIndex = argument.indexOf('=', argument.lastIndexOf('"') + 1);
        return separatorIndex < 0 ? argument : argument.substring(0, separatorIndex);
    }

    private static PartitionRate parseRate(String argument) {
        Matcher matcher = PARTITION_RATE.matcher(argument);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'" + argument
                    + "' is not PARTITION=RATE, such as event:42=20000; give all partitions a rate, or none");
        }
        return new PartitionRate(matcher.group(1), Long.parseLong(matcher.group(2)));
    }

    private void isolateWithRates(AdminClient admin, List<PartitionRate> rates) throws IOException {
        List<Long> earlierMoveIds =
                streamRefusals(admin).map(MoveRefusal::moveId).toList();
        ClusterState state = admin.isolatePartitions(
                new IsolatePartitions(rates, nodeCallsPerSecond, dryRun, force && !dryRun), waiting.getTimeout());
        if (dryRun) {
            getOutput().println("The nodes can carry the sale, also after a failure. Nothing was changed.");
            return;
        }
        // After a refusal, a partition stays isolated on its earlier dedicated shard.
        List<MoveRefusal> refusals = streamRefusals(admin).toList();
        for (PartitionRate rate : rates) {
            long hash = Isolation.hashPartition(rate.partition());
            Optional<String> reason = findNewRefusal(refusals.stream(), hash, earlierMoveIds);
            if (reason.isPresent()) {
                throw new IOException(describeRefusal(rate.partition(), state.getOwner(hash), reason.get()));
            }
        }
        rates.forEach(rate -> printOwner(state, rate.partition()));
        new SaleAssessment(state).listProblems().forEach(problem -> getOutput().println("Warning: " + problem + "."));
    }

    private void movePartitions(AdminClient admin, List<String> partitions) throws IOException {
        List<Long> earlierMoveIds =
                streamRefusals(admin).map(MoveRefusal::moveId).toList();
        long version = 0;
        for (String partition : partitions) {
            version = admin.submitCommand(undo ? new EndIsolation(partition) : new Isolate(partition));
        }
        for (String partition : partitions) {
            waitForMove(admin, partition, version, earlierMoveIds);
        }
    }

    private void waitForMove(AdminClient admin, String partition, long version, List<Long> earlierMoveIds)
            throws IOException {
        long hash = Isolation.hashPartition(partition);
        ClusterState finalState = admin.waitForState(
                state -> state.getVersion() >= version
                        && (state.isPartitionPlaced(hash)
                                || (undo
                                        && state.getOwner(hash).outgoingMove() == null
                                        && findNewRefusal(streamRefusals(admin), hash, earlierMoveIds)
                                                .isPresent())),
                waiting.getTimeout());
        ShardRecord shard = finalState.getOwner(hash);
        if (shard.dedicated() == undo || (!undo && shard.isolations().size() > 1)) {
            throw new IOException(findNewRefusal(streamRefusals(admin), hash, earlierMoveIds)
                    .map(reason -> describeRefusal(partition, shard, reason))
                    .orElse("the request for " + partition + " was cancelled by a node failure or by another"
                            + " command; repeat it"));
        }
        printOwner(finalState, partition);
    }

    private static String describeRefusal(String partition, ShardRecord owner, String reason) {
        return partition + " stays on shard " + owner.shardId() + ", because " + reason;
    }

    private void printOwner(ClusterState state, String partition) {
        ShardRecord shard = state.getOwner(Isolation.hashPartition(partition));
        getOutput()
                .printf(
                        "%s is %s shard %d, with replicas on nodes %s.%n",
                        partition, undo ? "on" : "isolated on", shard.shardId(), shard.getDataNodeIds());
    }

    /** Returns the reason for which a move of hash, other than those of earlierMoveIds, was refused. */
    private static Optional<String> findNewRefusal(Stream<MoveRefusal> refusals, long hash, List<Long> earlierMoveIds) {
        return refusals.filter(
                        refusal -> refusal.range().containsHash(hash) && !earlierMoveIds.contains(refusal.moveId()))
                .map(MoveRefusal::reason)
                .findFirst();
    }

    private static Stream<MoveRefusal> streamRefusals(AdminClient admin) {
        return admin.surveyCluster().reportsByNodeId().values().stream()
                .flatMap(report -> report.shards().stream())
                .flatMap(shard -> Stream.ofNullable(shard.ranges()))
                .flatMap(ranges -> Stream.ofNullable(ranges.refusal()));
    }
}
