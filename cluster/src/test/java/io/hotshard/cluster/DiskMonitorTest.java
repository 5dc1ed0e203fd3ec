package io.hotshard.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.checkpoint.CheckpointedShardStore;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replicas of a node share the space of its disk. */
final class DiskMonitorTest {
    private static final int KIB = 1024;
    private static final long RESERVE_BYTES = 32 * KIB;

    private final DiskBudget budget = new DiskBudget();
    private long nowNs;

    private final class MonitoredReplica implements AutoCloseable {
        final MemoryFileSystem files = new MemoryFileSystem(1);
        final ManualDisk disk = new ManualDisk(files);
        final SegmentedLog log;
        final ShardStore store;
        final DiskMonitor monitor;

        MonitoredReplica(int shardId, int rowCount) throws IOException {
            log = SegmentedLog.open(disk, 4 * KIB, 1);
            store = CheckpointedShardStore.open(disk, 16 * KIB, 1, log::recordDamage);
            monitor = new DiskMonitor(shardId, RESERVE_BYTES, log, store, disk, budget);
            for (int key = 1; key <= rowCount; key++) {
                store.getRows().put(1, 1, key, 0, new byte[KIB], 0, KIB, null);
                log.append(new LogEntry(1, key, 0, new byte[KIB]));
            }
            log.flush();
            disk.runUntilIdle();
        }

        void measureDisk(long usableBytes) {
            files.setCapacityBytes(files.getUsedBytes() + usableBytes);
            nowNs += 1_000_000_000;
            monitor.poll(nowNs);
            disk.runUntilIdle();
        }

        @Override
        public void close() {
            log.close();
            store.close();
        }
    }

    @Test
    void smallReplicaKeepsSpaceForCheckpointOfLargeOne() throws IOException {
        try (MonitoredReplica large = new MonitoredReplica(0, 200);
                MonitoredReplica small = new MonitoredReplica(1, 1)) {
            large.measureDisk(300 * KIB);
            small.measureDisk(300 * KIB);
            assertFalse(small.monitor.isSpaceNeeded());
            assertFalse(small.monitor.admitTransfer(150 * KIB, false));

            small.measureDisk(220 * KIB);
            assertTrue(small.monitor.isSpaceNeeded());
            assertTrue(small.monitor.isFull());

            large.monitor.close();
            small.measureDisk(220 * KIB);
            assertFalse(small.monitor.isFull());
        }
    }

    /** A checkpoint that was written under load ends after its start, and no other is due before that end. */
    @ParameterizedTest(name = "endIndex={0}")
    @CsvSource({"200, true", "201, false"})
    void pausesNoReplicaBeforeTheEndOfItsCheckpoint(long endIndex, boolean expectsPause) throws IOException {
        try (MonitoredReplica replica = new MonitoredReplica(0, 200)) {
            ShardStore store = (ShardStore) Proxy.newProxyInstance(
                    ShardStore.class.getClassLoader(),
                    new Class<?>[] {ShardStore.class},
                    (_, method, arguments) -> method.getName().equals("getCheckpointEndPosition")
                            ? new LogPosition(1, endIndex)
                            : method.invoke(replica.store, arguments));
            DiskMonitor monitor = new DiskMonitor(0, RESERVE_BYTES, replica.log, store, replica.disk, budget);
            long checkpointBytes = Math.min(store.getRows().getUsedBytes(), replica.log.getBytesAfter(0));
            replica.files.setCapacityBytes(replica.files.getUsedBytes() + checkpointBytes + RESERVE_BYTES / 4);

            monitor.poll(1);
            replica.disk.runUntilIdle();

            assertEquals(expectsPause, monitor.getState().isExhausted());
        }
    }

    @Test
    void refusesSecondTransferThatFitsOnlyAlone() throws IOException {
        try (MonitoredReplica first = new MonitoredReplica(0, 0);
                MonitoredReplica second = new MonitoredReplica(1, 0)) {
            first.measureDisk(300 * KIB);
            second.measureDisk(300 * KIB);
            assertTrue(first.monitor.admitTransfer(200 * KIB, false));
            assertFalse(second.monitor.admitTransfer(200 * KIB, false));
            assertTrue(second.monitor.admitTransfer(50 * KIB, false));
        }
    }
}
