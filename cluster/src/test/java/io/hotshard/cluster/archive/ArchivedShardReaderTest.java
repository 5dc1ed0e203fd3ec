package io.hotshard.cluster.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.log.LogEntry;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ArchivedShardReaderTest {
    private static final String CLUSTER_ID = "cluster";
    private static final int LARGE_ENTRY_BYTES = 6 << 20;
    private static final int BATCH_ENTRY_TYPE = 0;
    private static final int OBJECT_COUNT = 7;

    private final CountingStore store = new CountingStore();
    private long consumedBytes;

    @Test
    void boundsPrefetchedBytesWhenLargeObjectsFollowASmallOne() throws IOException {
        for (int sequence = 1; sequence <= OBJECT_COUNT; sequence++) {
            writeObject(sequence, sequence == 1 ? 1 : LARGE_ENTRY_BYTES);
        }
        var shard = new ArchiveReference.Shard(0, 0, 0, null, 0, OBJECT_COUNT, 0, OBJECT_COUNT, 0);
        var reference = new ArchiveReference(store.getLocation(), CLUSTER_ID, List.of(shard));

        new ArchivedShardReader(store, reference, 0, store).verifyObjects(byteCount -> {
            long pendingBytes = store.readBytes - consumedBytes;
            assertTrue(pendingBytes <= 16 << 20, "pendingBytes=" + pendingBytes);
            consumedBytes += byteCount;
        });

        assertEquals(1L + (OBJECT_COUNT - 1L) * LARGE_ENTRY_BYTES, consumedBytes);
    }

    private void writeObject(long sequence, int entryBytes) {
        ArchiveObjects objects = new ArchiveObjects(store, CLUSTER_ID);
        String name = new ArchiveStream(objects, 0).getLogName(sequence);
        LogObject.Builder builder = new LogObject.Builder(objects, name);
        LogEntry entry = new LogEntry(1, sequence, BATCH_ENTRY_TYPE, new byte[entryBytes]);
        LogObject.Extent extent = builder.addBlock(LogObject.Entries.class, new LogObject.Entries(List.of(entry)));
        var part = new LogObject.ShardPart(0, 0, sequence, 0, 0, 0, extent, null);
        store.createObject(name, builder.encodeObject(new LogObject.Header(0, sequence, 0, List.of(part), null)));
    }
}
