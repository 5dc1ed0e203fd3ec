package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;

/** Drives a store as a leader would, with random batches, and compares it with a replay of those batches. */
final class StoreScenario implements AutoCloseable {
    static final byte[] METADATA = {3, 1, 4};
    static final long MEMORY_BYTES = 4096;
    private static final long RETENTION_MS = 200_000;
    private static final long[] ROW_KEY_PARTS = {Long.MIN_VALUE, -1, 0, 7, Long.MAX_VALUE};
    private static final long[] CLOCK_OFFSETS_MS = {0, 0, 0, 0, 0, 30_000, -5_000, -150_000};

    record RowKey(long partitionHash, int tableId, long firstKey, long secondKey) {}

    /** A null value is a delete. */
    record RowWrite(RowKey key, byte[] value) {}

    record StoredResult(long partitionHash, RequestId id, byte[] value) {}

    record Batch(List<RowWrite> rowWrites, List<StoredResult> results) {}

    final MemoryFileSystem files;
    ManualDisk disk;
    CheckpointedShardStore store;
    int recordedDamageCount;

    private final SplittableRandom random;
    private final List<Batch> log = new ArrayList<>();
    private final List<StoredResult> undoneResults = new ArrayList<>();
    private int commitIndex;
    private long nowMs = 1_800_000_000_000L;
    private long floorMs;

    StoreScenario(long seed) throws IOException {
        random = new SplittableRandom(seed);
        files = new MemoryFileSystem(seed);
        openStore();
    }

    void runRandomSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            int choice = random.nextInt(100);
            if (choice < 12) {
                appendBatch();
            } else if (choice < 22) {
                commitThrough(random.nextInt(commitIndex, log.size() + 1));
            } else if (choice < 23) {
                rollBack();
            } else if (choice < 24) {
                floorMs = nowMs - RETENTION_MS;
                store.getResults().expireBefore(floorMs);
            } else if (choice < 28 && !store.isCheckpointInProgress()) {
                store.startCheckpoint(getAppliedPosition(), METADATA);
            } else if (choice < 65) {
                store.continueCheckpoint(getAppliedPosition(), commitIndex);
            } else {
                disk.runRandomStep(random);
            }
        }
    }

    void appendBatch() {
        nowMs += random.nextInt(8) == 0 ? 20_000 : 10;
        List<RowWrite> rowWrites = new ArrayList<>();
        List<StoredResult> results = new ArrayList<>();
        for (int count = random.nextInt(5); count > 0; count--) {
            RowKey key = new RowKey(
                    pickValue(ROW_KEY_PARTS),
                    255 * random.nextInt(2),
                    pickValue(ROW_KEY_PARTS),
                    pickValue(ROW_KEY_PARTS));
            rowWrites.add(new RowWrite(key, random.nextInt(3) == 0 ? null : createBytes(random.nextInt(40))));
            RequestId id = RequestId.create(nowMs + pickValue(CLOCK_OFFSETS_MS), random);
            results.add(new StoredResult(0, id, createBytes(random.nextInt(60) == 0 ? 300 : random.nextInt(1, 30))));
            if (random.nextInt(4) == 0) {
                results.add(new StoredResult(random.nextLong(), id, createBytes(6)));
            }
        }
        log.add(new Batch(rowWrites, results));
        applyBatch(log.size());
    }

    void commitAll() {
        commitThrough(log.size());
    }

    /** Commits everything, and finishes the checkpoint in progress and then a new one. */
    void writeCheckpoint() {
        commitAll();
        finishCheckpoint();
        store.startCheckpoint(getAppliedPosition(), METADATA);
        finishCheckpoint();
        assertEquals(getAppliedPosition(), store.getCheckpointPosition());
    }

    void finishCheckpoint() {
        for (int step = 0; store.isCheckpointInProgress(); step++) {
            assertTrue(step < 10_000, "the checkpoint makes no progress");
            store.continueCheckpoint(getAppliedPosition(), commitIndex);
            disk.runUntilIdle();
        }
    }

    void rollBack() {
        store.cancelCheckpoint();
        store.getResults().rollBackUncommitted();
        List<Batch> undoneBatches = truncateLog();
        Map<RowKey, String> expectedRows = computeExpectedRows();
        for (Batch batch : undoneBatches) {
            for (RowWrite write : batch.rowWrites()) {
                String value = expectedRows.get(write.key());
                applyRowWrite(new RowWrite(
                        write.key(), value == null ? null : HexFormat.of().parseHex(value)));
            }
        }
    }

    /** Abandons the store and its pending disk tasks, and opens a new one. */
    void reopenStore() throws IOException {
        store.close();
        openStore();
    }

    /** Reopens the store, which must keep its last reported checkpoint, and replays the committed batches. */
    void recover() throws IOException {
        long reportedIndex = store.getCheckpointPosition().index();
        reopenStore();
        assertFalse(store.wasDamaged());
        assertTrue(store.getCheckpointPosition().index() >= reportedIndex, "lost reportedIndex=" + reportedIndex);
        truncateLog();
        replayAfterCheckpoint();
    }

    /** Takes the committed log of leader, as a follower does after it has installed a checkpoint. */
    void followLeader(StoreScenario leader) {
        log.forEach(batch -> undoneResults.addAll(batch.results()));
        log.clear();
        log.addAll(leader.log.subList(0, leader.commitIndex));
        commitIndex = log.size();
        nowMs = leader.nowMs;
        floorMs = leader.floorMs;
        replayAfterCheckpoint();
    }

    void assertMatchesModel() {
        if (store.getCheckpointPosition().index() > 0) {
            assertArrayEquals(METADATA, store.findCheckpointMetadata());
        }
        Map<RowKey, String> actualRows = new HashMap<>();
        store.getRows()
                .scanAll(
                        Long.MIN_VALUE,
                        0,
                        Long.MIN_VALUE,
                        Long.MIN_VALUE,
                        (partitionHash, tableId, firstKey, secondKey, value, length) -> {
                            actualRows.put(
                                    new RowKey(partitionHash, tableId, firstKey, secondKey),
                                    HexFormat.of().formatHex(value, 0, length));
                            return true;
                        });
        assertEquals(computeExpectedRows(), actualRows);
        for (StoredResult result : listUnexpiredResults()) {
            assertArrayEquals(result.value(), findResult(result), "result of id=" + result.id());
        }
        undoneResults.forEach(this::assertAbsent);
    }

    List<StoredResult> listUnexpiredResults() {
        return log.stream()
                .flatMap(batch -> batch.results().stream())
                .filter(result -> result.id().getTimestampMs() >= floorMs)
                .toList();
    }

    /** Returns the stored result, from memory or disk, or an empty array. */
    byte[] findResult(StoredResult result) {
        ByteWriter output = new ByteWriter();
        ResultStore results = store.getResults();
        RequestId id = result.id();
        if (results.find(result.partitionHash(), id.highBits(), id.lowBits(), output)
                != ResultStore.Lookup.MAYBE_ON_DISK) {
            return output.toByteArray();
        }
        AtomicReference<byte[]> diskResult = new AtomicReference<>();
        results.findOnDisk(result.partitionHash(), id.highBits(), id.lowBits(), diskResult::set, () -> false);
        while (diskResult.get() == null) {
            assertTrue(disk.runRandomStep(random), "the lookup did not complete");
        }
        return diskResult.get();
    }

    LogPosition getAppliedPosition() {
        return new LogPosition(1, log.size());
    }

    @Override
    public void close() {
        store.close();
    }

    private void openStore() throws IOException {
        disk = new ManualDisk(files);
        store = CheckpointedShardStore.open(disk, MEMORY_BYTES, random.nextLong(), () -> recordedDamageCount++);
    }

    private void replayAfterCheckpoint() {
        assertTrue(store.getCheckpointEndPosition().index() <= commitIndex, "the checkpoint's end is not committed");
        for (int index = (int) store.getCheckpointPosition().index() + 1; index <= commitIndex; index++) {
            log.get(index - 1).results().forEach(this::assertAbsent);
            applyBatch(index);
            store.getResults().commitThrough(index);
        }
    }

    private List<Batch> truncateLog() {
        List<Batch> suffix = log.subList(commitIndex, log.size());
        List<Batch> undoneBatches = List.copyOf(suffix);
        suffix.clear();
        undoneBatches.forEach(batch -> undoneResults.addAll(batch.results()));
        return undoneBatches;
    }

    private void commitThrough(int index) {
        commitIndex = index;
        store.getResults().commitThrough(index);
    }

    private void applyBatch(int index) {
        Batch batch = log.get(index - 1);
        batch.rowWrites().forEach(this::applyRowWrite);
        for (StoredResult result : batch.results()) {
            store.getResults()
                    .add(
                            result.partitionHash(),
                            result.id().highBits(),
                            result.id().lowBits(),
                            result.value(),
                            0,
                            result.value().length);
        }
        store.getResults().closeBatch(index);
    }

    private void applyRowWrite(RowWrite write) {
        RowKey key = write.key();
        if (write.value() == null) {
            store.getRows().delete(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey(), null);
        } else {
            store.getRows()
                    .put(
                            key.partitionHash(),
                            key.tableId(),
                            key.firstKey(),
                            key.secondKey(),
                            write.value(),
                            0,
                            write.value().length,
                            null);
        }
    }

    private Map<RowKey, String> computeExpectedRows() {
        Map<RowKey, String> rows = new HashMap<>();
        for (Batch batch : log) {
            for (RowWrite write : batch.rowWrites()) {
                rows.compute(
                        write.key(),
                        (_, _) -> write.value() == null ? null : HexFormat.of().formatHex(write.value()));
            }
        }
        return rows;
    }

    private void assertAbsent(StoredResult result) {
        assertEquals(0, findResult(result).length, "result length of id=" + result.id());
    }

    private long pickValue(long[] values) {
        return values[random.nextInt(values.length)];
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
