package io.hotshard.engine.history;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.history.HistoryTable.RowKind;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Terms;

/** Tells which positions this shard's log has passed through. It keeps two rows per term, which outlive compaction. */
final class LocalHistory {
    private final HistoryTable table;
    private final CommitPipeline pipeline;
    private final ShardMetadata metadata;
    private final HistoryPosition termStart;
    private final HistoryPosition previousStart;
    private boolean isTermStartLogged;

    /** Logs the end of the previous term. metadata must still have the last logged ID. */
    LocalHistory(HistoryPosition termStart, HistoryTable table, CommitPipeline pipeline, ShardMetadata metadata) {
        this.table = table;
        this.pipeline = pipeline;
        this.metadata = metadata;
        this.termStart = termStart;
        previousStart = table.readPosition(RowKind.LATEST_TERM, 0);
        if (!previousStart.equals(HistoryPosition.NONE)) {
            table.writePosition(RowKind.TERM_END, previousStart.term(), previousStart.withLastId(metadata.getLastId()));
        }
        table.writePosition(RowKind.LATEST_TERM, 0, termStart);
        if (startsRecoveryEpoch()) {
            metadata.recordRecovery();
        }
    }

    boolean isTermStarted() {
        return pipeline.getCommittedLastId() > 0 && metadata.canAllocateIds();
    }

    boolean isFirstTerm() {
        return previousStart.equals(HistoryPosition.NONE);
    }

    /** Returns whether an operator has recovered this shard since its previous term. */
    boolean startsRecoveryEpoch() {
        return isLossAccepted(previousStart);
    }

    long getLastId() {
        return metadata.getLastId();
    }

    long getCommittedLastId() {
        return pipeline.getCommittedLastId();
    }

    HistoryPosition getCommittedPosition() {
        return termStart.withLastId(pipeline.getCommittedLastId());
    }

    long getTimeMs() {
        return metadata.getTimeMs();
    }

    void observePeerTime(long peerTimeMs) {
        metadata.observePeerTime(peerTimeMs);
    }

    boolean isInCurrentTerm(HistoryPosition position) {
        return position.isInSameTerm(termStart);
    }

    boolean containsPosition(HistoryPosition position) {
        if (isInCurrentTerm(position) || position.equals(HistoryPosition.NONE)) {
            return true;
        }
        HistoryPosition termEnd = table.readPosition(RowKind.TERM_END, position.term());
        return position.isInSameTerm(termEnd) && position.lastId() <= termEnd.lastId();
    }

    /** Returns whether an operator has recovered this shard since it was at lostPosition. */
    boolean isLossAccepted(HistoryPosition lostPosition) {
        return Terms.getRecoveryEpoch(lostPosition.term()) < Terms.getRecoveryEpoch(termStart.term());
    }

    long getRecoveryEpoch() {
        return Terms.getRecoveryEpoch(termStart.term());
    }

    /**
     * Returns at most the first ID that this shard lacks of the history through lostPosition, on which peerShardId depends. That exceeds
     * lostPosition.lastId if that ID is of an earlier term, and this shard has it.
     */
    long findFirstLostId(HistoryPosition lostPosition, int peerShardId) {
        HistoryPosition sameTermEnd = table.readPosition(RowKind.TERM_END, lostPosition.term());
        if (lostPosition.isInSameTerm(sameTermEnd)) {
            return sameTermEnd.lastId() + 1;
        }

        // After a restore, the peer accepts no term. The IDs alone cannot show that if the lost terms had fast clocks.
        HistoryPosition sharedTerm = table.readPosition(RowKind.SHARED_TERM, peerShardId);
        long maxKeptTerm = sharedTerm.equals(HistoryPosition.NONE) ? Long.MAX_VALUE : sharedTerm.term();
        long keptLastId = 0;
        for (HistoryPosition termEnd : table.listTermEnds()) {
            // A term that began after a restore is no ancestor of lostPosition, and has higher counters.
            HistoryPosition start = table.readPosition(RowKind.TERM_START, termEnd.term());
            boolean hasEarlierStart = start.isInSameTerm(termEnd) && precedesId(start.lastId(), lostPosition.lastId());
            if (termEnd.term() < lostPosition.term()
                    && termEnd.term() <= maxKeptTerm
                    && (hasEarlierStart || precedesId(termEnd.lastId(), lostPosition.lastId()))) {
                keptLastId = termEnd.lastId();
            }
        }
        return keptLastId + 1;
    }

    private static boolean precedesId(long id, long otherId) {
        return id < otherId && IdEpochs.getCounter(id) < IdEpochs.getCounter(otherId);
    }

    void logSharedTerm(int peerShardId) {
        table.writePosition(RowKind.SHARED_TERM, peerShardId, termStart);
    }

    /** Adds this term's start to the first logged batch that can have allocated an ID. */
    void logTermStart() {
        if (!isTermStartLogged && metadata.canAllocateIds() && pipeline.isOpenBatchLogged()) {
            isTermStartLogged = true;
            table.writePosition(RowKind.TERM_START, termStart.term(), termStart.withLastId(metadata.getTermStartId()));
        }
    }

    long getLastScheduledCallId() {
        return metadata.getLastScheduledCallId();
    }

    void skipLostScheduledCallIds(long lostId) {
        metadata.skipLostScheduledCallIds(lostId);
    }

    /** Starts an ID epoch above that of lostPosition. Returns whether that has committed. */
    boolean skipLostIds(HistoryPosition lostPosition) {
        metadata.skipLostIds(lostPosition.lastId());
        int committedEpoch = IdEpochs.getEpoch(pipeline.getCommittedLastId());
        if (committedEpoch > IdEpochs.getEpoch(lostPosition.lastId()) || committedEpoch >= IdEpochs.MAX_EPOCH) {
            return true;
        }
        // Only a batch with an effect logs the counter.
        table.writePosition(RowKind.LATEST_TERM, 0, termStart);
        return false;
    }
}
