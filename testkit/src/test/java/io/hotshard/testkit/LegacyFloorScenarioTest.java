package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.FinishRestore;
import io.hotshard.engine.batch.ShardCounters;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster is restored from a backup of format 1 whose expiry floor is 8 hours ahead. After a reset, its clocks step ahead. */
final class LegacyFloorScenarioTest {
    private static final int RETENTION_MS = 30_000;
    private static final int CLOCK_PROPAGATION_MS = 1200;
    /** Their results fill several files. */
    private static final int CALL_COUNT = 500;

    @AutoClose
    private Scenario scenario = Scenario.startWithRetention(RETENTION_MS);

    private long nextKey;

    @BeforeEach
    void restoreLegacyBackup() throws IOException {
        restoreBackup(takeBackup(), this::finishAsFormat1);
        scenario.cluster.runFor(CLOCK_PROPAGATION_MS);
        DirectCall refusedCall = sendNewCall(HOME);
        String message = refusedCall.awaitError().message();
        assertTrue(message.contains("hotshard reset-expiry-floor"), message);
        for (SimulatedShard shard : scenario.cluster.getShards()) {
            AtomicBoolean isCommitted = new AtomicBoolean();
            shard.findLeader()
                    .deliverInput(replica -> assertTrue(replica.resetFutureFloor(() -> isCommitted.set(true))));
            scenario.waitUntil(isCommitted::get);
        }
        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.runFor(CLOCK_PROPAGATION_MS);
        assertExpired(refusedCall, HOME);
        scenario.cluster.runFor(ShardMetadata.MAX_ID_LEAD_MS + CLOCK_PROPAGATION_MS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "failover", "move before step", "move during step", "restore before step"})
    void repeatsResultsDuringAndAfterClockStep(String event) throws IOException {
        int shardId = HOME;
        if (event.equals("restore before step")) {
            restoreBackup(takeBackup(), Interceptor.NONE);
            scenario.cluster.runFor(2 * ShardMetadata.MAX_ID_LEAD_MS);
        }
        List<DirectCall> calls = new ArrayList<>();
        while (calls.size() < CALL_COUNT) {
            calls.add(sendNewCall(HOME));
            calls.getLast().awaitResult();
        }
        if (event.equals("move before step")) {
            shardId = moveHomeRange();
        }
        DirectCall unsentCall = createCall();
        calls.add(sendNewCall(shardId));
        calls.getLast().awaitResult();

        setMajorityOffsetMs(HOUR_MS);
        assertEquals(1, unsentCall.sendTo(scenario.getLeader(shardId)).awaitCount());
        calls.add(unsentCall);
        if (event.equals("failover")) {
            scenario.crashLeader(HOME);
        } else if (event.equals("move during step")) {
            shardId = moveHomeRange();
        }
        assertResultsAreRepeated(calls, shardId);

        setMajorityOffsetMs(0);
        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.runFor(CLOCK_PROPAGATION_MS);
        assertResultsAreRepeated(calls, shardId);
        assertEquals(1, sendNewCall(shardId).awaitCount());
    }

    @Test
    void retainsResultsAfterClockStepBelowRetention() {
        DirectCall call = sendNewCall(HOME);
        call.awaitResult();
        scenario.cluster.runFor(RETENTION_MS / 2);
        setMajorityOffsetMs(RETENTION_MS * 3 / 4);
        assertEquals(1, sendNewCall(HOME).awaitCount());
        setMajorityOffsetMs(0);

        assertResultsAreRepeated(List.of(call), HOME);
    }

    private SimulatedBackup takeBackup() throws IOException {
        return new ScriptedCommand(scenario.cluster, Interceptor.NONE).takeBackup();
    }

    private void restoreBackup(SimulatedBackup backup, Interceptor interceptor) throws IOException {
        scenario.close();
        scenario = Scenario.startWithRetention(RETENTION_MS);
        new ScriptedCommand(scenario.cluster, interceptor).restoreBackup(backup);
    }

    /** Sends the FinishRestore of format 1 first, so that the shard ignores request. */
    private void finishAsFormat1(int nodeId, int shardId, BackupMessage request) throws IOException {
        if (request instanceof FinishRestore finish) {
            ShardCounters counters = finish.counters();
            long timeMs = counters.timeMs() + 8 * HOUR_MS;
            ShardCounters wrongCounters =
                    new ShardCounters(timeMs, timeMs - RETENTION_MS, counters.lastId(), counters.idOriginMs());
            new ScriptedCommand(scenario.cluster, Interceptor.NONE)
                    .sendRequest(
                            nodeId,
                            shardId,
                            new FinishRestore(finish.backupId(), wrongCounters, null, finish.lastScheduledCallId()));
        }
    }

    /** Nodes 1 to 3 are a majority of both HOME and THIRD. */
    private void setMajorityOffsetMs(long offsetMs) {
        scenario.cluster.getNodes().subList(1, 4).forEach(node -> node.setWallOffsetMs(offsetMs));
        scenario.cluster.runFor(CLOCK_PROPAGATION_MS);
    }

    /** Returns the ID of the destination shard. */
    private int moveHomeRange() {
        ReplicaHost source = scenario.getLeader(HOME);
        ShardRange range = source.findStatus().ranges().owned().getFirst().withShardId(THIRD);
        source.deliverInput(replica -> assertTrue(replica.startMove(range)));
        scenario.waitUntil(() -> range.overlapsAny(
                scenario.getLeader(THIRD).findStatus().ranges().owned()));
        return THIRD;
    }

    private DirectCall createCall() {
        Command command = scenario.createCommand(HOME, scenario.getCounterIds(HOME, ++nextKey, 1), 0);
        return new DirectCall(scenario.cluster, INCREMENT, command, scenario.createRequestId(0));
    }

    private DirectCall sendNewCall(int shardId) {
        ReplicaHost leader = scenario.getLeader(shardId);
        return createCall().sendTo(leader);
    }

    private void assertResultsAreRepeated(List<DirectCall> calls, int shardId) {
        for (DirectCall call : calls) {
            assertEquals(1, call.sendTo(scenario.getLeader(shardId)).awaitCount());
        }
    }

    private void assertExpired(DirectCall call, int shardId) {
        assertEquals(
                ErrorCode.REQUEST_EXPIRED,
                call.sendTo(scenario.getLeader(shardId)).awaitError().code());
    }
}
