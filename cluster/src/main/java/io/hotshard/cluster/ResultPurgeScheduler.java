package io.hotshard.cluster;

import io.hotshard.engine.move.ObsoleteResults;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.log.SegmentedLog;
import io.hotshard.storage.results.ResultSelector;
import java.util.List;

/** Tells a replica's store which results to remove from files that also have needed ones. See journal/design/delete-partition.md. */
final class ResultPurgeScheduler {
    private static final long INTERVAL_NS = 1_000_000_000;

    /** A file is rewritten once a result has been expired for this fraction of the retention. Busy shards' files expire whole by then. */
    private static final int RETENTION_DIVISOR = 100;

    private final Replica replica;
    private final SegmentedLog log;
    private final ShardStore store;
    private final DiskMonitor disk;
    private long retentionMs;
    private long nextStepNs = Long.MIN_VALUE;

    /** What the rows showed at observedPosition, which a leader applies before it commits. */
    private List<ResultSelector> observedSelectors = List.of();

    private LogPosition observedPosition = LogPosition.ORIGIN;
    private List<ResultSelector> committedSelectors = List.of();

    ResultPurgeScheduler(Replica replica, SegmentedLog log, ShardStore store, DiskMonitor disk, long retentionMs) {
        this.replica = replica;
        this.log = log;
        this.store = store;
        this.disk = disk;
        this.retentionMs = retentionMs;
    }

    void setRetentionMs(long newRetentionMs) {
        retentionMs = newRetentionMs;
    }

    /** Runs between batches. */
    void poll(long nowNs) {
        if (nowNs < nextStepNs) {
            return;
        }
        nextStepNs = nowNs + INTERVAL_NS;
        LogPosition appliedPosition = replica.getAppliedPosition();
        if (disk.isFull()
                || disk.isSpaceNeeded()
                || store.isReceivingCheckpoint()
                || store.isLoadingRows()
                || appliedPosition.index() < store.getCheckpointEndPosition().index()) {
            return;
        }
        if (isDurablyCommitted(observedPosition)) {
            committedSelectors = observedSelectors;
        }
        observedSelectors = ObsoleteResults.listSelectors(store.getRows(), appliedPosition.term());
        observedPosition = appliedPosition;
        store.purgeResults(
                observedSelectors.stream().filter(committedSelectors::contains).toList(),
                retentionMs / RETENTION_DIVISOR);
    }

    private boolean isDurablyCommitted(LogPosition position) {
        return position.index() >= log.getStartPosition().index()
                && position.index() <= Math.min(replica.getCommitIndex(), log.getDurableIndex())
                && log.getTerm(position.index()) == position.term();
    }
}
