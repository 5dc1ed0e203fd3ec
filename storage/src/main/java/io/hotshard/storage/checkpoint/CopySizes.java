package io.hotshard.storage.checkpoint;

/**
 * The units in which checkpoints are copied.
 *
 * @param stepBytes the rows that are copied per call on the shard thread
 * @param blockBytes the rows that are written and synced per disk task
 * @param chunkBytes the bytes per transfer chunk
 */
record CopySizes(int stepBytes, int blockBytes, int chunkBytes) {
    private static final int MIN_STEP_BYTES = 64;
    private static final int MAX_STEP_BYTES = 32 << 10;

    /** Scales the buffers with the memory budget. They reach their full size at a budget of 4 MiB. */
    static CopySizes fromMemoryBudget(long memoryBytes) {
        int stepBytes = Math.clamp(memoryBytes / 128, MIN_STEP_BYTES, MAX_STEP_BYTES);
        return new CopySizes(stepBytes, 16 * stepBytes, 32 * stepBytes);
    }
}
