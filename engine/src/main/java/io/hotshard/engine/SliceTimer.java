package io.hotshard.engine;

/**
 * Decides how long the executor runs before it yields its thread to the sockets and to other replicas. No frame is read
 * or sent during a slice, so each step of a commit or a loan waits for one. See journal/measurements/latency.md.
 */
final class SliceTimer {
    /** Shorter than the fsync of a fast disk, and many times as long as a pass over idle sockets. */
    static final long MIN_SLICE_NS = 200_000;
    /** Bounds the delay of heartbeats. */
    static final long MAX_SLICE_NS = 2_000_000;
    /** A backlog gets this many times as long as the thread's other work took, however many sockets there are. */
    private static final int BACKLOG_WEIGHT = 4;

    private long lastEndNs;
    private boolean hadBacklog;
    private boolean skipped;

    /**
     * Returns the time at which the slice ends. Frames leave only when the poll has returned, so the slice is empty if
     * hasReleasedFrames, unless the previous one was too.
     */
    long startSlice(boolean hasReleasedFrames, long nowNs) {
        skipped = hasReleasedFrames && !skipped;
        if (skipped) {
            return nowNs;
        }
        long otherWorkNs = hadBacklog ? nowNs - lastEndNs : 0;
        return nowNs + Math.clamp(BACKLOG_WEIGHT * otherWorkNs, MIN_SLICE_NS, MAX_SLICE_NS);
    }

    void endSlice(boolean hasBacklog, long nowNs) {
        hadBacklog = hasBacklog;
        lastEndNs = nowNs;
    }
}
