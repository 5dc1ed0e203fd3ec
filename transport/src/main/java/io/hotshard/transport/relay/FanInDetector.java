package io.hotshard.transport.relay;

import io.hotshard.transport.read.ReadBudget;
import java.util.HashSet;
import java.util.Set;

/**
 * Detects high fan-in: many senders that together exceed a rate of frames, or several that exceed a rate of large results. It
 * reacts at the frame that proves one.
 */
final class FanInDetector {
    /** Merging the frames of fewer senders saves little, because each sender already batches its own. */
    static final int MIN_SENDER_COUNT = 24;

    /** Fewer readers of large results would each have a relay of their own, which merges nothing. */
    static final int MIN_READER_COUNT = 8;

    /** Below the budget for large results, so that readers which it limits still count as high fan-in. */
    private static final int MIN_LARGE_BYTES_PER_SECOND = ReadBudget.LARGE_BYTES_PER_SECOND / 2;

    /** High fan-in lasts this long after its last evidence, which covers a failover. */
    static final long HOLD_NS = 2_000_000_000;

    private static final int WINDOWS_PER_SECOND = 10;

    /** This fraction of the threshold rate makes a receiver busy. A stall turns such a rate into high fan-in for one window. */
    private static final int BUSY_DIVISOR = 4;

    private final int minFrameCount;
    private final int minSenderCount;
    private final Set<Object> senders = new HashSet<>();
    private final int minReaderCount;
    private final int minLargeBytes;
    private final Set<Object> readers = new HashSet<>();
    private long largeBytes;
    private long readerWindowEndNs = Long.MIN_VALUE;
    private int frameCount;
    private long windowEndNs = Long.MIN_VALUE;
    private long busyEndNs = Long.MIN_VALUE;
    private long highFanInEndNs = Long.MIN_VALUE;

    /** Creates a detector for one of shareCount receivers among which the senders are divided. */
    FanInDetector(int framesPerSecond, int shareCount) {
        this.minFrameCount = framesPerSecond / WINDOWS_PER_SECOND / shareCount;
        this.minSenderCount = Math.max(2, MIN_SENDER_COUNT / shareCount);
        this.minReaderCount = Math.max(1, MIN_READER_COUNT / shareCount);
        this.minLargeBytes = MIN_LARGE_BYTES_PER_SECOND / shareCount;
    }

    /** Creates a detector for nodes. Below the default rate it also needs fewer senders, so that a few nodes can test relays. */
    static FanInDetector createForLinks(int framesPerSecond) {
        int shareCount = Math.max(1, RelayRouter.DEFAULT_FRAMES_PER_SECOND / framesPerSecond);
        return new FanInDetector(framesPerSecond * shareCount, shareCount);
    }

    void recordFrame(Object sender, long nowNs) {
        if (nowNs >= windowEndNs) {
            windowEndNs = nowNs + 1_000_000_000 / WINDOWS_PER_SECOND;
            frameCount = 0;
            senders.clear();
        }
        if (senders.size() < minSenderCount) {
            senders.add(sender);
        }
        if (++frameCount >= minFrameCount / BUSY_DIVISOR && senders.size() >= minSenderCount / 2) {
            busyEndNs = nowNs + HOLD_NS;
        }
        if (frameCount >= minFrameCount && senders.size() == minSenderCount) {
            recordHighFanIn(nowNs);
        }
    }

    /** Counts the bytes of the large results that reader reports in a frame. */
    void recordLargeReplies(Object reader, int byteCount, long nowNs) {
        if (byteCount == 0) {
            return;
        }
        if (nowNs >= readerWindowEndNs) {
            readerWindowEndNs = nowNs + 1_000_000_000;
            largeBytes = 0;
            readers.clear();
        }
        if (readers.size() < minReaderCount) {
            readers.add(reader);
        }
        largeBytes += byteCount;
        if (largeBytes >= minLargeBytes && readers.size() == minReaderCount) {
            recordHighFanIn(nowNs);
        }
    }

    void recordHighFanIn(long nowNs) {
        highFanInEndNs = nowNs + HOLD_NS;
        busyEndNs = highFanInEndNs;
    }

    /** Returns until when the receiver has high fan-in, or a large fraction of it. */
    long getBusyEndNs() {
        return busyEndNs;
    }

    boolean hasHighFanIn(long nowNs) {
        return nowNs < highFanInEndNs;
    }

    long getHighFanInEndNs() {
        return highFanInEndNs;
    }
}
