package io.hotshard.testkit;

import io.hotshard.protocol.Clock;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.MessageFormatter;

/** A simulation's true time and its future events. Events with equal times run in the order of their scheduling. */
final class EventQueue implements Clock {
    static final long US = 1000;
    static final long MS = 1_000_000;
    static final long START_WALL_TIME_MS = 1_800_000_000_000L;

    private static final Logger LOGGER = LoggerFactory.getLogger(EventQueue.class);

    private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final RandomGenerator random;
    private final long startWallTimeMs;
    private OptionalLong frozenWallTimeMs = OptionalLong.empty();
    private long nowNs;
    private long eventCount;
    private long digest;

    EventQueue(RandomGenerator random, long startWallTimeMs) {
        this.random = random;
        this.startWallTimeMs = startWallTimeMs;
    }

    @Override
    public long getMonotonicNs() {
        return nowNs;
    }

    @Override
    public long getWallTimeMs() {
        return frozenWallTimeMs.orElse(startWallTimeMs + nowNs / MS);
    }

    void freezeWallTime(long timeMs) {
        frozenWallTimeMs = OptionalLong.of(timeMs);
    }

    long getEventCount() {
        return eventCount;
    }

    /** Returns a hash of the time of every event and the content of every frame so far. */
    long getDigest() {
        return digest;
    }

    void addToDigest(byte[] frame) {
        digest = 31 * digest + Arrays.hashCode(frame);
    }

    void schedule(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, eventCount++, action));
    }

    /** Draws a duration whose logarithm is uniform, so that every time scale between the bounds is as likely. */
    static long drawDurationNs(RandomGenerator random, double minMs, double maxMs) {
        return (long) (MS * minMs * StrictMath.pow(maxMs / minMs, random.nextDouble()));
    }

    /** Does the same from the generator that scenarios, faults and workloads share. A device has its own. */
    long drawDurationNs(double minMs, double maxMs) {
        return drawDurationNs(random, minMs, maxMs);
    }

    void runFor(long durationMs) {
        long endNs = nowNs + durationMs * MS;
        while (!events.isEmpty() && events.peek().timeNs <= endNs) {
            Event event = events.remove();
            nowNs = event.timeNs;
            digest = 31 * digest + nowNs;
            event.action.run();
        }
        nowNs = endNs;
    }

    /** Runs events until condition holds, or throws AssertionError after timeoutMs of simulated time. */
    void runUntil(BooleanSupplier condition, long timeoutMs, Supplier<String> failureMessage) {
        long deadlineNs = nowNs + timeoutMs * MS;
        for (long stepMs = 1; !condition.getAsBoolean(); stepMs = Math.min(2 * stepMs, 100)) {
            if (nowNs >= deadlineNs) {
                throw new AssertionError("after timeoutMs=" + timeoutMs + ", " + failureMessage.get());
            }
            runFor(stepMs);
        }
    }

    boolean isTracing() {
        return LOGGER.isDebugEnabled();
    }

    /** Logs an SLF4J message with the simulated time. */
    void trace(String format, Object... arguments) {
        if (isTracing()) {
            LOGGER.debug("{} ms: {}", (double) nowNs / MS, MessageFormatter.basicArrayFormat(format, arguments));
        }
    }
}
