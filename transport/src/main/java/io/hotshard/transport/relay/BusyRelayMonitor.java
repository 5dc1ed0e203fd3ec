package io.hotshard.transport.relay;

import io.hotshard.protocol.Frames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the relays of a shard whose machines have far less idle time than the others', as with much steal. Such a relay stalls
 * long before its mean turnaround shows it to {@link SlowRelayMonitor}. See journal/design/busy-machines.md. Thread-safe.
 */
final class BusyRelayMonitor {
    static final long EXCLUSION_NS = 60_000_000_000L;

    private static final long WINDOW_NS = 250_000_000;

    /** The time in which the other relays' utilizations include the load of a dismissed one. */
    private static final long SETTLING_NS = 1_500_000_000;

    private static final int MIN_UTILIZATION_PERCENT = 65;
    private static final int MIN_EXCESS_PERCENT = 20;

    /** At most one of so many relays is excluded at a time. */
    private static final int RELAYS_PER_EXCLUSION = 4;

    private final Map<Integer, Integer> utilizationPercentsByNodeId = new HashMap<>();
    private final Map<Integer, Long> exclusionEndNsByNodeId = new HashMap<>();
    private long windowStartNs = Long.MIN_VALUE;

    /** Returns the relay to dismiss, or NO_NODE. */
    synchronized int recordUtilization(int relayNodeId, int utilizationPercent, long nowNs) {
        if (nowNs >= windowStartNs) {
            utilizationPercentsByNodeId.put(relayNodeId, utilizationPercent);
        }
        if (nowNs < windowStartNs + WINDOW_NS) {
            return Frames.NO_NODE;
        }
        exclusionEndNsByNodeId.values().removeIf(endNs -> nowNs >= endNs);
        utilizationPercentsByNodeId.keySet().removeAll(exclusionEndNsByNodeId.keySet());
        int busyNodeId = findBusyRelay();
        utilizationPercentsByNodeId.clear();
        windowStartNs = nowNs;
        if (busyNodeId != Frames.NO_NODE) {
            exclusionEndNsByNodeId.put(busyNodeId, nowNs + EXCLUSION_NS);
            windowStartNs += SETTLING_NS;
        }
        return busyNodeId;
    }

    private int findBusyRelay() {
        List<Map.Entry<Integer, Integer>> relays = utilizationPercentsByNodeId.entrySet().stream()
                .sorted(Comparator.comparing(Map.Entry::getValue))
                .toList();
        int excludedCount = exclusionEndNsByNodeId.size();
        if (relays.size() + excludedCount < RELAYS_PER_EXCLUSION * (excludedCount + 1)) {
            return Frames.NO_NODE;
        }
        int medianPercent = relays.get(relays.size() / 2).getValue();
        return relays.get(relays.size() - 1).getValue() >= Math.max(MIN_UTILIZATION_PERCENT, medianPercent + MIN_EXCESS_PERCENT)
                ? relays.get(relays.size() - 1).getKey()
                : Frames.NO_NODE;
    }
}
