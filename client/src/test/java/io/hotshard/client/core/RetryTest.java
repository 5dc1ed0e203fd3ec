package io.hotshard.client.core;

import static io.hotshard.client.EchoApplication.ECHO;
import static io.hotshard.client.core.FakeCluster.ONE_WAY_DELAY_NS;
import static io.hotshard.client.core.FakeCluster.encodeError;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.client.EchoApplication;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.client.core.FakeCluster.Attempt;
import io.hotshard.client.core.FakeCluster.Completion;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RetryTest {
    private final FakeCluster cluster = FakeCluster.startConnected(ClientOptions.DEFAULT);

    @Test
    void retriesWithSameRequestIdAfterRequestedDelay() {
        byte[] refusal =
                new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, "", 50, Frames.NO_NODE, 0).encodeReply();
        cluster.leaderScript = attempt -> cluster.attempts.size() == 1 ? refusal : attempt.encodeEcho();
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(60);
        assertNotNull(call.result);
        Attempt first = cluster.attempts.get(0);
        Attempt second = cluster.attempts.get(1);
        assertEquals(first.requestId(), second.requestId());
        assertTrue(second.timeNs() - first.timeNs() >= MILLISECONDS.toNanos(50));
    }

    @Test
    void reportsRefusalOfLeaderInsteadOfLaterRedirects() {
        cluster.leaderScript = attempt -> encodeError(
                cluster.attempts.size() == 1 ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED);
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(FakeCluster.TIMEOUT_MS);
        assertError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, call);
    }

    @Test
    void ignoresRedirectToAbandonedShard() {
        FakeCluster target = new FakeCluster(ClientOptions.DEFAULT, 1);
        target.directory = new Directory(
                1, FakeCluster.ADDRESSES, List.of(List.of(0, 1, 2), List.of()), RangeMap.divideEqually(1));
        target.leaderScript = attempt -> target.attempts.size() == 1 ? encodeRedirect(1) : attempt.encodeEcho();

        Completion call = target.submitCall(1);
        target.advanceMs(FakeCluster.TIMEOUT_MS);

        assertNotNull(call.result);
    }

    @Test
    void ignoresRedirectThatANewerDirectoryHasOvertaken() {
        FakeCluster target = startClusterWithFailedShard();
        Completion call = target.submitCall(1);
        target.advanceMs(10);
        target.directory = createThreeShardDirectory(2, 2);
        target.connections.get(0).sendToClient(target.directory.encodeFrame());
        target.advanceMs(1);

        target.attempts.get(0).sendReply(encodeRedirect(1));
        target.advanceMs(FakeCluster.TIMEOUT_MS);

        assertNotNull(call.result);
    }

    @Test
    void returnsToTheDirectoryIfTheShardOfARedirectDoesNotAnswer() {
        FakeCluster target = startClusterWithFailedShard();
        target.submitCall(1);
        target.advanceMs(10);
        target.attempts.get(0).sendReply(encodeRedirect(1));
        target.advanceMs(2 * FakeCluster.TIMEOUT_MS);

        Completion call = target.submitCall(1);
        target.advanceMs(FakeCluster.TIMEOUT_MS);

        assertNotNull(call.result);
    }

    @Test
    void returnsToARedirectIfTheFormerOwnerDoesNotAnswer() {
        FakeCluster target = startClusterWithFailedShard();
        target.submitCall(1);
        target.advanceMs(10);
        target.attempts.get(0).sendReply(encodeRedirect(1));
        target.advanceMs(2 * FakeCluster.TIMEOUT_MS);
        Set<Integer> calledShardIds = new HashSet<>();
        target.callReceiver = (connection, frame) -> calledShardIds.add(Frames.getShardId(frame));
        target.submitCall(1);
        target.advanceMs(2 * FakeCluster.TIMEOUT_MS);
        assertFalse(calledShardIds.contains(1));

        target.submitCall(1);
        target.advanceMs(FakeCluster.TIMEOUT_MS / 2);

        assertTrue(calledShardIds.contains(1));
    }

    /** Shard 0 has all hashes. Neither the first attempt nor any to shard 1 gets a reply. */
    private static FakeCluster startClusterWithFailedShard() {
        FakeCluster target = new FakeCluster(ClientOptions.DEFAULT, 1);
        target.directory = createThreeShardDirectory(1, 0);
        target.leaderScript = attempt -> target.attempts.size() == 1 ? null : attempt.encodeEcho();
        var receiver = target.callReceiver;
        target.callReceiver = (connection, frame) -> {
            if (Frames.getShardId(frame) != 1) {
                receiver.accept(connection, frame);
            }
        };
        return target;
    }

    private static Directory createThreeShardDirectory(long version, int ownerShardId) {
        return new Directory(
                version,
                FakeCluster.ADDRESSES,
                Collections.nCopies(3, List.of(0, 1, 2)),
                new RangeMap(List.of(new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, ownerShardId))));
    }

    private static byte[] encodeRedirect(int shardId) {
        ShardRange redirect = new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, shardId);
        return new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "", 0, Frames.NO_NODE, 1, redirect, false)
                .encodeReply();
    }

    @Test
    void staysWithLeaderThatNamesItselfInUnavailable() {
        byte[] refusal = new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "", 250, 0, 0).encodeReply();
        cluster.leaderScript = attempt -> refusal;
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(FakeCluster.TIMEOUT_MS);
        assertError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, call);
        assertEquals(0, cluster.probeCount);
    }

    @ParameterizedTest
    @EnumSource(ErrorCode.class)
    void reportsNotAppliedIfEveryAttemptWasRefused(ErrorCode code) {
        cluster.leaderScript = attempt -> encodeError(code, Outcome.NOT_APPLIED);
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(FakeCluster.TIMEOUT_MS);
        assertError(code, Outcome.NOT_APPLIED, call);
        assertEquals(code.isRetryable(), cluster.attempts.size() > 1);
        assertTrue(cluster.attempts.size() < 50, "attempt count=" + cluster.attempts.size());
    }

    @ParameterizedTest
    @CsvSource({
        "OVERLOADED,false,UNKNOWN",
        "UNAVAILABLE,false,UNKNOWN",
        "TIMEOUT,false,UNKNOWN",
        "REQUEST_ID_CONFLICT,false,UNKNOWN",
        "UNKNOWN_FUNCTION,false,UNKNOWN",
        "INVALID_REQUEST_ID,false,UNKNOWN",
        "PERMISSION_DENIED,false,UNKNOWN",
        "INVALID_ARGUMENT,false,UNKNOWN",
        "FUNCTION_FAILED,true,NOT_APPLIED",
        "INVALID_ARGUMENT,true,NOT_APPLIED",
        "TOO_LARGE,true,NOT_APPLIED"
    })
    void staysUnknownAfterUnknownAttemptUnlessErrorIsStored(ErrorCode code, boolean isStored, Outcome expectedOutcome) {
        byte[] reply = encodeError(code, Outcome.NOT_APPLIED);
        if (isStored) {
            CallError.markReplyFinal(reply, 0);
        }
        cluster.leaderScript =
                attempt -> cluster.attempts.size() == 1 ? encodeError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN) : reply;
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(FakeCluster.TIMEOUT_MS);
        assertError(code, expectedOutcome, call);
        assertEquals(cluster.attempts.get(0).requestId(), call.error.getRequestId());
    }

    @Test
    void reportsUnknownOnlyForCallsSentBeforeConnectionClosed() {
        cluster.leaderScript = attempt -> null;
        Completion sentCall = cluster.submitCall(1);
        cluster.advanceMs(1);
        cluster.killNode(0);
        cluster.advanceMs(1);
        Completion unsentCall = cluster.submitCall(2);
        cluster.advanceMs(FakeCluster.TIMEOUT_MS + 10);
        assertError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, sentCall);
        assertError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, unsentCall);
        assertTrue(unsentCall.error.getMessage().contains("node 0 at node0:1: connection refused"));
    }

    @Test
    void timesOutEachCallAtItsOwnDeadlineAndIgnoresLateReply() {
        cluster.leaderScript = attempt -> null;
        Completion longCall = cluster.submitCall(1);
        Completion shortCall = cluster.submitCall(ECHO, new Message(2, ""), 100);
        cluster.advanceMs(99);
        assertNull(shortCall.error);
        cluster.advanceMs(1);
        assertError(ErrorCode.TIMEOUT, Outcome.UNKNOWN, shortCall);

        List<Completion> laterCalls = cluster.submitCalls(100);
        cluster.advanceMs(1);
        cluster.attempts.subList(0, 2).forEach(attempt -> attempt.sendReply(attempt.encodeEcho()));
        cluster.advanceMs(1);
        assertEquals(1, longCall.result.accountId());
        assertTrue(laterCalls.stream().allMatch(call -> call.result == null));
    }

    @Test
    void repeatsAttemptThatLeaderLost() {
        cluster.leaderScript = attempt -> cluster.attempts.size() == 1 ? null : attempt.encodeEcho();
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(3_020);
        assertNotNull(call.result);
    }

    @Test
    void acceptsLateResultOfRepeatedAttempt() {
        cluster.leaderScript = attempt -> null;
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(3_020);
        assertEquals(2, cluster.attempts.size());
        cluster.attempts.get(0).sendReply(cluster.attempts.get(0).encodeEcho());
        cluster.advanceMs(1);
        assertNotNull(call.result);
    }

    @Test
    void retriesHighPriorityCallAfterOthersExhaustedTheirBudget() {
        cluster.leaderScript = attempt -> encodeError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED);
        Completion urgentCall = cluster.submitCall(EchoApplication.URGENT_ECHO, new Message(1, ""), 10_000);
        cluster.submitCalls(3 * RetryBudget.BURST_RETRIES);
        cluster.advanceMs(50);
        cluster.leaderScript = Attempt::encodeEcho;
        cluster.advanceMs(500);
        assertNotNull(urgentCall.result);
    }

    @Test
    void limitsRetriesAtTenfoldOverloadAndRecovers() {
        cluster.leaderScript = attempt -> cluster.attempts.size() % 10 == 0
                ? attempt.encodeEcho()
                : encodeError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED);
        int callCount = 100_000;
        for (int submitted = 0; submitted < callCount; submitted += 100) {
            cluster.submitCalls(100);
            cluster.advanceMs(1);
        }
        assertTrue(cluster.attempts.size() < 1.25 * callCount, "attempt count=" + cluster.attempts.size());
        cluster.leaderScript = Attempt::encodeEcho;
        cluster.advanceMs(501);
        assertEquals(0, cluster.client.getPendingCallCount());
    }

    @Test
    void refusesCallsOverLocalLimitsUntilCapacityReturns() {
        FakeCluster limited = FakeCluster.startConnected(
                ClientOptions.DEFAULT.withMaxPendingCalls(2).withMaxPendingBytes(100));
        assertError(
                ErrorCode.OVERLOADED,
                Outcome.NOT_APPLIED,
                limited.submitCall(ECHO, new Message(1, "x".repeat(100)), 1));
        assertError(
                ErrorCode.OVERLOADED,
                Outcome.NOT_APPLIED,
                limited.submitCalls(3).get(2));
        limited.advanceMs(1);
        assertNull(limited.submitCall(1).error);
    }

    @Test
    void refusesOversizedArguments() {
        Completion call = cluster.submitCall(ECHO, new Message(1, "x".repeat(Limits.MAX_ARGUMENT_BYTES)), 1_000);
        assertError(ErrorCode.TOO_LARGE, Outcome.NOT_APPLIED, call);
    }

    @Test
    void failsAfterOneRoundTripPerSeedWithWrongToken() {
        FakeCluster refusing = new FakeCluster(ClientOptions.DEFAULT, 1);
        refusing.acceptedToken = "another token";
        Completion call = refusing.submitCall(1);
        refusing.advanceNs(2 * ONE_WAY_DELAY_NS * FakeCluster.ADDRESSES.size());
        assertError(ErrorCode.UNAUTHENTICATED, Outcome.NOT_APPLIED, call);
    }

    @Test
    void failsWithWrongTokenWhileOtherSeedsAreDown() {
        FakeCluster refusing = new FakeCluster(ClientOptions.DEFAULT, 1);
        refusing.acceptedToken = "another token";
        refusing.killNode(0);
        refusing.nodeStates[1] = FakeCluster.NodeState.UNRESPONSIVE;
        Completion call = refusing.submitCall(1);
        refusing.advanceMs(4_000);
        assertError(ErrorCode.UNAUTHENTICATED, Outcome.NOT_APPLIED, call);
    }

    @Test
    void failsOnceRestartedClusterRefusesToken() {
        cluster.acceptedToken = "another token";
        cluster.connections.forEach(FakeCluster.FakeConnection::closeFromNode);
        cluster.advanceMs(1);
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(1_000);
        assertError(ErrorCode.UNAUTHENTICATED, Outcome.NOT_APPLIED, call);
    }

    @Test
    void ignoresRefusalByOneSeedOfAnotherCluster() {
        for (int foreignNodeId = 0; foreignNodeId < FakeCluster.ADDRESSES.size(); foreignNodeId++) {
            FakeCluster mixed = new FakeCluster(ClientOptions.DEFAULT, 1);
            mixed.foreignNodeIds = Set.of(foreignNodeId);
            mixed.setLeader((foreignNodeId + 1) % FakeCluster.ADDRESSES.size());
            Completion call = mixed.submitCall(1);
            mixed.advanceMs(1_000);
            assertNotNull(call.result, String.valueOf(call.error));
        }
    }

    @Test
    void forgetsRefusalsOnceNodeAcceptsToken() {
        for (long seed = 0; seed < 10; seed++) {
            FakeCluster mixed = new FakeCluster(ClientOptions.DEFAULT, seed);
            mixed.directory =
                    new Directory(1, FakeCluster.ADDRESSES, List.of(List.of(2), List.of(2)), RangeMap.divideEqually(1));
            mixed.foreignNodeIds = Set.of(0, 1);
            mixed.setLeader(2);
            mixed.advanceMs(200);
            mixed.foreignNodeIds = Set.of();

            mixed.killNode(2);
            Completion call = mixed.submitCall(1);
            mixed.advanceMs(300);
            mixed.nodeStates[2] = FakeCluster.NodeState.UP;
            mixed.advanceMs(1_000);

            assertNotNull(call.result, "seed=" + seed + ": " + call.error);
        }
    }

    @Test
    void reportsUndecodableResultAsUnknown() {
        cluster.leaderScript = attempt -> new byte[] {0, 99};
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(1);
        assertError(ErrorCode.FUNCTION_FAILED, Outcome.UNKNOWN, call);
    }

    @Test
    void failsPendingAndLaterCallsOnClose() {
        cluster.leaderScript = attempt -> null;
        Completion sentCall = cluster.submitCall(1);
        cluster.advanceMs(1);
        Completion unsentCall = cluster.submitCall(2);
        cluster.client.close();
        assertError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, sentCall);
        assertError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, unsentCall);
        assertError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, cluster.submitCall(3));
        assertTrue(cluster.connections.stream().allMatch(connection -> connection.closed));
    }

    private static void assertError(ErrorCode expectedCode, Outcome expectedOutcome, Completion call) {
        assertNotNull(call.error, "error of the call");
        assertEquals(expectedCode, call.error.getErrorCode());
        assertEquals(expectedOutcome, call.error.getOutcome());
    }
}
