package io.hotshard.cluster.relay;

import java.util.concurrent.atomic.AtomicLong;

/** Measures the frames that clients and other shards address to this node, whether or not they are relayed. */
public final class FanInMeter {
    /** Merging the frames of fewer senders saves little, because each sender already batches its own. */
    private static final int MIN_SENDER_COUNT = 24;

    private static final double SMOOTHING_WEIGHT = 0.1;

    private final AtomicLong frameCount = new AtomicLong();
    /** One bit per sender ID modulo 64, so the bit count is a lower bound of the distinct senders. */
    private final AtomicLong senderBits = new AtomicLong();

    private long windowStartNs;
    private double averageRate;

    FanInMeter(long nowNs) {
        windowStartNs = nowNs;
    }

    /** Any thread. */
    public void countFrame(int senderId) {
        frameCount.incrementAndGet();
        long bit = 1L << senderId;
        if ((senderBits.get() & bit) == 0) {
            senderBits.accumulateAndGet(bit, (bits, added) -> bits | added);
        }
    }

    /**
     * Starts a new window. Returns whether many senders together exceed framesPerSecond on average. One window's rate
     * would also count the burst that follows a network delay.
     */
    boolean closeWindow(long nowNs, int framesPerSecond) {
        double rate = frameCount.getAndSet(0) * 1e9 / Math.max(1, nowNs - windowStartNs);
        windowStartNs = nowNs;
        averageRate += SMOOTHING_WEIGHT * (rate - averageRate);
        return Long.bitCount(senderBits.getAndSet(0)) >= MIN_SENDER_COUNT && averageRate > framesPerSecond;
    }

    /** Returns the frames per second over about ten windows. */
    double getAverageRate() {
        return averageRate;
    }
}
