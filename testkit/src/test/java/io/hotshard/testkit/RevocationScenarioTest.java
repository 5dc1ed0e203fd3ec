package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** No call that arrived before a revocation executes after its confirmation, wherever the call has waited. */
final class RevocationScenarioTest {
    private static final long GRACE_MS = ClientConnection.REVOCATION_GRACE_NS / EventQueue.MS;

    /** Exceeds what the batches in flight and the open batch can hold. */
    private static final int FILLER_CALL_COUNT = 400;

    @AutoClose
    private Scenario scenario;

    @Test
    void refusesCallThatWaitedInQueue() {
        scenario = Scenario.startWithResultMemory(1 << 20);
        HeldFrames replication = scenario.network.holdReplication(HOME);
        for (int index = 0; index < FILLER_CALL_COUNT; index++) {
            scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 1 + 32L * index, 32), 1_000);
        }
        scenario.runForRoundTrip();
        DirectCall call = createCall().sendTo(scenario.getLeader(HOME));
        scenario.runForRoundTrip();
        call.recordRevocation(scenario.getLeader(HOME));
        scenario.cluster.runFor(GRACE_MS);
        replication.releaseFrames();

        assertRefusedWithoutEffect(call);
    }

    @Test
    void refusesCallThatWaitedForShardThread() {
        // Only the nodes of an unscripted cluster have several loops.
        scenario = Scenario.startWithWitnesses(Scenario.TIMEOUT_MS, 0);
        DirectCall call = createCall().sendThroughDispatcher(scenario.getLeader(HOME));
        call.recordRevocation(scenario.getLeader(HOME));

        assertRefusedWithoutEffect(call);
    }

    @Test
    void executesCallWithinGracePeriod() {
        scenario = Scenario.startCluster();
        DirectCall call = scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0));
        call.recordRevocation(scenario.getLeader(HOME));

        assertEquals(1, call.awaitCount());
    }

    /** A restored node gets the current tokens before any frame of a leader. */
    @Test
    void opensNoBackupSessionBeforeRestartedReplicaHasLeader() {
        scenario = Scenario.startCluster();
        ReplicaHost host = scenario.getLeader(HOME);
        scenario.cluster.getNodes().forEach(node -> node.crashProcess(false));
        host.getNode().startProcess();
        ReplicaHost restarted = host.getNode().getHost(HOME);
        scenario.waitUntil(() -> restarted.findReplica() != null);
        List<BackupMessage> replies = new ArrayList<>();
        restarted.deliverInput(replica -> replica.receiveBackupRequest(new BackupMessage.OpenSession(1), replies::add));
        scenario.waitUntil(() -> !replies.isEmpty());

        assertInstanceOf(BackupMessage.Refusal.class, replies.getFirst());
    }

    private DirectCall createCall() {
        return scenario.createCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0));
    }

    private void assertRefusedWithoutEffect(DirectCall call) {
        CallError error = call.awaitError();
        assertEquals(
                List.of(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, ClientConnection.REVOCATION_MESSAGE),
                List.of(error.code(), error.outcome(), error.message()));
        assertEquals(1, createCall().sendTo(scenario.getLeader(HOME)).awaitCount());
    }
}
