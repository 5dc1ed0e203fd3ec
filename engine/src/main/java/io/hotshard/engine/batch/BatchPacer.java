package io.hotshard.engine.batch;

import java.util.function.LongSupplier;

/**
 * Chooses the time between the batches of a busy shard. A batch costs an fsync on each replica and a packet for each
 * connection, whatever its size, so the interval follows what those cost on this cluster. See journal/threading.md.
 */
final class BatchPacer {
    /** A batch that answers many connections is followed by a longer interval, if that lets replies share packets. */
    private static final long INTERVAL_PER_CONNECTION_NS = 40_000;
    /** A backlog lengthens that by up to this factor, since fewer packets then mean less delay. */
    private static final double MAX_BACKLOG_FACTOR = 3;

    private static final double BACKLOG_FACTOR_STEP = 0.05;
    /** Commits that take longer are due to distance or to a slow disk, and fewer batches would not shorten them. */
    private static final long MAX_COMMIT_INTERVAL_NS = 4_000_000;

    private static final long MAX_PACKET_INTERVAL_NS = 8_000_000;

    private final LongSupplier commitLatencyNs;
    private final long minIntervalNs;
    private long baseIntervalNs;
    private double backlogFactor = 1;
    private long closeTimeNs;
    private long earlyCloseTimeNs;
    private long idleCloseTimeNs;
    private boolean shortened;

    BatchPacer(LongSupplier commitLatencyNs, long minIntervalNs) {
        this.commitLatencyNs = commitLatencyNs;
        this.minIntervalNs = minIntervalNs;
        this.baseIntervalNs = minIntervalNs;
    }

    /** Returns the part of the last interval that does not depend on the clients. */
    long getBaseIntervalNs() {
        return baseIntervalNs;
    }

    long getCloseTimeNs() {
        return shortened ? Math.min(earlyCloseTimeNs, closeTimeNs) : closeTimeNs;
    }

    /** Halves the current interval, as far as the clients' packets allow. */
    void shortenInterval() {
        shortened = true;
    }

    /**
     * Reports that nothing arrived during the last commit. A caller that awaits each result then has no batch to share.
     */
    void markIdle() {
        baseIntervalNs = minIntervalNs;
        closeTimeNs = idleCloseTimeNs;
    }

    /**
     * Starts and returns the interval after the batch with these replies. backlogged is whether the executor is behind.
     */
    long startInterval(ReplyBuffer replies, boolean backlogged, long nowNs) {
        // Commits slow down when cores or disks are busy, and fewer batches then relieve both.
        baseIntervalNs = Math.max(minIntervalNs, Math.min(commitLatencyNs.getAsLong() * 3 / 2, MAX_COMMIT_INTERVAL_NS));
        long packetIntervalNs = computePacketIntervalNs(replies, backlogged);
        idleCloseTimeNs = nowNs + Math.max(minIntervalNs, packetIntervalNs);
        earlyCloseTimeNs = nowNs + Math.max(baseIntervalNs / 2, packetIntervalNs);
        // Bursts come once per interval, so the batch after one waits a little longer, for the next.
        closeTimeNs = nowNs + Math.max(shortened ? baseIntervalNs * 3 / 2 : baseIntervalNs, packetIntervalNs);
        shortened = false;
        return Math.max(baseIntervalNs, packetIntervalNs);
    }

    private long computePacketIntervalNs(ReplyBuffer replies, boolean backlogged) {
        double step = backlogged ? BACKLOG_FACTOR_STEP : -BACKLOG_FACTOR_STEP;
        backlogFactor = Math.clamp(backlogFactor + step, 1, MAX_BACKLOG_FACTOR);
        long directIntervalNs = (long) (replies.countBusyConnections() * INTERVAL_PER_CONNECTION_NS * backlogFactor);
        // Relayed calls and replies move once per relay interval, so more frequent batches would only add fsyncs.
        return Math.max(Math.min(directIntervalNs, MAX_PACKET_INTERVAL_NS), replies.findRelayIntervalNs());
    }
}
