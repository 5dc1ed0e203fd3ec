package io.hotshard.transport.relay;

/**
 * The KiB per second that this node receives while it has high fan-in, or a large fraction of it. Relays add packets in total, so
 * a node relays only for one with a much higher load. When all nodes are equally busy, none relays. Thread-safe.
 */
final class FanInLoad {
    private static final long WINDOW_NS = 200_000_000;
    private static final int MIN_LOAD_RATIO = 2;
    /** The load falls slowly, so that a stalled node keeps its relays. */
    private static final double DECAY_PER_WINDOW = 0.9;

    private volatile long busyEndNs = Long.MIN_VALUE;
    private long highFanInEndNs = Long.MIN_VALUE;
    private long windowStartNs;
    private long windowBytes;
    /** 0 until the first window of a busy period has ended. */
    private int load;

    /**
     * Counts a frame that detector has just recorded, if any of this node's detectors is busy. Two nodes with equal
     * traffic thus have equal loads, even if only one has enough senders of link frames.
     */
    void recordFrame(int byteCount, FanInDetector detector, long nowNs) {
        if (nowNs < busyEndNs || nowNs < detector.getBusyEndNs()) {
            recordBusyFrame(byteCount, detector, nowNs);
        }
    }

    synchronized boolean hasHighFanIn(long nowNs) {
        return nowNs < highFanInEndNs;
    }

    private synchronized void recordBusyFrame(int byteCount, FanInDetector detector, long nowNs) {
        if (nowNs >= busyEndNs) {
            load = 0;
            startWindow(nowNs);
        } else if (nowNs - windowStartNs >= WINDOW_NS) {
            double windowLoad = windowBytes / 1024.0 * 1e9 / (nowNs - windowStartNs);
            load = Math.max(1, (int) Math.max(windowLoad, DECAY_PER_WINDOW * load));
            startWindow(nowNs);
        }
        windowBytes += byteCount;
        busyEndNs = Math.max(busyEndNs, detector.getBusyEndNs());
        highFanInEndNs = Math.max(highFanInEndNs, detector.getHighFanInEndNs());
    }

    /** Returns the load to report to relays: 0 without high fan-in, and the maximum if that is too new to be measured. */
    synchronized int getReportedLoad(long nowNs) {
        if (nowNs >= highFanInEndNs) {
            return 0;
        }
        // The open window gives a lower bound, which shows a sudden rise within milliseconds.
        return load == 0 ? Integer.MAX_VALUE : (int) Math.max(load, windowBytes / 1024.0 * 1e9 / WINDOW_NS);
    }

    /** Returns the least load of a node for which this one relays. */
    synchronized int getMinRelayedLoad(long nowNs) {
        return nowNs >= busyEndNs ? 0 : MIN_LOAD_RATIO * load;
    }

    private void startWindow(long nowNs) {
        windowStartNs = nowNs;
        windowBytes = 0;
    }
}
