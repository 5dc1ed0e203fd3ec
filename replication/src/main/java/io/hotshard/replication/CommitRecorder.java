package io.hotshard.replication;

/**
 * Records the commit index in the log, so that a restarted replica refuses a leader that lacks those entries. No commit
 * waits for a record, and no quorum depends on one.
 */
final class CommitRecorder {
    private final ReplicaContext context;

    private long nextRecordNs = Long.MIN_VALUE;

    CommitRecorder(ReplicaContext context) {
        this.context = context;
    }

    /** Appends a record at most once in a heartbeat interval, since it can cost an fsync. Returns when one is due. */
    long poll() {
        long commitIndex = context.applier.getCommitIndex();
        if (commitIndex <= context.log.getCommitIndex()
                || context.isInstallingCheckpoint()
                || context.getDiskState() == DiskState.UNWRITABLE) {
            return Long.MAX_VALUE;
        }
        if (context.getNowNs() < nextRecordNs) {
            return nextRecordNs;
        }
        nextRecordNs = context.getNowNs() + context.heartbeatIntervalNs;
        context.log.appendCommitIndex(commitIndex);
        context.log.flush();
        return Long.MAX_VALUE;
    }
}
