package io.hotshard.client.core;

import static io.hotshard.client.EchoApplication.READ;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Result;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.EchoApplication;
import io.hotshard.client.EchoApplication.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WatchTableTest {
    private static final EncodedCall CALL = EncodedCall.encodeCall(READ, new Message(7, ""));

    private final FakeCluster cluster = FakeCluster.startConnected(ClientOptions.DEFAULT);
    private final WatchTable watches = new WatchTable(
            call -> cluster.client.submitCall(call, MILLISECONDS.toNanos(FakeCluster.TIMEOUT_MS)),
            cluster,
            new SplittableRandom(1));

    private final class Recorder implements WatchListener<Result<Message>> {
        final List<String> events = new ArrayList<>();
        final Watcher<Result<Message>> watch = new Watcher<>(this);

        Recorder(long intervalMs) {
            watches.addWatcher(CALL, READ.getResultCodec(), MILLISECONDS.toNanos(intervalMs), watch);
        }

        @Override
        public void handleResult(Result<Message> result) {
            events.add(result.getValue().text());
        }

        @Override
        public void handleError(CallException error) {
            events.add(error.getErrorCode().name());
        }
    }

    @BeforeEach
    void setFirstState() {
        setState("first");
    }

    @Test
    void pollsOnceForAllWatchersAndDeliversOnlyChanges() {
        List<Recorder> recorders =
                Stream.generate(() -> new Recorder(100)).limit(10_000).toList();
        advanceMs(450);
        setState("later");
        advanceMs(500);

        assertEquals(10, cluster.attempts.size());
        recorders.forEach(recorder -> assertEquals(List.of("first", "later"), recorder.events));
        assertEquals(50, (cluster.nowNs - recorders.get(0).watch.getLastPollStartNs()) / 1e6, 2);
    }

    @Test
    void releasesReadOnceItsLastWatcherHasClosed() {
        Recorder first = new Recorder(600_000);
        Recorder second = new Recorder(600_000);
        advanceMs(200);
        first.watch.close();
        watches.startDuePolls();
        assertNotEquals(Long.MAX_VALUE, watches.getNextPollNs());

        second.watch.close();
        watches.startDuePolls();
        assertEquals(Long.MAX_VALUE, watches.getNextPollNs());
    }

    /** Each close causes a search, so searches that visited the same closed watchers would take quadratic time. */
    @Test
    void discardsClosedWatchersThatItsSearchVisits() {
        WatchedRead<Result<Message>> read = new WatchedRead<>(null, CALL, READ.getResultCodec(), 0, closedRead -> {});
        Recorder first = new Recorder(100);
        Recorder second = new Recorder(100);
        read.addWatcher(first.watch);
        read.addWatcher(second.watch);
        second.watch.close();
        assertTrue(read.hasOpenWatcher());

        first.watch.close();
        assertFalse(read.hasOpenWatcher());
        assertFalse(read.hasNewWatchers());
    }

    @Test
    void detectsChangeOfLargeResultWithoutKeepingIt() {
        Recorder recorder = new Recorder(100);
        WatchedRead<Result<Message>> read = new WatchedRead<>(null, CALL, READ.getResultCodec(), 0, closedRead -> {});
        read.addWatcher(recorder.watch);
        String text = "x".repeat(100_000);
        for (String suffix : List.of("a", "a", "b")) {
            ByteWriter writer = new ByteWriter();
            READ.getResultCodec().encode(Result.ok(new Message(7, text + suffix)), writer);
            byte[] result = writer.toByteArray();
            read.beginPoll(0);
            read.deliverResult(result);
            // A read that kept the array would take the next result for a change.
            Arrays.fill(result, (byte) 0);
        }

        assertEquals(
                List.of("a", "b"),
                recorder.events.stream()
                        .map(event -> event.substring(text.length()))
                        .toList());
    }

    @Test
    void givesNewWatcherNeitherLastResultNorThatOfRunningPoll() {
        Recorder first = new Recorder(100);
        advanceMs(50);
        cluster.leaderScript = attempt -> null;
        advanceMs(100);
        setState("third");
        Recorder second = new Recorder(100);
        assertEquals(Long.MIN_VALUE, second.watch.getLastPollStartNs());
        cluster.attempts.get(1).sendReply(encodeState("later"));
        advanceMs(100);

        assertEquals(List.of("first", "later", "third"), first.events);
        assertEquals(List.of("third"), second.events);
    }

    @Test
    void publishesPollTimeOnlyAfterListenerHasResult() {
        List<Watcher<Result<Message>>> watchers = new ArrayList<>();
        List<List<Long>> timesInListener = new ArrayList<>();
        WatchListener<Result<Message>> observer = result -> timesInListener.add(
                watchers.stream().map(Watcher::getLastPollStartNs).toList());
        // The first reports what another thread would see, and the last gets each result after the second.
        watchers.addAll(
                List.of(new Watcher<>(observer, () -> false), new Watcher<>(observer), new Watcher<>(result -> {})));
        watchers.forEach(
                watcher -> watches.addWatcher(CALL, READ.getResultCodec(), MILLISECONDS.toNanos(100), watcher));
        advanceMs(50);
        long firstNs = watchers.get(0).getLastPollStartNs();
        assertEquals(Long.MIN_VALUE, timesInListener.get(0).get(0));
        timesInListener.clear();

        setState("later");
        while (timesInListener.isEmpty()) {
            advanceMs(1);
        }

        long secondNs = watchers.get(0).getLastPollStartNs();
        assertTrue(secondNs > firstNs);
        assertEquals(List.of(List.of(firstNs, firstNs, firstNs), List.of(firstNs, secondNs, firstNs)), timesInListener);
    }

    @Test
    void keepsPollTimeOfClosedWatch() {
        Recorder closed = new Recorder(100);
        Recorder open = new Recorder(100);
        advanceMs(50);
        long startNs = closed.watch.getLastPollStartNs();
        closed.watch.close();
        setState("later");
        advanceMs(300);

        assertEquals(List.of("first", "later"), open.events);
        assertEquals(startNs, closed.watch.getLastPollStartNs());
    }

    @Test
    void startsNoPollWhileAnotherRuns() {
        List<PendingCall<?>> polls = new ArrayList<>();
        WatchTable table = new WatchTable(polls::add, cluster, new SplittableRandom(1));
        for (int index = 0; index < 10; index++) {
            table.addWatcher(CALL, READ.getResultCodec(), MILLISECONDS.toNanos(100), new Watcher<>(result -> {}));
            table.startDuePolls();
            cluster.advanceMs(200);
        }

        assertEquals(1, polls.size());
    }

    @Test
    void pollsEarlyForNewWatchersAtMostAtMinimumInterval() {
        Recorder first = new Recorder(60_000);
        advanceMs(1_000);
        List<Recorder> recorders = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            recorders.add(new Recorder(60_000));
            advanceMs(1);
        }
        advanceMs(101);

        assertEquals(12, cluster.attempts.size());
        assertEquals(List.of("first"), first.events);
        recorders.forEach(recorder -> assertEquals(List.of("first"), recorder.events));
    }

    @Test
    void reportsErrorOnceAndThenRepeatsUnchangedResult() {
        Recorder recorder = new Recorder(100);
        advanceMs(50);
        cluster.leaderScript = attempt -> FakeCluster.encodeError(ErrorCode.FUNCTION_FAILED, Outcome.NOT_APPLIED);
        advanceMs(5_000);
        assertTrue(cluster.attempts.size() < 20, "attemptCount=" + cluster.attempts.size());
        setState("first");
        advanceMs(1_100);

        assertEquals(List.of("first", "FUNCTION_FAILED", "first"), recorder.events);
    }

    @Test
    void stopsPollingAfterLastWatcherCloses() {
        Recorder first = new Recorder(100);
        Recorder second = new Recorder(100);
        advanceMs(50);
        first.watch.close();
        setState("later");
        advanceMs(100);
        second.watch.close();
        advanceMs(1_000);

        assertEquals(List.of("first"), first.events);
        assertEquals(List.of("first", "later"), second.events);
        assertEquals(2, cluster.attempts.size());
        assertEquals(Long.MAX_VALUE, watches.getNextPollNs());
    }

    @Test
    void servesOtherWatchersWhenListenerThrows() {
        watches.addWatcher(CALL, READ.getResultCodec(), MILLISECONDS.toNanos(100), new Watcher<>(result -> {
            throw new IllegalStateException("expected by the test");
        }));
        Recorder recorder = new Recorder(100);
        advanceMs(50);

        assertEquals(List.of("first"), recorder.events);
    }

    @Test
    void deliversErrorThatTheConstructorOfAResultThrows() {
        Recorder recorder = new Recorder(100);
        watches.addWatcher(
                CALL,
                reader -> {
                    throw new AssertionError("expected by the test");
                },
                MILLISECONDS.toNanos(100),
                new Watcher<>(recorder));
        advanceMs(50);

        assertEquals(
                List.of("FUNCTION_FAILED", "first"),
                recorder.events.stream().sorted().toList());
    }

    private void setState(String text) {
        cluster.leaderScript = attempt -> encodeState(text);
    }

    private static byte[] encodeState(String text) {
        return EchoApplication.encodeReply(new Message(7, text));
    }

    private void advanceMs(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            watches.startDuePolls();
            cluster.advanceMs(1);
        }
    }
}
