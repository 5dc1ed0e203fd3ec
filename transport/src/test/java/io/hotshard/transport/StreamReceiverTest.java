package io.hotshard.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drives a receiver on simulated time, with an executor of CALLS_PER_MS and senders that ignore their credit. A call's functionId names its group. */
final class StreamReceiverTest {
    private static final long MS = 1_000_000;
    private static final int CALLS_PER_MS = 100;
    private static final int MAX_QUEUED_BYTES = 8 << 20;
    private static final int ARGUMENT_BYTES = 12;
    private static final int CALL_BYTES = 27 + ARGUMENT_BYTES;
    private static final long SENDER_CLOCK_OFFSET_NS = 123_456 * MS;
    private static final int HOT = 102;
    private static final int OTHER = 103;
    private static final long HOT_PARTITION = 42;

    private static final class Group {
        int servedCount;
        int refusedCount;
        long maxDelayMs;
    }

    private final class Connection implements StreamConnection {
        boolean writable = true;
        int servedCount;
        long receivedBytes;
        int answerCount;
        long pauseNs;
        StreamStatus status = StreamStatus.NONE;
        final StreamSender stream = new StreamSender();

        @Override
        public void pauseReading(long durationNs) {
            pauseNs = durationNs;
        }

        @Override
        public void sendFrame(byte[] frame) {
            receivedBytes += frame.length;
            answerCount++;
            status = new ReplyFrame(frame).getStatus();
            stream.receiveStatus(status, nowNs + SENDER_CLOCK_OFFSET_NS);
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

    private boolean functionsHaveHighPriority = true;
    private final StreamReceiver<Connection> queue =
            new StreamReceiver<>(0, MAX_QUEUED_BYTES, functionId -> functionsHaveHighPriority);
    private final SplittableRandom random = new SplittableRandom(1);
    private IntSupplier otherHashOffsets = () -> random.nextInt(1, 4_096);
    private final Connection connection = new Connection();
    private final BitSet pendingCallIds = new BitSet();
    private final BitSet otherCallIds = new BitSet();
    private final Group hot = new Group();
    private final Group other = new Group();
    private int callsPerMs = CALLS_PER_MS;
    private int timeoutMs = 2_000;
    private int nextCallId;
    private long nowNs;

    @AfterEach
    void checkEveryCallEndsOnce() {
        queue.poll(nowNs);
        assertEquals(pendingCallIds.cardinality(), queue.getQueuedCallCount());
        queue.refuseAll(new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "deposed"), nowNs);
        assertTrue(pendingCallIds.isEmpty() && queue.isEmpty());
    }

    @Test
    void splitsRepliesOfManyBatchesIntoFramesWithinTheLimit() {
        List<Integer> callIds = new ArrayList<>();
        StreamConnection recorder = new StreamConnection() {
            @Override
            public void sendFrame(byte[] frame) {
                assertTrue(frame.length <= Frames.MAX_NODE_FRAME_BYTES, "frameBytes=" + frame.length);
                for (ReplyFrame replies = new ReplyFrame(frame); replies.hasNextReply(); ) {
                    replies.readNextReply();
                    callIds.add(replies.getCallId());
                }
            }

            @Override
            public boolean isWritable() {
                return true;
            }
        };
        StreamReceiver<StreamConnection> receiver = new StreamReceiver<>(0, MAX_QUEUED_BYTES, functionId -> false);
        byte[] reply = new byte[Limits.MAX_RESULT_BYTES];
        for (int callId = 0; callId < 40; callId++) {
            ByteWriter encodedReply = new ByteWriter();
            ReplyFrame.writeReply(encodedReply, callId, reply, 0, reply.length);
            receiver.addEncodedReplies(recorder, encodedReply.getArray(), 0, encodedReply.getLength());
        }
        receiver.poll(MS);

        assertEquals(IntStream.range(0, 40).boxed().toList(), callIds);
    }

    @Test
    void isolatesOtherPartitionsInTheFramesOfAnOverloadedOne() {
        runFor(2_000, ms -> offerFrame(connection, Priority.NORMAL, 10 * CALLS_PER_MS, CALLS_PER_MS / 5));
        // One partition in 4,096 shares the hot partition's slot, so otherHashOffsets avoids that slot.
        assertEquals(0, other.refusedCount);
        assertAtMost(5, other.maxDelayMs);
        assertEquals(2_000 * CALLS_PER_MS, hot.servedCount + other.servedCount);
    }

    @Test
    @ExpectedToFail("PriorityQueues tells partitions apart by 12 bits of their hashes")
    void isolatesPartitionWithTheSlotOfAnOverloadedOne() {
        otherHashOffsets = () -> 4_096;
        runFor(2_000, ms -> offerFrame(connection, Priority.NORMAL, 10 * CALLS_PER_MS, CALLS_PER_MS / 5));
        assertEquals(0, other.refusedCount);
        assertAtMost(5, other.maxDelayMs);
    }

    @Test
    void isolatesOtherPartitionsFromThousandsOfUnbatchedConnections() {
        List<Connection> connections = createConnections(5_000);
        runFor(2_000, ms -> {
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

    @Test
    void dividesQuantaAmongRelaysByTheirClients() {
        int[] clientCounts = {0, 50, 75, Integer.MAX_VALUE};
        List<Connection> senders = createConnections(clientCounts.length);
        for (int index = 0; index < clientCounts.length; index++) {
            byte[] frame = createFrame(Priority.NORMAL, 26_000, 0);
            CallFrame.setClientCount(frame, clientCounts[index]);
            queue.offerFrame(senders.get(index), frame, nowNs);
        }
        runFor(32 + 100 + 150 + 256, ms -> {});
        assertEquals(
                List.of(32L, 100L, 150L, 256L),
                senders.stream()
                        .map(sender -> Math.round(sender.servedCount / (double) CALLS_PER_MS))
                        .toList());
    }

    @Test
    void backsOffUntilFirstAnswer() {
        int frameCount = 0;
        for (; nowNs < 200 * MS; nowNs += MS) {
            if (nowNs + SENDER_CLOCK_OFFSET_NS >= connection.stream.getSendTimeNs()) {
                queue.offerFrame(connection, createSequencedFrame(connection, 1), nowNs);
                frameCount++;
            }
        }
        assertEquals(9, frameCount);
    }

    @Test
    void servesFailoverBurstBeforeLaterHighPriorityCalls() {
        queue.startTerm(nowNs);
        offerBurst(List.of(connection));
        int burstEndCallId = nextCallId;
        runFor(burstEndCallId / CALLS_PER_MS, ms -> offerFrame(connection, Priority.HIGH, CALLS_PER_MS / 2, 0));
        assertEquals(burstEndCallId, pendingCallIds.nextSetBit(0));
    }

    @Test
    void refusesNothingWhileTheExecutorIsStalled() {
        for (int ms = 0; ms < 1_000; ms++) {
            queue.poll(nowNs += MS);
            offerFrame(connection, Priority.NORMAL, 40, 0);
        }
        runFor(1_000, ms -> offerFrame(connection, Priority.NORMAL, 40, 0));
        assertEquals(80_000, hot.servedCount);
    }

    @Test
    void servesLightConnectionAndHighPriorityOnTheOverloadedPartition() {
        Connection light = new Connection();
        Connection checkouts = new Connection();
        runFor(2_000, ms -> {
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
        runFor(1, ms -> offerFrame(connection, Priority.NORMAL, 1_000, 0));
        runFor(1, ms -> {});
        assertEquals(1_000, hot.refusedCount);
        assertAtMost(ReplyFrame.HEADER_BYTES + 5 * 1_000 + 60, connection.receivedBytes);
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

    @Test
    void ignoresHighPriorityThatTheFunctionDoesNotHave() {
        functionsHaveHighPriority = false;
        offerFrame(connection, Priority.NORMAL, 1_000, 0);
        offerFrame(connection, Priority.HIGH, 1_000, 0);
        runFor(10, ms -> {});
        assertEquals(1_000, pendingCallIds.nextSetBit(0));
    }

    @Test
    void acknowledgesWithoutCommitAndReleasesCreditOfCallsWithoutReplies() {
        queue.offerFrame(connection, createSequencedFrame(connection, StreamSender.INITIAL_CREDIT), nowNs);
        nowNs = queue.poll(nowNs);
        assertEquals(AnswerScheduler.ACK_DELAY_NS, nowNs);
        queue.poll(nowNs);
        assertEquals(1, connection.status.ackedSequence());
        assertEquals(0, connection.stream.getCredit(Priority.NORMAL));
        assertEquals(StreamSender.INITIAL_CREDIT, connection.stream.getCredit(Priority.HIGH));

        runFor(20, ms -> {});
        assertEquals(CALLS_PER_MS * 25.0, connection.stream.getCredit(Priority.NORMAL), CALLS_PER_MS * 10.0);
    }

    @Test
    void defersAcknowledgementUntilSenderMayWaitForIt() {
        queue.offerFrame(connection, createSequencedFrame(connection, 1), nowNs);
        queue.releaseAnswers();
        assertEquals(AnswerScheduler.MAX_UNAWAITED_ACK_DELAY_NS, queue.poll(nowNs));

        queue.offerFrame(connection, createSequencedFrame(connection, InboundStream.MAX_UNAWAITED_CALL_COUNT), nowNs);
        assertEquals(AnswerScheduler.ACK_DELAY_NS, queue.poll(nowNs));
        assertEquals(Long.MAX_VALUE, queue.poll(AnswerScheduler.ACK_DELAY_NS));
        assertEquals(2, connection.status.ackedSequence());
    }

    @Test
    void restoresCreditOfLostFrame() {
        byte[] lostFrame = createSequencedFrame(connection, StreamSender.INITIAL_CREDIT);
        assertEquals(1, new CallFrame(lostFrame).getSequence());
        pendingCallIds.clear();
        nowNs = connection.stream.getProbeTimeNs() - SENDER_CLOCK_OFFSET_NS;
        queue.offerFrame(connection, createSequencedFrame(connection, 0), nowNs);
        runFor(10, ms -> {});
        assertEquals(StreamSender.INITIAL_CREDIT, connection.stream.getCredit(Priority.NORMAL));
    }

    @Test
    void pausesOnlyConnectionThatExceedsItsCredit() {
        Connection cooperative = new Connection();
        runFor(500, ms -> {
            offerFrame(connection, Priority.NORMAL, CALLS_PER_MS, 0);
            queue.offerFrame(
                    cooperative,
                    createSequencedFrame(cooperative, cooperative.stream.getCredit(Priority.NORMAL)),
                    nowNs);
        });
        assertTrue(connection.pauseNs > 100 * MS, "pauseNs=" + connection.pauseNs);
        assertEquals(0, cooperative.pauseNs);
    }

    @Test
    void keepsHighPriorityCreditForEachClientOfRelayAfterStall() {
        int[] clientCounts = {0, 400, Integer.MAX_VALUE};
        List<Connection> senders = createConnections(clientCounts.length);
        for (int index = 0; index < clientCounts.length; index++) {
            for (Priority priority : Priority.values()) {
                byte[] frame = createFrame(priority, 1, 0);
                CallFrame.setClientCount(frame, clientCounts[index]);
                senders.get(index).stream.stampFrame(frame, priority, 1, 0, 0);
                queue.offerFrame(senders.get(index), frame, nowNs);
            }
        }
        nowNs += 100 * MS;
        while (!queue.isEmpty()) {
            queue.serveQuantum(1, nowNs, this::startCall);
        }
        runFor(20, ms -> {});

        assertEquals(8, senders.get(0).status.highCredit());
        assertEquals(400, senders.get(1).status.highCredit());
        assertEquals(StreamSender.INITIAL_CREDIT, senders.get(2).status.highCredit());
        senders.forEach(sender -> assertAtMost(10, sender.status.normalCredit()));
    }

    @Test
    void keepsBacklogOfHighPriorityOverloadAtSendersAndThenRestoresMinimumCredit() {
        callsPerMs = 1;
        List<Connection> senders = createConnections(200);
        IntConsumer sendCalls = ms -> IntStream.range(2 * ms, 2 * ms + 2)
                .mapToObj(index -> senders.get(index % senders.size()))
                .filter(sender -> sender.stream.getCredit(Priority.HIGH) > 0)
                .forEach(this::sendHighPriorityCall);

        runFor(4_000, sendCalls);
        assertAtMost(2L * senders.size(), queue.getQueuedCallCount());

        runFor(6_000, ms -> {});
        sendHighPriorityCall(senders.get(0));
        nowNs += 100 * MS;
        queue.serveQuantum(1, nowNs, this::startCall);
        runFor(100, ms -> {});
        assertEquals(8, senders.get(0).status.highCredit());
    }

    @Test
    void overlapsHighPriorityBurstsToBusyReceiverAtGrowingIntervals() {
        StreamSender sender = new StreamSender();
        Runnable sendBurst = () -> {
            sender.beginBurst(nowNs);
            sender.stampFrame(createFrame(Priority.HIGH, 0, 0), Priority.HIGH, 0, 0, 0);
        };
        sendBurst.run();
        sender.receiveStatus(new StreamStatus(true, false, 1, 10, 10, 0, nowNs, 1_000, 0), nowNs);

        sendBurst.run();
        assertEquals(nowNs + StreamSender.ANSWER_TIMEOUT_NS, sender.getSendTimeNs());
        assertEquals(nowNs, sender.getHighPrioritySendTimeNs());

        for (int overlapCount = 1; overlapCount < 300; overlapCount++) {
            sendBurst.run();
            assertEquals(
                    nowNs + Math.min(overlapCount * MS, StreamSender.ANSWER_TIMEOUT_NS),
                    sender.getHighPrioritySendTimeNs());
        }
    }

    /** Within a round of N intervals, the bursts leave after 0, 0, 1, 3, 6, 10 and so on, so they number about sqrt(2 * N). */
    @ParameterizedTest(name = "roundMs={0}")
    @CsvSource({"1, 2", "2, 3", "4, 4", "16, 7", "60, 12", "250, 23"})
    void boundsHighPriorityBurstsPerAnswerOfBusyReceiver(int roundMs, int expectedBurstCount) {
        assertEquals(Collections.nCopies(10, 1), countBurstsPerRound(Priority.NORMAL, roundMs, 10));
        assertEquals(Collections.nCopies(10, expectedBurstCount), countBurstsPerRound(Priority.HIGH, roundMs, 10));
    }

    @Test
    void countsTimeInTransitTowardTimeout() {
        timeoutMs = 100;
        queue.offerFrame(connection, createSequencedFrame(connection, 2), nowNs);
        runFor(1_000, ms -> {});
        byte[] timelyFrame = createSequencedFrame(connection, 3);
        byte[] lateFrame = createSequencedFrame(connection, 4);
        nowNs += 90 * MS;
        runFor(1, ms -> queue.offerFrame(connection, timelyFrame, nowNs));
        nowNs += 10 * MS;
        runFor(1, ms -> queue.offerFrame(connection, lateFrame, nowNs));
        runFor(1, ms -> {});
        assertEquals(2 + 3, hot.servedCount);
        assertEquals(4, hot.refusedCount);
    }

    @Test
    void boundsAnswerRateAndAnswersEveryStream() {
        queue.setIntervalNs(4 * MS);
        List<Connection> connections = createConnections(1_000);
        runFor(
                1_000,
                ms -> connections.stream()
                        .filter(sender -> sender.stream.getSendTimeNs() == Long.MIN_VALUE)
                        .forEach(sender -> queue.offerFrame(sender, createSequencedFrame(sender, 2), nowNs)));
        assertAtMost(
                1_100 / 4 * AnswerScheduler.ANSWERS_PER_INTERVAL,
                connections.stream().mapToInt(sender -> sender.answerCount).sum());
        assertTrue(connections.stream().allMatch(sender -> sender.answerCount >= 10));
    }

    /** The sender always has calls. The busy receiver has an interval of 1 ms, and acknowledges all frames every roundMs. */
    private List<Integer> countBurstsPerRound(Priority priority, int roundMs, int roundCount) {
        StreamSender sender = new StreamSender();
        LongSupplier getSendTimeNs =
                priority == Priority.HIGH ? sender::getHighPrioritySendTimeNs : sender::getSendTimeNs;
        sender.beginBurst(nowNs);
        sender.stampFrame(createFrame(priority, 0, 0), priority, 0, 0, 0);
        int sequence = 1;
        List<Integer> burstCounts = new ArrayList<>();
        while (burstCounts.size() < roundCount) {
            sender.receiveStatus(new StreamStatus(true, false, sequence, 10, 10, 0, nowNs, 1_000, 0), nowNs);
            int burstCount = 0;
            for (long endNs = nowNs + roundMs * MS; nowNs < endNs; nowNs += MS / 10) {
                if (nowNs >= getSendTimeNs.getAsLong()) {
                    sender.beginBurst(nowNs);
                    sender.stampFrame(createFrame(priority, 0, 0), priority, 0, 0, 0);
                    burstCount++;
                }
            }
            sequence += burstCount;
            burstCounts.add(burstCount);
        }
        return burstCounts;
    }

    private byte[] createSequencedFrame(Connection sender, int callCount) {
        byte[] frame = createFrame(Priority.NORMAL, callCount, 0);
        sender.stream.beginBurst(nowNs + SENDER_CLOCK_OFFSET_NS);
        sender.stream.stampFrame(frame, Priority.NORMAL, callCount, 0, 0);
        return frame;
    }

    private void sendHighPriorityCall(Connection sender) {
        byte[] frame = createFrame(Priority.HIGH, 1, 0);
        sender.stream.beginBurst(nowNs + SENDER_CLOCK_OFFSET_NS);
        sender.stream.stampFrame(frame, Priority.HIGH, 1, 0, 0);
        queue.offerFrame(sender, frame, nowNs);
    }

    private void offerBurst(List<Connection> connections) {
        connections.forEach(sender -> offerFrame(sender, Priority.NORMAL, 40_000 / connections.size(), 0));
    }

    private List<Connection> createConnections(int count) {
        return Stream.generate(Connection::new).limit(count).toList();
    }

    private void runFor(int durationMs, IntConsumer offerCalls) {
        for (int ms = 0; ms < durationMs; ms++) {
            queue.poll(nowNs += MS);
            offerCalls.accept(ms);
            int endCount = hot.servedCount + other.servedCount + callsPerMs;
            while (!queue.isEmpty() && hot.servedCount + other.servedCount < endCount) {
                queue.serveQuantum(
                        Math.min(32, endCount - hot.servedCount - other.servedCount), nowNs, this::startCall);
            }
            queue.releaseAnswers();
        }
    }

    private boolean startCall(Connection sender, CallFrame calls, long arrivalNs) {
        assertEquals(otherCallIds.get(calls.getCallId()) ? OTHER : HOT, calls.getFunctionId());
        assertEquals(ARGUMENT_BYTES, calls.getArgumentLength());
        Group group = finishCall(calls.getCallId());
        group.servedCount++;
        group.maxDelayMs = Math.max(group.maxDelayMs, (nowNs - arrivalNs) / MS);
        sender.servedCount++;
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
            long partitionHash = HOT_PARTITION + (group == HOT ? 0 : otherHashOffsets.getAsInt());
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
