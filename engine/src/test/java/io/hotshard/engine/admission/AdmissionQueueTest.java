package io.hotshard.engine.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the queue on simulated time, with an executor of CALLS_PER_MS. A call's functionId names its group. */
final class AdmissionQueueTest {
    private static final long MS = 1_000_000;
    private static final int CALLS_PER_MS = 100;
    private static final int MAX_QUEUED_BYTES = 8 << 20;
    private static final int ARGUMENT_BYTES = 12;
    private static final int CALL_BYTES = 27 + ARGUMENT_BYTES;
    private static final int HOT = 0;
    private static final int OTHER = 1;
    private static final long HOT_PARTITION = 42;

    private static final class Group {
        int servedCount;
        int refusedCount;
        long maxDelayMs;
    }

    private final class Connection implements ClientConnection {
        boolean writable = true;
        int servedCount;
        long receivedBytes;

        @Override
        public void sendFrame(byte[] frame) {
            receivedBytes += frame.length;
            for (ReplyFrame replies = new ReplyFrame(frame); replies.hasNextReply(); ) {
                replies.readNextReply();
                assertTrue(replies.getError().code().isRetryable());
                assertEquals(Outcome.NOT_APPLIED, replies.getError().outcome());
                finishCall(replies.getCallId()).refusedCount++;
            }
        }

        @Override
        public boolean isWritable() {
            return writable;
        }
    }

    private final AdmissionQueue queue = new AdmissionQueue(0, MAX_QUEUED_BYTES, ClientConnection::sendFrame);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Connection connection = new Connection();
    private final BitSet pendingCallIds = new BitSet();
    private final BitSet otherCallIds = new BitSet();
    private Group hot = new Group();
    private Group other = new Group();
    private int callsPerMs = CALLS_PER_MS;
    private int timeoutMs = 2_000;
    private int nextCallId;
    private long nowNs;

    @AfterEach
    void checkEveryCallEndsOnce() {
        assertEquals(pendingCallIds.cardinality(), queue.getQueuedCallCount());
        queue.refuseAll(new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "deposed"));
        assertTrue(pendingCallIds.isEmpty() && queue.isEmpty());
    }

    @Test
    void isolatesOtherPartitionsInTheFramesOfAnOverloadedOne() {
        runFor(2_000, _ -> offerFrame(connection, Priority.NORMAL, 10 * CALLS_PER_MS, CALLS_PER_MS / 5));
        // One call in 4,096 shares the hot partition's slot, so offerFrame avoids that slot.
        assertEquals(0, other.refusedCount);
        assertAtMost(5, other.maxDelayMs);
        assertEquals(2_000 * CALLS_PER_MS, hot.servedCount + other.servedCount);
    }

    @Test
    void isolatesOtherPartitionsFromThousandsOfUnbatchedConnections() {
        List<Connection> connections = createConnections(5_000);
        runFor(2_000, _ -> {
            for (int count = 0; count < 10 * CALLS_PER_MS; count++) {
                offerFrame(connections.get(random.nextInt(connections.size())), Priority.NORMAL, 1, 0);
            }
            offerFrame(connections.get(random.nextInt(connections.size())), Priority.NORMAL, 0, 20);
            assertAtMost(MAX_QUEUED_BYTES, (long) queue.getQueuedCallCount() * (CALL_BYTES + 128));
        });
        assertEquals(0, other.refusedCount);
        assertAtMost(5, other.maxDelayMs);
        assertTrue(connections.stream().allMatch(candidate -> candidate.servedCount > 0));
    }

    @ParameterizedTest(name = "{0} calls per ms")
    @ValueSource(ints = {120, 200, 1_000})
    void boundsDelayUnderOverloadAndRecovers(int offeredPerMs) {
        List<Connection> connections = createConnections(16);
        IntConsumer overload = ms -> offerFrame(connections.get(ms % 16), Priority.NORMAL, offeredPerMs, 0);
        runFor(1_000, overload);
        assertAtMost(600, hot.maxDelayMs);
        resetGroups();
        runFor(2_000, overload);
        assertAtMost(200, hot.maxDelayMs);
        assertEquals(2_000 * CALLS_PER_MS, hot.servedCount);

        IntConsumer normalLoad = ms -> offerFrame(connections.get(ms % 16), Priority.NORMAL, CALLS_PER_MS / 2, 0);
        runFor(300, normalLoad);
        resetGroups();
        runFor(1_000, normalLoad);
        assertEquals(0, hot.refusedCount);
        assertEquals(0, hot.maxDelayMs);
        offerBurst(connections);
        runFor(1_000, normalLoad);
        assertEquals(0, hot.refusedCount, "refusals of a burst after the overload has ended");
    }

    @Test
    void boundsDelayWhenManyPartitionsOverloadTheShard() {
        runFor(1_000, _ -> offerFrame(connection, Priority.NORMAL, 0, 3 * CALLS_PER_MS));
        resetGroups();
        runFor(1_000, _ -> offerFrame(connection, Priority.NORMAL, 0, 3 * CALLS_PER_MS));
        assertAtMost(100, other.maxDelayMs);
        assertEquals(1_000 * CALLS_PER_MS, other.servedCount);
    }

    @Test
    void servesFailoverBurstBesideNewCalls() {
        List<Connection> connections = createConnections(64);
        offerBurst(connections);
        runFor(2_100, ms -> offerFrame(connections.get(ms % 64), Priority.NORMAL, CALLS_PER_MS * 4 / 5, 0));
        assertEquals(0, hot.refusedCount);
        assertTrue(queue.isEmpty());
    }

    @Test
    void servesFailoverBurstBeforeLaterHighPriorityCalls() {
        queue.startTerm(nowNs);
        offerBurst(List.of(connection));
        int burstEndCallId = nextCallId;
        runFor(burstEndCallId / CALLS_PER_MS, _ -> offerFrame(connection, Priority.HIGH, CALLS_PER_MS / 2, 0));
        assertEquals(burstEndCallId, pendingCallIds.nextSetBit(0));
    }

    @Test
    void servesFirstBacklogOfNewLeaderForThreeSeconds() {
        queue.startTerm(nowNs);
        IntConsumer overload = _ -> offerFrame(connection, Priority.NORMAL, CALLS_PER_MS * 6 / 5, 0);
        runFor(2_900, overload);
        assertEquals(0, hot.refusedCount);
        runFor(500, overload);
        resetGroups();
        runFor(1_000, overload);
        assertAtMost(200, hot.maxDelayMs);
    }

    @Test
    void servesRepeatedSlowdownsButShedsLastingOne() {
        queue.startTerm(nowNs);
        IntConsumer load = _ -> offerFrame(connection, Priority.NORMAL, CALLS_PER_MS * 9 / 10, 0);
        for (int slowdown = 0; slowdown < 4; slowdown++) {
            callsPerMs = CALLS_PER_MS * 3 / 4;
            runFor(1_500, load);
            callsPerMs = CALLS_PER_MS;
            runFor(2_500, load);
        }
        assertEquals(0, hot.refusedCount);
        assertAtMost(300, hot.maxDelayMs);

        callsPerMs = CALLS_PER_MS * 3 / 4;
        runFor(3_500, load);
        resetGroups();
        runFor(1_000, load);
        assertAtMost(200, hot.maxDelayMs);
    }

    @Test
    void shedsFirstBacklogBeforeCallsApproachTheirTimeout() {
        timeoutMs = 1_000;
        queue.startTerm(nowNs);
        List<Connection> connections = createConnections(16);
        runFor(3_000, ms -> offerFrame(connections.get(ms % 16), Priority.NORMAL, 3 * CALLS_PER_MS, 0));
        assertAtMost(timeoutMs / 2, hot.maxDelayMs);
        assertEquals(3_000 * CALLS_PER_MS, hot.servedCount);
    }

    @Test
    void toleratesSlowStartButNotPermanentSlowness() {
        callsPerMs = 1;
        runFor(1_900, _ -> offerFrame(connection, Priority.NORMAL, 3, 0));
        callsPerMs = CALLS_PER_MS;
        runFor(1_000, _ -> offerFrame(connection, Priority.NORMAL, 3, 0));
        assertEquals(3 * 2_900, hot.servedCount);

        callsPerMs = 1;
        runFor(6_000, _ -> offerFrame(connection, Priority.NORMAL, 3, 0));
        resetGroups();
        runFor(1_000, _ -> offerFrame(connection, Priority.NORMAL, 3, 0));
        assertEquals(1_000, hot.servedCount);
        assertAtMost(200, hot.maxDelayMs);
    }

    @Test
    void refusesNothingWhileTheExecutorIsStalled() {
        for (int ms = 0; ms < 1_000; ms++) {
            queue.advanceTime(nowNs += MS);
            offerFrame(connection, Priority.NORMAL, 40, 0);
        }
        runFor(1_000, _ -> offerFrame(connection, Priority.NORMAL, 40, 0));
        assertEquals(80_000, hot.servedCount);
    }

    @Test
    void servesLightConnectionAndHighPriorityOnTheOverloadedPartition() {
        Connection light = new Connection();
        Connection checkouts = new Connection();
        runFor(2_000, _ -> {
            offerFrame(connection, Priority.NORMAL, 10 * CALLS_PER_MS, 0);
            offerFrame(light, Priority.NORMAL, 1, 0);
            offerFrame(checkouts, Priority.HIGH, CALLS_PER_MS / 4, 0);
        });
        assertAtMost(2, 2_000 - light.servedCount);
        assertEquals(2_000 * CALLS_PER_MS / 4, checkouts.servedCount);
    }

    @Test
    void executesNothingForConnectionThatDoesNotRead() {
        connection.writable = false;
        runFor(1, _ -> offerFrame(connection, Priority.NORMAL, 1_000, 0));
        assertEquals(1_000, hot.refusedCount);
        assertAtMost(5 * 1_000 + 100, connection.receivedBytes);
    }

    @Test
    void rejectsTruncatedFrameWithoutChange() {
        byte[] frame = createFrame(Priority.NORMAL, 300, 300);
        pendingCallIds.clear();
        assertThrows(
                MalformedDataException.class,
                () -> queue.offerFrame(connection, Arrays.copyOf(frame, frame.length - 1), 0));
        assertEquals(0, connection.receivedBytes);
    }

    private void offerBurst(List<Connection> connections) {
        connections.forEach(sender -> offerFrame(sender, Priority.NORMAL, 40_000 / connections.size(), 0));
    }

    private List<Connection> createConnections(int count) {
        return Stream.generate(Connection::new).limit(count).toList();
    }

    private void resetGroups() {
        hot = new Group();
        other = new Group();
    }

    private void runFor(int durationMs, IntConsumer offerCalls) {
        for (int ms = 0; ms < durationMs; ms++) {
            queue.advanceTime(nowNs += MS);
            offerCalls.accept(ms);
            int endCount = hot.servedCount + other.servedCount + callsPerMs;
            while (!queue.isEmpty() && hot.servedCount + other.servedCount < endCount) {
                queue.serveTurn(Math.min(32, endCount - hot.servedCount - other.servedCount), nowNs, this::startCall);
            }
        }
    }

    private boolean startCall(ClientConnection sender, CallFrame calls, long arrivalNs) {
        assertEquals(otherCallIds.get(calls.getCallId()) ? OTHER : HOT, calls.getFunctionId());
        assertEquals(ARGUMENT_BYTES, calls.getArgumentLength());
        Group group = finishCall(calls.getCallId());
        group.servedCount++;
        group.maxDelayMs = Math.max(group.maxDelayMs, (nowNs - arrivalNs) / MS);
        ((Connection) sender).servedCount++;
        return true;
    }

    private Group finishCall(int callId) {
        assertTrue(pendingCallIds.get(callId), "the call has already ended");
        pendingCallIds.clear(callId);
        return otherCallIds.get(callId) ? other : hot;
    }

    private void offerFrame(Connection sender, Priority priority, int hotCount, int otherCount) {
        queue.offerFrame(sender, createFrame(priority, hotCount, otherCount), nowNs);
    }

    /** The calls of other partitions come last, so they would wait for all the hot ones. */
    private byte[] createFrame(Priority priority, int hotCount, int otherCount) {
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, priority, timeoutMs);
        for (int index = 0; index < hotCount + otherCount; index++) {
            int group = index < hotCount ? HOT : OTHER;
            long partitionHash = HOT_PARTITION + (group == HOT ? 0 : random.nextInt(1, 4_096));
            if (group == OTHER) {
                otherCallIds.set(nextCallId);
            }
            pendingCallIds.set(nextCallId);
            CallFrame.writeCall(writer, nextCallId++, group, partitionHash, 0, 0, new byte[ARGUMENT_BYTES]);
        }
        return writer.toByteArray();
    }

    private static void assertAtMost(long limit, long value) {
        assertTrue(value <= limit, () -> "value=" + value + " exceeds limit=" + limit);
    }
}
