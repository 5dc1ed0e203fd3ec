package io.hotshard.transport.relay;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the one relay of a shard that pauses repeatedly while the others do not. Comparing them excludes the leader's own
 * pauses, and an overload of all relays, which dismissing one would worsen. One thread makes all calls.
 */
final class RelayPauseMonitor {
    /** Small machines stall for up to 100 ms. */
    private static final long MIN_PAUSE_NS = 150_000_000;

    private static final long RECURRENCE_NS = 10_000_000_000L;
    private static final int MIN_PAUSE_COUNT = 3;
    /** During a pause, the other relays must have sent this many frames on average. */
    private static final int MIN_OTHER_FRAME_COUNT = 8;

    private static final int MIN_OTHER_RELAY_COUNT = 2;
    private static final long DISMISSAL_INTERVAL_NS = 30_000_000_000L;

    private static final class Relay {
        long lastFrameNs;
        long frameCountAtLastFrame;
        boolean hadHighFanIn;
        long pauseExpiryNs = Long.MIN_VALUE;
        int pauseCount;
    }

    private final Map<Integer, Relay> relaysByNodeId = new HashMap<>();
    private long frameCount;
    private long nextDismissalNs = Long.MIN_VALUE;

    /** Returns whether to dismiss the clients of relayNodeId. */
    boolean recordFrame(int relayNodeId, boolean hasHighFanIn, long nowNs) {
        Relay relay = relaysByNodeId.computeIfAbsent(relayNodeId, nodeId -> new Relay());
        boolean isDismissed =
                relay.hadHighFanIn && nowNs - relay.lastFrameNs >= MIN_PAUSE_NS && recordPause(relay, nowNs);
        relay.lastFrameNs = nowNs;
        relay.frameCountAtLastFrame = ++frameCount;
        relay.hadHighFanIn = hasHighFanIn;
        return isDismissed;
    }

    private boolean recordPause(Relay relay, long nowNs) {
        long otherRelayCount = relaysByNodeId.values().stream()
                .filter(other -> nowNs - other.lastFrameNs < MIN_PAUSE_NS)
                .count();
        if (otherRelayCount < MIN_OTHER_RELAY_COUNT
                || frameCount - relay.frameCountAtLastFrame < MIN_OTHER_FRAME_COUNT * otherRelayCount) {
            return false;
        }
        relay.pauseCount = nowNs < relay.pauseExpiryNs ? relay.pauseCount + 1 : 1;
        relay.pauseExpiryNs = nowNs + RECURRENCE_NS;
        if (relay.pauseCount < MIN_PAUSE_COUNT
                || nowNs < nextDismissalNs
                || relaysByNodeId.values().stream().anyMatch(other -> other != relay && nowNs < other.pauseExpiryNs)) {
            return false;
        }
        nextDismissalNs = nowNs + DISMISSAL_INTERVAL_NS;
        return true;
    }
}
