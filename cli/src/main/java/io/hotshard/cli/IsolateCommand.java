package io.hotshard.cli;

import io.hotshard.cluster.controller.Command.EndIsolation;
import io.hotshard.cluster.controller.Command.Isolate;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.engine.move.MoveRefusal;
import io.hotshard.server.admin.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "isolate", description = "Gives a partition its own shard, and returns when it has moved there.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class IsolateCommand extends ClusterCommand {
    @Parameters(paramLabel = "PARTITION", description = "A partition such as event:42.")
    private String partition;

    @Option(names = "--undo", description = "Returns the partition to a shard that it shares with others.")
    private boolean undo;

    @Mixin
    private WaitOptions waiting = new WaitOptions();

    @Override
    public Integer call() throws IOException {
        AdminClient admin = new AdminClient(readClusterFile());
        // This refuses a misspelled kind, for which an empty shard would otherwise be created.
        admin.locatePartition(partition);
        long hash = Isolation.hashPartition(partition);
        List<Long> earlierMoveIds =
                streamRefusals(admin, hash).map(MoveRefusal::moveId).toList();
        ShardRecord shard = admin.runCommand(
                        undo ? new EndIsolation(partition) : new Isolate(partition),
                        state -> state.isPartitionPlaced(hash)
                                || (undo
                                        && state.getOwner(hash).outgoingMove() == null
                                        && findNewRefusal(admin, hash, earlierMoveIds)
                                                .isPresent()),
                        waiting.getTimeout())
                .getOwner(hash);
        if (shard.dedicated() == undo) {
            throw new IOException(findNewRefusal(admin, hash, earlierMoveIds)
                    .map(reason -> partition + " stays on shard " + shard.shardId() + ", because " + reason)
                    .orElse("the request for " + partition + " was cancelled by a node failure or by another"
                            + " command; repeat it"));
        }
        getOutput()
                .printf(
                        "%s is %s shard %d, with replicas on nodes %s.%n",
                        partition, undo ? "on" : "isolated on", shard.shardId(), shard.getDataNodeIds());
        return SUCCESS;
    }

    /** Returns the reason for which a move of hash, other than those of earlierMoveIds, was refused. */
    private static Optional<String> findNewRefusal(AdminClient admin, long hash, List<Long> earlierMoveIds) {
        return streamRefusals(admin, hash)
                .filter(refusal -> !earlierMoveIds.contains(refusal.moveId()))
                .map(MoveRefusal::reason)
                .findFirst();
    }

    private static Stream<MoveRefusal> streamRefusals(AdminClient admin, long hash) {
        return admin.surveyCluster().reportsByNodeId().values().stream()
                .flatMap(report -> report.shards().stream())
                .flatMap(shard -> Stream.ofNullable(shard.ranges()))
                .flatMap(ranges -> Stream.ofNullable(ranges.refusal()))
                .filter(refusal -> refusal.range().containsHash(hash));
    }
}
