package io.hotshard.replication;

import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.Fragment;
import java.util.ArrayDeque;

/**
 * Sends a leader's frames to one follower in order, and large ones as fragments, each of which resets the follower's
 * election timer and is acknowledged on arrival. A window keeps the connection's queue short, so that the heartbeats of
 * other shards pass too. See journal/bugs/network/slow-link-causes-elections.md.
 */
final class FrameSender {
    /** The first windows of several shards must pass a slow link within the election timeout. */
    private static final int INITIAL_WINDOW_BYTES = 64 * 1024;

    /** A delay does not shrink the window below this, since it can also come from a busy follower. */
    private static final int MIN_WINDOW_BYTES = 128 * 1024;

    private static final int PROBE_BYTES = 8 * 1024;
    private static final int MAX_FRAGMENT_BYTES = 512 * 1024;

    /** The window grows while fragments are queued for less than this fraction of the election timeout. */
    private static final int QUEUE_DELAYS_PER_ELECTION_TIMEOUT = 4;

    private static final int FAST_GROWTH_FACTOR = 8;

    /** For this long after an excessive delay, the window grows by only a fraction in each round trip. */
    private static final int ELECTION_TIMEOUTS_PER_CONGESTION = 25;

    private static final int CONGESTED_GROWTH_DIVISOR = 8;
    private static final int ELECTION_TIMEOUTS_PER_BASE_UPDATE = 5;

    private record SentFragment(long sequence, int byteCount, long sendTimeNs) {}

    private final ReplicaContext context;
    private final int nodeId;
    private final ArrayDeque<byte[][]> queuedFrames = new ArrayDeque<>();
    private final ArrayDeque<SentFragment> unacknowledgedFragments = new ArrayDeque<>();

    /** How much of the first queued frame has been sent. */
    private int frameOffset;

    private long frameId;
    private long unacknowledgedBytes;
    private long windowBytes = INITIAL_WINDOW_BYTES;
    private long baseRoundTripNs = Long.MAX_VALUE;
    /** The minimum of the consecutive round trips with an excessive delay at the minimum window, or Long.MAX_VALUE. */
    private long minExcessiveRoundTripNs = Long.MAX_VALUE;

    private long baseUpdateTimeNs;
    private long congestionEndNs = Long.MIN_VALUE;
    private long probeDeadlineNs;
    private long lastAcknowledgementNs;

    FrameSender(ReplicaContext context, int nodeId) {
        this.context = context;
        this.nodeId = nodeId;
        lastAcknowledgementNs = context.getNowNs();
    }

    void sendFrame(byte[][] parts) {
        queuedFrames.add(parts);
        sendQueuedFrames();
    }

    void sendMessage(Message message) {
        sendFrame(context.encodeFrame(message));
    }

    /** sequence is that of the last fragment that the follower has received. Earlier ones have arrived or are lost. */
    void handleAcknowledgement(long sequence) {
        long acknowledgedBytes = 0;
        SentFragment lastFragment = null;
        while (!unacknowledgedFragments.isEmpty()
                && unacknowledgedFragments.element().sequence() <= sequence) {
            lastFragment = unacknowledgedFragments.remove();
            acknowledgedBytes += lastFragment.byteCount();
        }
        if (lastFragment == null) {
            return;
        }
        unacknowledgedBytes -= acknowledgedBytes;
        adjustWindow(acknowledgedBytes, lastFragment);
        lastAcknowledgementNs = context.getNowNs();
        probeDeadlineNs = context.getNowNs() + context.heartbeatIntervalNs;
        sendQueuedFrames();
    }

    /** Heartbeats show the round trip of an idle link. The first fragments can already wait behind other shards' frames. */
    void recordRoundTrip(long roundTripNs) {
        baseRoundTripNs = Math.min(baseRoundTripNs, roundTripNs);
    }

    private void adjustWindow(long acknowledgedBytes, SentFragment lastFragment) {
        long roundTripNs = context.getNowNs() - lastFragment.sendTimeNs();
        recordRoundTrip(roundTripNs);
        long delayNs = roundTripNs - baseRoundTripNs;
        long maxDelayNs = context.electionTimeoutNs / QUEUE_DELAYS_PER_ELECTION_TIMEOUT;
        if (delayNs <= maxDelayNs) {
            minExcessiveRoundTripNs = Long.MAX_VALUE;
            long growthBytes = computeGrowthBytes(acknowledgedBytes, delayNs, maxDelayNs);
            windowBytes = Math.min(windowBytes + growthBytes, AppendWindow.MAX_BYTES);
            return;
        }
        congestionEndNs = context.getNowNs() + ELECTION_TIMEOUTS_PER_CONGESTION * context.electionTimeoutNs;
        if (windowBytes > MIN_WINDOW_BYTES) {
            windowBytes = Math.max(windowBytes - acknowledgedBytes / 2, MIN_WINDOW_BYTES);
        } else {
            recordExcessiveRoundTrip(roundTripNs);
        }
    }

    private long computeGrowthBytes(long acknowledgedBytes, long delayNs, long maxDelayNs) {
        if (context.getNowNs() < congestionEndNs) {
            return acknowledgedBytes / CONGESTED_GROWTH_DIVISOR;
        }
        // The interval between acknowledgements shows whether the link could drain a far larger window in time, unless
        // they have waited in a queue and so arrive together.
        double drainNs = (double) (context.getNowNs() - lastAcknowledgementNs) * windowBytes / acknowledgedBytes;
        boolean isFastLink = FAST_GROWTH_FACTOR * drainNs <= maxDelayNs && delayNs <= maxDelayNs / 4;
        return isFastLink ? FAST_GROWTH_FACTOR * acknowledgedBytes : acknowledgedBytes;
    }

    /**
     * Handles a delay that the minimum window does not remove. One that lasts comes from a longer route or a busy
     * follower, and a shorter one can come from other shards, whose windows are shrinking too.
     */
    private void recordExcessiveRoundTrip(long roundTripNs) {
        if (minExcessiveRoundTripNs == Long.MAX_VALUE) {
            baseUpdateTimeNs = context.getNowNs() + ELECTION_TIMEOUTS_PER_BASE_UPDATE * context.electionTimeoutNs;
        }
        minExcessiveRoundTripNs = Math.min(minExcessiveRoundTripNs, roundTripNs);
        if (context.getNowNs() >= baseUpdateTimeNs) {
            baseRoundTripNs = minExcessiveRoundTripNs;
            minExcessiveRoundTripNs = Long.MAX_VALUE;
        }
    }

    /** Sends a small fragment beyond the window in place of a heartbeat. Returns the time by which to call it again. */
    long poll() {
        if (!queuedFrames.isEmpty() && context.getNowNs() >= probeDeadlineNs) {
            sendFragment(PROBE_BYTES);
            sendQueuedFrames();
        }
        return queuedFrames.isEmpty() ? Long.MAX_VALUE : probeDeadlineNs;
    }

    boolean hasQueuedFrames() {
        return !queuedFrames.isEmpty();
    }

    /** The follower treats the queued frames as lost. */
    void dropQueuedFrames() {
        queuedFrames.clear();
        frameOffset = 0;
    }

    private void sendQueuedFrames() {
        int fragmentBytes = (int) Math.min(windowBytes / 4, MAX_FRAGMENT_BYTES);
        int maxWholeFrameBytes = Math.max(fragmentBytes, MIN_WINDOW_BYTES / 4);
        while (!queuedFrames.isEmpty()) {
            if (frameOffset == 0 && Frames.countBytes(queuedFrames.element()) <= maxWholeFrameBytes) {
                context.sendFrame(nodeId, queuedFrames.remove());
            } else if (unacknowledgedBytes + fragmentBytes <= windowBytes) {
                sendFragment(fragmentBytes);
            } else {
                return;
            }
        }
    }

    private void sendFragment(int maxBytes) {
        byte[][] parts = queuedFrames.element();
        int frameBytes = Frames.countBytes(parts);
        byte[] bytes = copyRange(parts, frameOffset, Math.min(maxBytes, frameBytes - frameOffset));
        long sequence = context.allocateSequence();
        if (frameOffset == 0) {
            frameId = sequence;
        }
        context.sendMessage(
                nodeId, new Fragment(context.createHeader(), sequence, frameId, frameBytes, frameOffset, bytes));
        unacknowledgedFragments.add(new SentFragment(sequence, bytes.length, context.getNowNs()));
        unacknowledgedBytes += bytes.length;
        probeDeadlineNs = context.getNowNs() + context.heartbeatIntervalNs;
        frameOffset += bytes.length;
        if (frameOffset == frameBytes) {
            queuedFrames.remove();
            frameOffset = 0;
        }
    }

    private static byte[] copyRange(byte[][] parts, int offset, int length) {
        byte[] bytes = new byte[length];
        int partOffset = -offset;
        for (byte[] part : parts) {
            int start = Math.max(partOffset, 0);
            int end = Math.min(partOffset + part.length, length);
            if (start < end) {
                System.arraycopy(part, start - partOffset, bytes, start, end - start);
            }
            partOffset += part.length;
        }
        return bytes;
    }
}
