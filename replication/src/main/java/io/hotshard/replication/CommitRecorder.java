package io.hotshard.replication;

/**
 * Records the commit index in the log, so that a restarted replica refuses a leader that lacks those entries. No commit
 * waits for a record, and no quorum depends on one.
 */
final class CommitRecorder {
    /** A record that shares the fsync of an entry is appended at most this often in a heartbeat interval. */
    private static final int MAX_SHARED_RECORDS_PER_INTERVAL = 4;

    private final ReplicaContext context;

    private long nextRecordNs = Long.MIN_VALUE;
    private long nextSharedRecordNs = Long.MIN_VALUE;
    private long flushedIndex;

    CommitRecorder(ReplicaContext context) {
        this.context = context;
    }

    /**
     * Must precede the flush of new entries. A record needs its own fsync only after a heartbeat interval without any.
     * Returns when one is due.
     */
    long poll() {
        boolean hasUnflushedEntry = context.log.getLastIndex() > flushedIndex;
        flushedIndex = context.log.getLastIndex();
        long commitIndex = context.applier.getCommitIndex();
        if (commitIndex <= context.log.getCommitIndex()
                || context.isInstallingCheckpoint()
                || context.getDiskState() == DiskState.UNWRITABLE) {
            return Long.MAX_VALUE;
        }
        if (context.getNowNs() < (hasUnflushedEntry ? nextSharedRecordNs : nextRecordNs)) {
            return nextRecordNs;
        }
        nextRecordNs = context.getNowNs() + context.heartbeatIntervalNs;
        nextSharedRecordNs = context.getNowNs() + context.heartbeatIntervalNs / MAX_SHARED_RECORDS_PER_INTERVAL;
        context.log.appendCommitIndex(commitIndex);
        context.log.flush();
        return Long.MAX_VALUE;
    }
}
