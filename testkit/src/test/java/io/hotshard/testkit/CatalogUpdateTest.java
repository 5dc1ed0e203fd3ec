package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionPause;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.batch.CatalogFloor;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Switches replicas between two versions of an application, of which the second appends a field. */
final class CatalogUpdateTest {
    record OldRow(@PartitionId long id, long count) {}

    record NewRow(@PartitionId long id, long count, String label) {}

    record Target(long homeId, long rowId) {}

    record Version(List<Table<?>> getTables, List<TransactionFunction<?, ?>> getFunctions) implements Application {}

    private static final int TIMEOUT_MS = 30_000;
    private static final int DELAY_MS = 2000;
    private static final Target TARGET = new Target(1, 1);
    private static final PartitionKind KIND = PartitionKind.define("row");
    private static final Table<OldRow> OLD_ROWS = Table.defineLendable(1, "rows", KIND, OldRow.class);
    private static final Table<NewRow> NEW_ROWS = Table.defineLendable(1, "rows", KIND, NewRow.class);

    private static final TransactionFunction<Target, Empty> INCREMENT =
            defineFunction("increment", (context, target) -> {
                OldRow row = context.get(OLD_ROWS, target.rowId());
                context.put(OLD_ROWS, new OldRow(target.rowId(), row == null ? 1 : row.count() + 1));
            });
    private static final TransactionFunction<Target, Empty> RECREATE = defineFunction("recreate", (context, target) -> {
        OldRow row = context.get(OLD_ROWS, target.rowId());
        context.delete(OLD_ROWS, row.id());
        context.put(OLD_ROWS, row);
    });
    private static final TransactionFunction<Target, Empty> LABEL =
            defineFunction("label", (context, target) -> context.put(NEW_ROWS, new NewRow(target.rowId(), 0, "new")));
    private static final TransactionFunction<Target, Empty> LABEL_LATER = defineFunction(
            "labelLater", (context, target) -> context.schedule(context.getTimeMs() + DELAY_MS, LABEL, target));

    private static final Version OLD = new Version(List.of(OLD_ROWS), List.of(INCREMENT, RECREATE));
    private static final Version NEW = new Version(List.of(NEW_ROWS), List.of(LABEL, LABEL_LATER));

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            OLD,
            new ClusterOptions(
                    3, 2, 3, 1, 1, 1, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final Requests requests = cluster.getRequests();

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    @Test
    void keepsAppendedFieldWhenOlderVersionRewritesRow() {
        updateAllReplicas(NEW, 1);
        requests.executeRequest(LABEL, TARGET);
        updateAllReplicas(OLD, 2);
        requests.executeRequest(INCREMENT, TARGET);
        requests.executeRequest(INCREMENT, createRemoteTarget());
        assertEquals(List.of(new NewRow(1, 2, "new")), requests.exportTable(NEW_ROWS));

        requests.executeRequest(RECREATE, TARGET);
        assertEquals(List.of(new NewRow(1, 2, "")), requests.exportTable(NEW_ROWS));
    }

    @Test
    void refusesParkedCallWhoseFunctionWasRemoved() {
        Target target = createRemoteTarget();
        ReplicaHost leader = getShard(target.homeId()).findLeader();
        Supplier<CallOutcome<Empty>> call = requests.submitCall(INCREMENT, target, requests.createRequestId(INCREMENT));
        for (int elapsedMs = 0; leader.findStatus().engine().parkedCallCount() == 0; elapsedMs++) {
            assertTrue(elapsedMs < TIMEOUT_MS, "the call never parked");
            cluster.runFor(1);
        }
        updateAllReplicas(NEW, 1);
        assertEquals(ErrorCode.UNKNOWN_FUNCTION, call.get().error().getErrorCode());
        assertEquals(List.of(), requests.exportTable(NEW_ROWS));
    }

    @Test
    void executesNothingUnderVersionOlderThanShardHasUsed() {
        SimulatedShard shard = getShard(TARGET.homeId());
        ReplicaHost leader = shard.findLeader();
        updateReplica(leader, NEW, 1);
        requests.executeRequest(LABEL, TARGET);
        leader.getNode().crashProcess(false);
        assertNull(requests.submitCall(INCREMENT, TARGET, requests.createRequestId(INCREMENT))
                .get()
                .result());

        shard.getHosts().forEach(host -> updateReplica(host, OLD, 2));
        requests.executeRequest(INCREMENT, TARGET);
    }

    @Test
    void logsVersionOnIdleShard() {
        SimulatedShard shard = getShard(TARGET.homeId());
        ReplicaHost leader = shard.findLeader();
        cluster.runFor(DELAY_MS);
        updateReplica(leader, NEW, 1);
        cluster.runFor(DELAY_MS);
        assertEquals(new CatalogFloor(1, 0), leader.findStatus().engine().catalogFloor());

        leader.getNode().crashProcess(false);

        assertNull(submitIncrement().result());
    }

    @Test
    void reportsNoVersionBeforeItHasCommitted() {
        SimulatedShard shard = getShard(TARGET.homeId());
        ReplicaHost leader = shard.findLeader();
        shard.getHosts().stream()
                .filter(host -> host != leader)
                .forEach(host -> host.getNode().crashProcess(false));

        updateReplica(leader, NEW, 1);

        for (int elapsedMs = 0; elapsedMs < DELAY_MS; elapsedMs++) {
            cluster.runFor(1);
            assertEquals(CatalogFloor.INITIAL, leader.findStatus().engine().catalogFloor());
        }
    }

    @Test
    void executesNothingOnReplicaThatHasMissedPause() {
        SimulatedShard shard = getShard(TARGET.homeId());
        ReplicaHost leader = shard.findLeader();
        updatePause(leader, 0, new FunctionPause(1, Set.of(INCREMENT.getName())));
        cluster.runFor(DELAY_MS);

        leader.getNode().crashProcess(false);

        assertNull(submitIncrement().result());
        shard.getHosts().forEach(host -> updatePause(host, 0, new FunctionPause(2, Set.of())));
        requests.executeRequest(INCREMENT, TARGET);
    }

    @Test
    void pausesFunctionOnNodeThatCannotLoadCurrentVersion() {
        FunctionPause pause = new FunctionPause(0, Set.of(INCREMENT.getName()));

        getShard(TARGET.homeId()).getHosts().forEach(host -> updatePause(host, -1, pause));

        assertEquals(ErrorCode.FUNCTION_PAUSED, submitIncrement().error().getErrorCode());
    }

    @Test
    void executesNothingUnderVersionOlderThanMovedRangeHasUsed() {
        SimulatedShard source = getShard(TARGET.homeId());
        SimulatedShard destination = getShard(createRemoteTarget().homeId());
        source.getHosts().forEach(host -> updateReplica(host, NEW, 1));
        requests.executeRequest(LABEL, TARGET);
        long partitionHash = KIND.hashPartition(TARGET.homeId());
        ShardRange range =
                new ShardRange(partitionHash, partitionHash, cluster.getShards().indexOf(destination));

        source.findLeader().deliverInput(replica -> assertTrue(replica.startMove(range)));
        cluster.runFor(DELAY_MS);

        assertNull(requests.submitCall(INCREMENT, TARGET, requests.createRequestId(INCREMENT))
                .get()
                .result());
        updateAllReplicas(OLD, 2);
        requests.executeRequest(INCREMENT, TARGET);
    }

    @Test
    void postponesScheduledCallUntilItsFunctionReturns() {
        updateAllReplicas(NEW, 1);
        requests.executeRequest(LABEL_LATER, TARGET);
        updateAllReplicas(OLD, 2);
        cluster.runFor(2 * DELAY_MS);
        assertEquals(List.of(), requests.exportTable(NEW_ROWS));
        updateAllReplicas(NEW, 3);
        cluster.runFor(DELAY_MS);
        assertEquals(List.of(new NewRow(1, 0, "new")), requests.exportTable(NEW_ROWS));
    }

    private CallOutcome<Empty> submitIncrement() {
        return requests.submitCall(INCREMENT, TARGET, requests.createRequestId(INCREMENT))
                .get();
    }

    private static void updatePause(ReplicaHost host, long version, FunctionPause pause) {
        host.deliverInput(
                replica -> replica.updateCatalog(new Catalog(OLD, version, FunctionMonitor.NONE).withPause(pause)));
    }

    private Target createRemoteTarget() {
        long homeId = LongStream.range(0, 100)
                .filter(id -> getShard(id) != getShard(TARGET.rowId()))
                .findFirst()
                .orElseThrow();
        return new Target(homeId, TARGET.rowId());
    }

    private SimulatedShard getShard(long partitionId) {
        return cluster.getShards().get(cluster.getDirectory().findShardId(KIND.hashPartition(partitionId)));
    }

    private void updateAllReplicas(Version application, long version) {
        cluster.getShards()
                .forEach(shard -> shard.getHosts().forEach(host -> updateReplica(host, application, version)));
    }

    private static void updateReplica(ReplicaHost host, Version application, long version) {
        host.deliverInput(replica -> replica.updateCatalog(new Catalog(application, version, FunctionMonitor.NONE)));
    }

    private static TransactionFunction<Target, Empty> defineFunction(
            String name, BiConsumer<TransactionContext, Target> body) {
        return TransactionFunction.define(name, Target.class, Empty.class)
                .homeIn(KIND, Target::homeId)
                .writes((context, target) -> {
                    body.accept(context, target);
                    return Result.ok();
                });
    }
}
