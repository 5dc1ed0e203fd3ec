package io.hotshard.transport.relay;

import static io.hotshard.transport.relay.MockRelayHost.OTHER_READ;
import static io.hotshard.transport.relay.MockRelayHost.READ;
import static io.hotshard.transport.relay.MockRelayHost.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.PositionRuns;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ReadLimits;
import io.hotshard.protocol.RelayCandidates;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import io.hotshard.transport.StreamConnection;
import io.hotshard.transport.read.ReadBudget;
import io.hotshard.transport.relay.MockRelayHost.SentFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Drives one of five relays. Node 0 leads the only shard. */
final class RelayedReadsTest {
    private static final int RELAY_COUNT = 5;
    private static final HistoryPosition TERM_START = new HistoryPosition(5, 1, 0);

    private record Attempt(long sessionId, int sequence, int callId, int functionId, HistoryPosition seenPosition) {}

    private final MockRelayHost host = new MockRelayHost();
    private final RelayRouter router =
            new RelayRouter(3, RelayRouter.DEFAULT_FRAMES_PER_SECOND, host, host, new SplittableRandom(1));
    private HistoryPosition leaderPosition = TERM_START.withLastId(100);
    private ReadLimits limits = ReadLimits.NONE;

    RelayedReadsTest() {
        router.updateDirectory(new Directory(
                1,
                Collections.nCopies(8, ""),
                List.of(List.of(0, 1, 2)),
                RangeMap.divideEqually(1),
                new RelayCandidates(List.of(), List.of(3, 4, 5, 6, 7), List.of())));
    }

    @Test
    void forwardsOneCallForIdenticalReadsAndLetsNoneJoinIt() {
        List<Client> early =
                Stream.generate(() -> new Client().sendCall(READ, 1)).limit(20).toList();
        Attempt first = takeOnlyAttempt();
        List<Client> late =
                Stream.generate(() -> new Client().sendCall(READ, 1)).limit(20).toList();
        host.advanceMs(20);
        assertEquals(List.of(), host.sentFrames);

        sendResult(first, 11);
        sendResult(takeOnlyAttempt(), 12);

        early.forEach(client -> assertEquals(List.of("11 bytes"), client.replies));
        late.forEach(client -> assertEquals(List.of("12 bytes"), client.replies));
    }

    @Test
    void mergesNeitherWritesNorDifferentReadsNorDifferentRights() {
        Client administrator = new Client();
        administrator.isAdministrator = true;
        administrator.sendCall(READ, 1);
        new Client().sendCall(READ, 1).sendCall(READ, 2).sendCall(OTHER_READ, 1);
        new Client().sendCall(WRITE, 1).sendCall(WRITE, 1);

        assertEquals(6, takeAttempts().size());
    }

    @Test
    void mergesPositionsOfLeadersTermAndForwardsAnyOther() {
        learnTerm();
        HistoryPosition otherTerm = new HistoryPosition(4, 1, 90);
        for (HistoryPosition position : List.of(TERM_START.withLastId(98), TERM_START.withLastId(99), otherTerm)) {
            new Client(position).sendCall(READ, 1);
        }

        assertEquals(
                List.of(TERM_START, otherTerm),
                takeAttempts().stream().map(Attempt::seenPosition).toList());
    }

    @Test
    void refusesResultFromLeaderThatHasNotCheckedPosition() {
        learnTerm();
        Client client = new Client(TERM_START.withLastId(99)).sendCall(READ, 1);
        leaderPosition = new HistoryPosition(6, 2, 50);
        sendResult(takeOnlyAttempt(), 10);

        assertEquals(List.of("UNAVAILABLE"), client.replies);
    }

    @Test
    void answersForwardedAndWaitingReadsAfterLosingLeader() {
        Client forwarded = new Client().sendCall(READ, 1);
        takeOnlyAttempt();
        Client waiting = new Client().sendCall(READ, 1);
        host.advanceMs(1);
        router.handlePeerDisconnect(0);
        host.advanceMs(30_000);

        assertEquals(List.of("UNAVAILABLE"), forwarded.replies);
        assertEquals(List.of("UNAVAILABLE"), waiting.replies);
    }

    @Test
    void forwardsNextGroupWhileReplyIsLostOrSlow() {
        Client first = new Client().sendCall(READ, 1);
        Attempt slowAttempt = takeOnlyAttempt();
        // The leader keeps answering other calls.
        for (int elapsedMs = 0; elapsedMs < 600; elapsedMs += 2) {
            learnTerm();
        }
        Client second = new Client().sendCall(READ, 1);
        sendResult(takeOnlyAttempt(), 12);
        sendResult(slowAttempt, 11);

        assertEquals(List.of("11 bytes"), first.replies);
        assertEquals(List.of("12 bytes"), second.replies);
    }

    @Test
    void pollsAllKeysWithinItsShareOfBudget() {
        int keyCount = 200;
        Client client = new Client();
        client.requestIdLow = CallFrame.POLL_REQUEST_ID_LOW;
        int attemptCount = 0;
        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs++) {
            for (int index = 0; index < 20 && elapsedMs < 2_000; index++) {
                client.sendCall(READ, (elapsedMs * 20 + index) % keyCount);
            }
            attemptCount += answerAttempts(10);
        }

        assertEquals(Collections.nCopies(40_000, "10 bytes"), client.replies);
        int budget = ReadBudget.RELAYED_READS_PER_SECOND / RELAY_COUNT;
        assertTrue(attemptCount > 2 * budget && attemptCount < 2.4 * budget, "attemptCount=" + attemptCount);
    }

    @Test
    void limitsDistinctLargeReadsDuringWritesAndDelaysNoOtherCall() {
        int resultBytes = 16 * 1024;
        limits = new ReadLimits(ReadBudget.BUSY_WRITES_PER_SECOND, RELAY_COUNT, 0);
        Client reader = new Client().sendCall(READ, -1);
        answerAttempts(resultBytes);
        int largeReadCount = 0;
        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs++) {
            reader.sendCall(READ, elapsedMs);
            Client other = new Client().sendCall(WRITE, 1).sendCall(OTHER_READ, 1);
            for (Attempt attempt : takeAttempts()) {
                boolean isLarge = attempt.functionId() == READ.getId();
                largeReadCount += isLarge ? 1 : 0;
                replyTo(attempt, isLarge ? resultBytes : 10);
            }
            host.advanceMs(1);
            assertEquals(List.of("10 bytes", "10 bytes"), other.replies, "elapsedMs=" + 2 * elapsedMs);
        }

        assertEquals(4.0 * ReadBudget.LARGE_BYTES_PER_SECOND / RELAY_COUNT / resultBytes, largeReadCount, 5);
        assertTrue(reader.replies.contains("OVERLOADED"));
    }

    @Test
    void redirectsSeveralReadersOfLargeResults() {
        List<Client> readers = Stream.generate(Client::new)
                .limit(FanInDetector.MIN_READER_COUNT)
                .toList();
        readers.forEach(reader -> reader.reportLargeReplies(1_000));
        readers.forEach(reader -> assertEquals(List.of(), reader.notices));
        host.advanceMs(1_100);
        readers.get(0).reportLargeReplies(100 << 20);
        assertEquals(List.of(), readers.get(0).notices);

        readers.forEach(reader -> reader.reportLargeReplies(1_000));
        readers.forEach(reader -> reader.reportLargeReplies(1_000));
        readers.forEach(reader -> assertEquals(List.of(Kind.REDIRECT), reader.notices));
    }

    private void learnTerm() {
        new Client().sendCall(WRITE, 1);
        sendResult(takeOnlyAttempt(), 1);
    }

    private int answerAttempts(int resultBytes) {
        List<Attempt> attempts = takeAttempts();
        attempts.forEach(attempt -> replyTo(attempt, resultBytes));
        return attempts.size();
    }

    private Attempt takeOnlyAttempt() {
        List<Attempt> attempts = takeAttempts();
        assertEquals(1, attempts.size());
        return attempts.get(0);
    }

    private List<Attempt> takeAttempts() {
        host.advanceMs(1);
        List<Attempt> attempts = new ArrayList<>();
        for (SentFrame sent : host.sentFrames) {
            for (CallFrame calls = new CallFrame(sent.frame().payload()); calls.hasNextCall(); ) {
                calls.readNextCall();
                attempts.add(new Attempt(
                        sent.frame().argument(),
                        calls.getSequence(),
                        calls.getCallId(),
                        calls.getFunctionId(),
                        calls.getSeenPosition()));
            }
        }
        host.sentFrames.clear();
        return attempts;
    }

    private void sendResult(Attempt attempt, int resultBytes) {
        replyTo(attempt, resultBytes);
        host.advanceMs(1);
    }

    private void replyTo(Attempt attempt, int resultBytes) {
        ByteWriter writer = new ByteWriter();
        StreamStatus status = new StreamStatus(false, false, attempt.sequence(), 1024, 1024, 0, 0, 0, 0, limits);
        ReplyFrame.writeHeader(writer, 0, status, leaderPosition);
        ReplyFrame.writeReply(writer, attempt.callId(), new byte[1 + resultBytes], 1 + resultBytes);
        router.receivePeerFrame(
                0, new RelayFrame(Kind.REPLIES, 0, attempt.sessionId(), 1, writer.toByteArray()).encodeFrame());
    }

    private final class Client implements StreamConnection {
        final List<String> replies = new ArrayList<>();
        final List<Kind> notices = new ArrayList<>();
        final HistoryPosition seenPosition;
        boolean isAdministrator;
        long requestIdLow;

        Client() {
            this(HistoryPosition.NONE);
        }

        Client(HistoryPosition seenPosition) {
            this.seenPosition = seenPosition;
        }

        Client sendCall(TransactionFunction<?, ?> function, int argument) {
            byte[] frame = new RelayFrame(Kind.CLIENT_CALLS, 0, 0, 0, encodeCall(function, argument)).encodeFrame();
            router.receiveClientFrame(this, frame, error -> {
                throw error;
            });
            return this;
        }

        void reportLargeReplies(int byteCount) {
            byte[] frame = encodeCall(READ, 1);
            CallFrame.setLargeReplyBytes(frame, byteCount);
            router.recordDirectCalls(this, frame);
        }

        private byte[] encodeCall(TransactionFunction<?, ?> function, int argument) {
            ByteWriter arguments = new ByteWriter();
            arguments.writeInt(argument);
            ByteWriter frame = new ByteWriter();
            CallFrame.writeHeader(frame, 0, Priority.NORMAL, 2_000);
            CallFrame.writeCall(frame, 7, function.getId(), 0, 0, requestIdLow, arguments.toByteArray());
            PositionRuns positions = new PositionRuns();
            positions.addCall(seenPosition);
            positions.finishFrame(frame);
            return frame.toByteArray();
        }

        @Override
        public void sendFrame(byte[] frame) {
            if (Frames.getType(frame) == FrameType.RELAY) {
                notices.add(RelayFrame.decodeFrame(frame).kind());
                return;
            }
            for (ReplyFrame reader = new ReplyFrame(frame); reader.hasNextReply(); ) {
                reader.readNextReply();
                replies.add(
                        reader.getError() == null
                                ? reader.getBody().getRemainingBytes() + " bytes"
                                : reader.getError().code().name());
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean isAdministrator() {
            return isAdministrator;
        }
    }
}
