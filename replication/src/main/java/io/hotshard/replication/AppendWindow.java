package io.hotshard.replication;

/** The append frames that a follower has not yet fsynced. Bounding them bounds its memory and the socket's queue. */
final class AppendWindow {
    static final int MAX_FRAME_COUNT = 256;
    static final int MAX_BYTES = 8 * 1024 * 1024;

    private final long[] lastIndexes = new long[MAX_FRAME_COUNT];
    private final int[] frameBytes = new int[MAX_FRAME_COUNT];
    private int head;
    private int frameCount;
    private int byteCount;

    boolean isFull() {
        return frameCount == MAX_FRAME_COUNT || byteCount >= MAX_BYTES;
    }

    int getByteCount() {
        return byteCount;
    }

    void addFrame(long lastIndex, int frameByteCount) {
        int tail = (head + frameCount++) % MAX_FRAME_COUNT;
        lastIndexes[tail] = lastIndex;
        frameBytes[tail] = frameByteCount;
        byteCount += frameByteCount;
    }

    void removeThrough(long index) {
        while (frameCount > 0 && lastIndexes[head] <= index) {
            byteCount -= frameBytes[head];
            head = (head + 1) % MAX_FRAME_COUNT;
            frameCount--;
        }
    }
}
