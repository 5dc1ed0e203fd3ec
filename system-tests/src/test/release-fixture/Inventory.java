import io.hotshard.engine.batch.StoreWriter;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.storage.checkpoint.CheckpointedShardStore;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.disk.LocalFileSystem;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts what the files of replicas hold, so that a fixture cannot lack something that it is meant to test. */
final class Inventory {
    private static final int BATCH_ENTRY_TYPE = 0;
    private static final Map<Integer, String> TABLE_NAMES = Map.of(
            SystemTables.LOANS, "loans",
            SystemTables.OUTBOX, "outboxRows",
            SystemTables.SCHEDULED_CALLS, "scheduledCalls",
            SystemTables.FAILED_CALLS, "failedCalls",
            SystemTables.MOVES, "moveRows");

    private final Map<String, Long> counts = new TreeMap<>();

    /** Changes the files of directory, as every opening does. */
    void addReplica(Path directory) throws IOException {
        ManualDisk disk = new ManualDisk(new LocalFileSystem(directory));
        try (SegmentedLog log = SegmentedLog.open(disk, 1 << 16, 0);
                ShardStore store = CheckpointedShardStore.open(disk, 1 << 20, 0, log::recordDamage)) {
            addCount("checkpoints", store.findCheckpointMetadata() == null ? 0 : 1);
            long resultFileCount = disk.getFileSystem().listFiles().stream()
                    .filter(FileKind.RESULTS::matchesName)
                    .count();
            // One file of a checkpoint holds the open generation.
            addCount("spilledResultFiles", Math.max(0, resultFileCount - 1));
            for (LogEntry entry : readTail(log, store.getCheckpointPosition().index(), disk)) {
                if (entry.type() == BATCH_ENTRY_TYPE) {
                    addCount("tailBatches", 1);
                    new StoreWriter().applyBatch(entry.payload(), store.getRows(), store.getResults());
                }
            }
            TABLE_NAMES.forEach((tableId, name) -> store.getRows()
                    .scanPartition(SystemTables.PARTITION_HASH, tableId, 0, 0, (_, _, _, _, _, _) -> {
                        addCount(name, 1);
                        return true;
                    }));
        }
    }

    void requireCount(String name, long minCount) {
        if (counts.getOrDefault(name, 0L) < minCount) {
            throw new IllegalStateException("the fixture needs " + name + "=" + minCount + ", but has " + counts);
        }
    }

    Map<String, Long> getCounts() {
        return counts;
    }

    private void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    private static List<LogEntry> readTail(SegmentedLog log, long checkpointIndex, ManualDisk disk) {
        List<LogEntry> entries = new ArrayList<>();
        while (checkpointIndex + entries.size() < log.getLastIndex()) {
            log.readEntries(checkpointIndex + entries.size() + 1, 1 << 20, entries::addAll);
            disk.runUntilIdle();
        }
        return entries;
    }
}
