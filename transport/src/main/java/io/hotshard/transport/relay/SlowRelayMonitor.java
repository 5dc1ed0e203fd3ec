package io.hotshard.transport.relay;

import io.hotshard.protocol.Frames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the relay of a shard whose turnaround, from the leader's replies to its next calls, is far above the others'. Comparing
 * them excludes the leader's own delays, and an overload of all relays, which dismissing one would worsen. Thread-safe.
 */
final class SlowRelayMonitor {
    private static final long WINDOW_NS = 3_000_000_000L;
    static final long DISMISSAL_INTERVAL_NS = 30_000_000_000L;

    /** A longer turnaround is a pause, which {@link RelayPauseMonitor} judges. */
    private static final long MAX_SAMPLE_NS = 100_000_000;

    private static final int MIN_SAMPLE_COUNT = 16;
    private static final int MIN_RELAY_COUNT = 4;

    // The mean of a slow relay exceeds the median relay's by both.
    private static final int MIN_SLOWDOWN = 3;
    private static final long MIN_EXCESS_NS = 20_000_000;

    private static final class Relay {
        final int nodeId;

        /** The time of the first replies since the relay's last calls, or Long.MAX_VALUE. */
        long replyTimeNs = Long.MAX_VALUE;

        long totalNs;
        double squareSum;
        int sampleCount;

        Relay(int nodeId) {
            this.nodeId = nodeId;
        }

        /** Weighs each turnaround by its duration, as the calls that arrive meanwhile do. */
        long getMeanNs() {
            return (long) (squareSum / Math.max(1, totalNs));
        }
    }

    private final Map<Integer, Relay> relaysByNodeId = new HashMap<>();
    private long windowStartNs = Long.MIN_VALUE;

    synchronized void recordReplies(int relayNodeId, long nowNs) {
        if (nowNs >= windowStartNs) {
            Relay relay = relaysByNodeId.computeIfAbsent(relayNodeId, Relay::new);
            relay.replyTimeNs = Math.min(relay.replyTimeNs, nowNs);
        }
    }

    /** Returns the relay to dismiss, or NO_NODE. One without high fan-in may have waited for calls, and gives no sample. */
    synchronized int recordCalls(int relayNodeId, boolean hasHighFanIn, long nowNs) {
        Relay relay = relaysByNodeId.computeIfAbsent(relayNodeId, Relay::new);
        if (hasHighFanIn && relay.replyTimeNs <= nowNs) {
            long sampleNs = Math.min(nowNs - relay.replyTimeNs, MAX_SAMPLE_NS);
            relay.totalNs += sampleNs;
            relay.squareSum += (double) sampleNs * sampleNs;
            relay.sampleCount++;
        }
        relay.replyTimeNs = Long.MAX_VALUE;
        if (nowNs < windowStartNs + WINDOW_NS) {
            return Frames.NO_NODE;
        }
        int slowNodeId = findSlowRelay();
        relaysByNodeId.clear();
        windowStartNs = slowNodeId == Frames.NO_NODE ? nowNs : nowNs + DISMISSAL_INTERVAL_NS;
        return slowNodeId;
    }

    private int findSlowRelay() {
        List<Relay> relays = relaysByNodeId.values().stream()
                .filter(relay -> relay.sampleCount >= MIN_SAMPLE_COUNT)
                .sorted(Comparator.comparingLong(Relay::getMeanNs))
                .toList();
        if (relays.size() < MIN_RELAY_COUNT) {
            return Frames.NO_NODE;
        }
        long medianNs = relays.get(relays.size() / 2).getMeanNs();
        Relay slowest = relays.get(relays.size() - 1);
        return slowest.getMeanNs() >= Math.max(MIN_SLOWDOWN * medianNs, medianNs + MIN_EXCESS_NS)
                ? slowest.nodeId
                : Frames.NO_NODE;
    }
}
