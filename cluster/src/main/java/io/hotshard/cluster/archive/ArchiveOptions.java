package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.protocol.Slice;

/**
 * The settings of an archive's worker.
 *
 * @param checkpointInterval the most log objects from one checkpoint to the next
 * @param baseObjectBytes the approximate size of a base's objects
 * @param minRenewalBytes how much log follows a smaller base before the shard gets a new one
 * @param objectCostBytes counts toward that for each log object, since a restore reads its header
 * @param maxLogObjectBytes once a log object has this size, each further shard adds only one chunk
 */
public record ArchiveOptions(
        Slice slice,
        long retentionMs,
        BackupOptions backup,
        int checkpointInterval,
        int baseObjectBytes,
        long minRenewalBytes,
        long objectCostBytes,
        long maxLogObjectBytes) {
    private static final int MIN_BASES_PER_RETENTION = 8;
    private static final long MIN_BASE_INTERVAL_MS = 10_000;

    /**
     * A base retains the log of its whole slice, so its age adds to the time for which any deleted value remains. That is a
     * seventh of retentionMs, including the next copy and the deletion. If the clocks differ, the pruning waits for a further base.
     */
    long getMaxBaseAgeMs(StreamCatalog.Base base) {
        boolean hasClockOffset =
                base.timeMs() > 0 && Math.abs(base.createdMs() - base.timeMs()) > ArchiveWorker.MAX_CLOCK_ERROR_MS;
        return Math.max(MIN_BASE_INTERVAL_MS, retentionMs / MIN_BASES_PER_RETENTION / (hasClockOffset ? 2 : 1));
    }

    public static ArchiveOptions createDefault(Slice slice, long retentionMs) {
        return new ArchiveOptions(
                slice,
                retentionMs,
                new BackupOptions(1 << 20, BackupOptions.DEFAULT.timeoutNs()),
                20,
                4 << 20,
                256 << 20,
                16 << 10,
                64 << 20);
    }
}
