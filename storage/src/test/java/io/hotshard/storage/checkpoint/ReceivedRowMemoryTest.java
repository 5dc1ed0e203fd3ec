package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Counts the row bytes of a replica whose rows a received checkpoint replaces with as many others. */
final class ReceivedRowMemoryTest {
    private static final int ROW_COUNT = 1_000;
    private static final int ROW_BYTES = 1_000;

    @Test
    void holdsLittleMoreThanOneCopyOfRowsDuringTransfer() throws IOException, ReflectiveOperationException {
        try (StoreScenario leader = new StoreScenario(1);
                StoreScenario follower = new StoreScenario(2)) {
            writeRowsAndCheckpoint(follower, 1);
            writeRowsAndCheckpoint(leader, 2);
            long rowBytes = leader.store.getRows().getUsedBytes();

            long peakBytes = measurePeakBytesOfTransfer(leader, follower);

            assertTrue(peakBytes <= 1.2 * rowBytes, "peakBytes=" + peakBytes + " with rowBytes=" + rowBytes);
        }
    }

    private static void writeRowsAndCheckpoint(StoreScenario replica, int batchCount) {
        byte[] value = new byte[ROW_BYTES];
        for (int batch = 0; batch < batchCount; batch++) {
            replica.appendBatch();
            for (int key = 0; key < ROW_COUNT; key++) {
                replica.store.getRows().put(1, 1, key, 0, value, 0, value.length, null);
            }
        }
        replica.writeCheckpoint();
    }

    /** Installs the checkpoint of leader on follower, and samples the old and the decoded rows after each chunk and each step of the installation. */
    private static long measurePeakBytesOfTransfer(StoreScenario leader, StoreScenario follower)
            throws ReflectiveOperationException {
        CheckpointTransfer.Source source = leader.store.openSource(() -> false);
        CheckpointTransfer.Sink sink = follower.store.openSink();
        long peakBytes = 0;
        for (byte[] chunk = readChunk(leader, source); chunk.length > 0; chunk = readChunk(leader, source)) {
            sink.writeChunk(chunk, () -> {});
            follower.disk.runUntilIdle();
            peakBytes = Math.max(peakBytes, measureRowBytes(follower, sink));
        }
        source.close();
        sink.finish(_ -> {});
        for (SplittableRandom random = new SplittableRandom(1); follower.disk.runRandomStep(random); ) {
            peakBytes = Math.max(peakBytes, measureRowBytes(follower, sink));
        }
        if (!follower.store.getCheckpointPosition().equals(leader.store.getCheckpointPosition())) {
            throw new IllegalStateException("the follower did not install the checkpoint");
        }
        return peakBytes;
    }

    /** No method reports the memory of the decoded rows. */
    private static long measureRowBytes(StoreScenario follower, CheckpointTransfer.Sink sink)
            throws ReflectiveOperationException {
        RowStore decodedRows = (RowStore) readField(readField(sink, "decoder"), "rows");
        RowStore rows = follower.store.getRows();
        return rows.getUsedBytes() + (decodedRows == rows ? 0 : decodedRows.getUsedBytes());
    }

    private static byte[] readChunk(StoreScenario leader, CheckpointTransfer.Source source) {
        AtomicReference<byte[]> chunk = new AtomicReference<>();
        source.readChunk(chunk::set);
        leader.disk.runUntilIdle();
        return chunk.get();
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
