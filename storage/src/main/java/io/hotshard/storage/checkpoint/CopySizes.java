package io.hotshard.storage.checkpoint;

/**
 * The units in which checkpoints are copied.
 *
 * @param stepBytes the rows that are copied per call on the shard thread
 * @param blockBytes the rows that are written and synced per disk task
 * @param chunkBytes the bytes per transfer chunk
 */
record CopySizes(int stepBytes, int blockBytes, int chunkBytes) {
    /** Scales the buffers with the memory budget. They reach their full size at a budget of 2 MiB. */
    static CopySizes fromMemoryBudget(long memoryBytes) {
        int chunkBytes = (int) Math.min(memoryBytes / 2, 1 << 20);
        return new CopySizes(Math.max(chunkBytes / 64, 64), chunkBytes / 2, chunkBytes);
    }
}
