package io.hotshard.transport.relay;

/**
 * The KiB per second that this node receives while it has a crowd, or a good part of one. Relays add packets in total, so
 * a node relays only for one with a much higher load. When all nodes are equally busy, none relays. Thread-safe.
 */
final class CrowdLoad {
    private static final long WINDOW_NS = 200_000_000;
    private static final int MIN_LOAD_RATIO = 2;
    /** The load falls slowly, so that a stalled node keeps its relays. */
    private static final double DECAY_PER_WINDOW = 0.9;

    private volatile long busyEndNs = Long.MIN_VALUE;
    private long crowdEndNs = Long.MIN_VALUE;
    private long windowStartNs;
    private long windowBytes;
    /** 0 until the first window of a busy period has ended. */
    private int load;

    /**
     * Counts a frame that detector has just recorded, if any of this node's detectors is busy. Two nodes with equal
     * traffic thus have equal loads, even if only one has enough senders of link frames.
     */
    void recordFrame(int byteCount, CrowdDetector detector, long nowNs) {
        if (nowNs < busyEndNs || nowNs < detector.getBusyEndNs()) {
            recordBusyFrame(byteCount, detector, nowNs);
        }
    }

    synchronized boolean hasCrowd(long nowNs) {
        return nowNs < crowdEndNs;
    }

    private synchronized void recordBusyFrame(int byteCount, CrowdDetector detector, long nowNs) {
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
        crowdEndNs = Math.max(crowdEndNs, detector.getCrowdEndNs());
    }

    /** Returns the load to report to relays: 0 without a crowd, and the maximum for one too new to be measured. */
    synchronized int getReportedLoad(long nowNs) {
        if (nowNs >= crowdEndNs) {
            return 0;
        }
        // The open window gives a lower bound, which shows a sudden crowd within milliseconds.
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
