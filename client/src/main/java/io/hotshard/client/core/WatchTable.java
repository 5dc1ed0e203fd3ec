package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.codec.Decoder;
import io.hotshard.protocol.Clock;
import io.hotshard.transport.read.ReadKey;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A client's watches. It polls each watched read once for all its watchers, so no node holds a subscription. The polls of a
 * read never overlap, so its results never go back. It does no I/O, and belongs to the thread of the {@link ClientCore}.
 */
public final class WatchTable {
    public static final Duration MIN_INTERVAL = Duration.ofMillis(100);
    public static final Duration MAX_INTERVAL = Duration.ofHours(1);

    private static final long MIN_INTERVAL_NS = MIN_INTERVAL.toNanos();
    private static final Backoff FAILURE_BACKOFF = new Backoff(MIN_INTERVAL_NS, MILLISECONDS.toNanos(1_000));

    record Key(ReadKey read, Decoder<?> decoder, long intervalNs) {}

    private final Consumer<PendingCall<?>> callSubmitter;
    private final Clock clock;
    private final RandomGenerator random;
    private final Map<Key, WatchedRead<?>> readsByKey = new LinkedHashMap<>();
    /** The reads without a running poll. */
    private final NavigableSet<WatchedRead<?>> idleReads = new TreeSet<>(
            Comparator.<WatchedRead<?>>comparingLong(read -> read.nextPollNs).thenComparingLong(read -> read.sequence));

    /** Any thread adds to it. */
    private final Queue<WatchedRead<?>> readsWithClosedWatchers = new ConcurrentLinkedQueue<>();

    private long createdReadCount;

    public WatchTable(Consumer<PendingCall<?>> callSubmitter, Clock clock, RandomGenerator random) {
        this.callSubmitter = callSubmitter;
        this.clock = clock;
        this.random = random;
    }

    /** Throws InvalidArgumentException unless the function can be watched at interval. Any thread. */
    public static void validateWatch(String functionName, boolean isReadOnly, Duration interval) {
        if (!isReadOnly) {
            throw new InvalidArgumentException("function " + functionName + " writes, so it cannot be watched");
        }
        if (interval.compareTo(MIN_INTERVAL) < 0 || interval.compareTo(MAX_INTERVAL) > 0) {
            throw new InvalidArgumentException("the interval of a watch must be from " + MIN_INTERVAL.toMillis()
                    + " to " + MAX_INTERVAL.toMillis() + " ms, not " + MILLISECONDS.convert(interval) + " ms");
        }
    }

    /** Adds watcher to the next poll of call. Watchers with equal decoders and intervals share each decoded result. */
    public <T> void addWatcher(EncodedCall call, Decoder<T> decoder, long intervalNs, Watcher<T> watcher) {
        Key key = new Key(call.createReadKey(SeenPositions.NONE), decoder, intervalNs);
        @SuppressWarnings("unchecked") // The key's decoder determines T.
        WatchedRead<T> read = (WatchedRead<T>) readsByKey.get(key);
        if (read == null) {
            read = new WatchedRead<>(key, call, decoder, createdReadCount++, readsWithClosedWatchers::add);
            readsByKey.put(key, read);
            schedulePoll(read, clock.getMonotonicNs());
        } else if (!read.isPolling && !read.hasNewWatchers() && read.failureCount == 0) {
            idleReads.remove(read);
            schedulePoll(read, Math.min(read.nextPollNs, read.pollStartNs + MIN_INTERVAL_NS));
        }
        read.addWatcher(watcher);
    }

    /** Submits the polls that are due, and releases the reads whose watchers have all closed. */
    public void startDuePolls() {
        removeUnwatchedReads();
        for (long nowNs = clock.getMonotonicNs(); getNextPollNs() <= nowNs; ) {
            WatchedRead<?> read = idleReads.first();
            idleReads.remove(read);
            if (read.beginPoll(nowNs)) {
                callSubmitter.accept(FunctionCall.createPoll(read.call, new PollCallback(read)));
            } else {
                readsByKey.remove(read.key);
            }
        }
    }

    /** Returns when to call {@link #startDuePolls}, or Long.MAX_VALUE. The end of a poll can change it. */
    public long getNextPollNs() {
        return idleReads.isEmpty() ? Long.MAX_VALUE : idleReads.first().nextPollNs;
    }

    /** Ends all watches with error. No watcher may be added afterwards. */
    public void closeWatches(CallException error) {
        List<WatchedRead<?>> reads = List.copyOf(readsByKey.values());
        readsByKey.clear();
        idleReads.clear();
        reads.forEach(read -> read.closeWatchers(error));
    }

    /** The result of a removed read's running poll has no listener. */
    private void removeUnwatchedReads() {
        for (WatchedRead<?> read; (read = readsWithClosedWatchers.poll()) != null; ) {
            if (!read.hasOpenWatcher() && readsByKey.remove(read.key, read)) {
                idleReads.remove(read);
            }
        }
    }

    private void schedulePoll(WatchedRead<?> read, long timeNs) {
        read.nextPollNs = timeNs;
        idleReads.add(read);
    }

    private final class PollCallback implements CallCallback<byte[]> {
        private final WatchedRead<?> read;

        PollCallback(WatchedRead<?> read) {
            this.read = read;
        }

        @Override
        public void handleResult(byte[] result) {
            finishPoll(() -> read.deliverResult(result));
        }

        @Override
        public void handleError(CallException error) {
            finishPoll(() -> read.deliverError(error));
        }

        private void finishPoll(Runnable delivery) {
            try {
                delivery.run();
            } finally {
                read.isPolling = false;
                if (readsByKey.get(read.key) == read) {
                    schedulePoll(read, computeNextPollNs());
                }
            }
        }

        private long computeNextPollNs() {
            if (read.failureCount > 0) {
                return clock.getMonotonicNs() + FAILURE_BACKOFF.drawDelayNs(read.failureCount, random);
            }
            return read.pollStartNs + (read.hasNewWatchers() ? MIN_INTERVAL_NS : read.key.intervalNs());
        }
    }
}
