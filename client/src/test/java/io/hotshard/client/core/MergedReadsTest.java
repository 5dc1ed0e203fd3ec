package io.hotshard.client.core;

import static io.hotshard.client.EchoApplication.ECHO;
import static io.hotshard.client.EchoApplication.READ;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.EchoApplication;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.client.core.FakeCluster.Completion;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ReadLimits;
import io.hotshard.transport.read.ReadBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergedReadsTest {
    private static final Message MESSAGE = new Message(7, "arguments");

    private final FakeCluster cluster = FakeCluster.startConnected(ClientOptions.DEFAULT);

    @Test
    void sendsOneCallForIdenticalReadsAndDecodesEachResult() {
        List<Completion> reads = Stream.generate(this::submitRead).limit(1_000).toList();
        cluster.advanceMs(5);

        assertEquals(1, cluster.attempts.size());
        reads.forEach(read -> assertEquals(MESSAGE, read.result));
        assertNotSame(reads.get(0).result, reads.get(1).result);
        assertEquals(0, cluster.client.getPendingCallCount());
    }

    @Test
    void mergesRepeatedReadAmongManyDistinctOnes() {
        int distinctCount = 10 * MergedReads.MAX_UNFILTERED_KEY_COUNT;
        List<Completion> reads = new ArrayList<>();
        for (int index = 0; index < distinctCount; index++) {
            reads.add(cluster.submitCall(READ, new Message(index, ""), FakeCluster.TIMEOUT_MS));
        }
        Stream.generate(this::submitRead).limit(1_000).forEach(reads::add);
        cluster.advanceMs(5);

        assertEquals(distinctCount + 2, cluster.attempts.size());
        reads.forEach(read -> assertNotNull(read.result));
        assertEquals(0, cluster.client.getPendingCallCount());
    }

    @Test
    void limitsEveryDistinctLargeReadDuringWrites() {
        cluster.readLimits = new ReadLimits(ReadBudget.BUSY_WRITES_PER_SECOND, 1, 0);
        byte[] largeReply = EchoApplication.encodeReply(new Message(7, "x".repeat(8 * 1024)));
        cluster.leaderScript = attempt -> largeReply;
        submitRead();
        cluster.advanceMs(5);
        List<Completion> reads = IntStream.range(0, 2_000)
                .mapToObj(index -> cluster.submitCall(READ, new Message(7, "" + index), FakeCluster.TIMEOUT_MS))
                .toList();
        cluster.advanceMs(1_100);

        assertEquals(1.1 * ReadBudget.LARGE_BYTES_PER_SECOND / largeReply.length, cluster.attempts.size(), 5);
        reads.forEach(read -> assertTrue(read.result != null || read.error.getErrorCode() == ErrorCode.OVERLOADED));
    }

    @Test
    void mergesNoWrites() {
        submitCall(ECHO, 1_000);
        submitCall(ECHO, 1_000);
        cluster.advanceMs(5);

        assertEquals(2, cluster.attempts.size());
    }

    @Test
    void mergesNoReadsThatDifferInOnePartOfTheKey() {
        EncodedCall base = EncodedCall.encodeCall(READ, MESSAGE);
        int id = base.functionId;
        long hash = base.partitionHash;
        byte[] first = EncodedCall.encodeCall(READ, new Message(7, "first")).arguments;
        byte[] second = EncodedCall.encodeCall(READ, new Message(7, "second")).arguments;
        List<EncodedCall> calls = List.of(
                new EncodedCall(id, Priority.NORMAL, true, hash, first, CallFlags.NONE),
                new EncodedCall(id, Priority.NORMAL, true, hash, second, CallFlags.NONE),
                new EncodedCall(id + 1, Priority.NORMAL, true, hash, first, CallFlags.NONE),
                new EncodedCall(id, Priority.HIGH, true, hash, first, CallFlags.NONE),
                new EncodedCall(id, Priority.NORMAL, true, hash + 1, first, CallFlags.NONE),
                new EncodedCall(id, Priority.NORMAL, true, hash, first, CallFlags.TRANSCODED));
        for (EncodedCall call : calls) {
            cluster.client.submitCall(
                    new FunctionCall<>(call, READ.getResultCodec(), null, cluster.new Completion()), Long.MAX_VALUE);
        }
        cluster.advanceMs(5);

        assertEquals(calls.size(), cluster.attempts.size());
        for (EncodedCall call : calls) {
            assertEquals(
                    1,
                    calls.stream()
                            .map(other -> other.createReadKey(SeenPositions.NONE))
                            .filter(call.createReadKey(SeenPositions.NONE)::equals)
                            .count());
        }
    }

    @Test
    void givesNoReadTheResultOfCallInFlight() {
        cluster.leaderScript = attempt -> null;
        Completion first = submitRead();
        cluster.advanceMs(5);
        List<Completion> later = List.of(submitRead(), submitRead());
        cluster.advanceMs(5);
        assertEquals(1, cluster.attempts.size());

        answerAttempt(0, "old");
        answerAttempt(1, "new");

        assertEquals("old", first.result.text());
        later.forEach(read -> assertEquals("new", read.result.text()));
        assertEquals(2, cluster.attempts.size());
    }

    @Test
    void givesNoReadTheLateResultOfCallThatIsQueuedAgain() {
        cluster.leaderScript = attempt -> null;
        Completion first = submitRead();
        cluster.advanceMs(5);
        cluster.writable = false;
        cluster.setLeader(1);
        cluster.advanceMs(300);
        Completion later = submitRead();
        assertEquals(1, cluster.attempts.size());

        answerAttempt(0, "old");
        assertEquals("old", first.result.text());
        assertNull(later.result);

        cluster.writable = true;
        cluster.advanceMs(5);
        answerAttempt(1, "new");
        assertEquals("new", later.result.text());
    }

    @Test
    void endsEachReadAtItsOwnDeadline() {
        cluster.leaderScript = attempt -> null;
        long startNs = cluster.nowNs;
        Completion shortRead = submitCall(READ, 100);
        Completion longRead = submitCall(READ, 2_000);
        cluster.advanceMs(5);
        Completion waitingRead = submitCall(READ, 200);
        cluster.advanceMs(1_000);
        answerAttempt(0, "late");

        assertEquals(ErrorCode.TIMEOUT, shortRead.error.getErrorCode());
        assertEquals(100, (shortRead.timeNs - startNs) / 1e6, 11);
        assertEquals(205, (waitingRead.timeNs - startNs) / 1e6, 11);
        assertEquals("late", longRead.result.text());
        assertEquals(1, cluster.attempts.size());
        assertEquals(0, cluster.client.getPendingCallCount());
    }

    @Test
    void sendsNextGroupWhileReplyIsOverdueAndStillExpiresItsReads() {
        cluster.leaderScript = attempt -> null;
        Completion shortRead = submitCall(READ, 1_000);
        Completion longRead = submitRead();
        cluster.advanceMs(5);
        Completion waitingRead = submitRead();
        cluster.advanceMs(600);
        Completion lateRead = submitRead();
        cluster.advanceMs(5);
        answerAttempt(1, "new");
        cluster.advanceMs(500);
        answerAttempt(0, "old");

        assertEquals(ErrorCode.TIMEOUT, shortRead.error.getErrorCode());
        assertEquals(
                List.of("old", "new", "new"),
                Stream.of(longRead, waitingRead, lateRead)
                        .map(read -> read.result.text())
                        .toList());
    }

    @Test
    void givesErrorOnlyToItsGroup() {
        cluster.leaderScript = attempt -> null;
        List<Completion> failedReads = List.of(submitRead(), submitRead());
        cluster.advanceMs(5);
        Completion later = submitRead();
        cluster.attempts.get(0).sendReply(FakeCluster.encodeError(ErrorCode.FUNCTION_FAILED, Outcome.NOT_APPLIED));
        cluster.advanceMs(5);
        answerAttempt(1, "new");

        failedReads.forEach(read -> assertEquals(ErrorCode.FUNCTION_FAILED, read.error.getErrorCode()));
        assertEquals("new", later.result.text());
    }

    @Test
    void failsStartedAndWaitingReadsOnClose() {
        cluster.leaderScript = attempt -> null;
        Completion started = submitRead();
        cluster.advanceMs(5);
        Completion waiting = submitRead();
        cluster.client.close();

        assertEquals(ErrorCode.UNAVAILABLE, started.error.getErrorCode());
        assertEquals(ErrorCode.UNAVAILABLE, waiting.error.getErrorCode());
        assertEquals(0, cluster.client.getPendingCallCount());
    }

    @Test
    void sendsReadAloneIfItsCallerHasSeenAnotherTerm() {
        cluster.position = new HistoryPosition(5, 1, 100);
        List<HistoryPosition> recordedPositions = new ArrayList<>();
        HistoryPosition otherTerm = new HistoryPosition(4, 1, 90);
        List<Completion> reads = Stream.of(HistoryPosition.NONE, new HistoryPosition(5, 1, 95), otherTerm)
                .map(position -> submitReadWith(position, recordedPositions))
                .toList();
        cluster.advanceMs(5);

        assertEquals(List.of(HistoryPosition.NONE, otherTerm), cluster.seenPositions);
        assertEquals(List.of(cluster.position, cluster.position, cluster.position), recordedPositions);
        reads.forEach(read -> assertEquals(MESSAGE, read.result));
        assertTrue(reads.get(2).timeNs > reads.get(1).timeNs);
    }

    @Test
    void sendsClientsOwnPositionWithMergedReads() {
        cluster.position = new HistoryPosition(5, 1, 100);
        for (int round = 0; round < 2; round++) {
            submitRead();
            submitRead();
            cluster.advanceMs(5);
        }

        assertEquals(List.of(HistoryPosition.NONE, cluster.position), cluster.seenPositions);
    }

    private Completion submitReadWith(HistoryPosition seenPosition, List<HistoryPosition> recordedPositions) {
        Completion completion = cluster.new Completion();
        PendingCall<?> call = FunctionCall.createCall(READ, MESSAGE, null, completion);
        call.bindPositions(new SeenPositions() {
            @Override
            public HistoryPosition getPosition(int shardId) {
                return seenPosition;
            }

            @Override
            public void recordPosition(int shardId, HistoryPosition position) {
                recordedPositions.add(position);
            }
        });
        cluster.client.submitCall(call, MILLISECONDS.toNanos(FakeCluster.TIMEOUT_MS));
        return completion;
    }

    private Completion submitRead() {
        return submitCall(READ, FakeCluster.TIMEOUT_MS);
    }

    private Completion submitCall(TransactionFunction<Message, Message> function, long timeoutMs) {
        return cluster.submitCall(function, MESSAGE, timeoutMs);
    }

    private void answerAttempt(int index, String text) {
        cluster.attempts.get(index).sendReply(EchoApplication.encodeReply(new Message(7, text)));
        cluster.advanceMs(5);
    }
}
