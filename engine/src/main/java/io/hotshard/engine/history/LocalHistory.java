package io.hotshard.engine.history;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.history.HistoryTable.RowKind;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Terms;

/** Tells which positions this shard's log has passed through. It keeps two rows per term, which outlive compaction. */
final class LocalHistory {
    /**
     * What an executor can allocate in a second, and so after its last report to a witness. It includes the {@link
     * ShardMetadata#RESERVED_ID_COUNT} IDs of early grants.
     */
    private static final long MAX_UNREPORTED_ID_COUNT = 4_096_000;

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
     * Returns at most the first ID that this shard lacks of the history through lostPosition. That exceeds
     * lostPosition.lastId if that ID is of an earlier term, and this shard has it.
     */
    long findFirstLostId(HistoryPosition lostPosition) {
        HistoryPosition sameTermEnd = table.readPosition(RowKind.TERM_END, lostPosition.term());
        if (lostPosition.isInSameTerm(sameTermEnd)) {
            return sameTermEnd.lastId() + 1;
        }
        long keptLastId = 0;
        for (HistoryPosition termEnd : table.listTermEnds()) {
            // A term that began after a restore is no ancestor of lostPosition, and has higher IDs.
            HistoryPosition start = table.readPosition(RowKind.TERM_START, termEnd.term());
            boolean hasEarlierStart = start.isInSameTerm(termEnd) && start.lastId() < lostPosition.lastId();
            if (termEnd.term() < lostPosition.term() && (hasEarlierStart || termEnd.lastId() < lostPosition.lastId())) {
                keptLastId = termEnd.lastId();
            }
        }
        return keptLastId + 1;
    }

    /** Adds this term's start to the first logged batch that can have allocated an ID. */
    void logTermStart() {
        if (!isTermStartLogged && metadata.canAllocateIds() && pipeline.isOpenBatchLogged()) {
            isTermStartLogged = true;
            table.writePosition(RowKind.TERM_START, termStart.term(), termStart.withLastId(metadata.getTermStartId()));
        }
    }

    /** Moves the ID counter past the IDs of lostPosition, whatever the clocks say. Returns whether that has committed. */
    boolean skipLostIds(HistoryPosition lostPosition) {
        long lastLostId = lostPosition.lastId() + MAX_UNREPORTED_ID_COUNT;
        metadata.raiseLastId(lastLostId);
        if (lastLostId <= pipeline.getCommittedLastId()) {
            return true;
        }
        // Only a batch with an effect logs the counter.
        table.writePosition(RowKind.LATEST_TERM, 0, termStart);
        return false;
    }
}
