package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.Test;

final class PartitionIndexTest {
    private static final int PARTITION_COUNT = 200;

    /** Compares only addresses, since reading a row through a stale one would crash the JVM. */
    @Test
    void findsNoEntryOfRemovedPartition() {
        try (BlockAllocator allocator = new BlockAllocator()) {
            PartitionIndex index = new PartitionIndex(allocator);
            for (long hash = 0; hash < PARTITION_COUNT; hash++) {
                index.insertPartition(hash);
            }
            for (long hash = 0; hash < PARTITION_COUNT; hash++) {
                long entry = index.findEntry(hash);
                assertNotEquals(NULL, entry, "hash=" + hash);

                index.removePartition(entry);

                assertEquals(NULL, index.findEntry(hash), "hash=" + hash);
            }
        }
    }
}
