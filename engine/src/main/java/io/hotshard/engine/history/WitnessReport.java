package io.hotshard.engine.history;

import io.hotshard.protocol.HistoryPosition;

/**
 * From a shard's leader to a witness, which is a node that records the shard's committed position.
 *
 * @param confirmedPosition the witness's record of an earlier term, which the leader has checked, or NONE
 * @param isChecked whether the shard has completed its {@link WitnessCheck}
 * @param isSuspended whether the shard serves nothing. Its term is then not recorded, since later copies may replace it.
 * @param needsReply whether the witness must reply even if it records position
 */
public record WitnessReport(
        int shardId,
        HistoryPosition position,
        HistoryPosition confirmedPosition,
        boolean isChecked,
        boolean isSuspended,
        boolean needsReply,
        long directoryVersion,
        long lastScheduledCallId) {
    /** Returns the record that follows recordedPosition. Only a leader that has checked a term's record replaces it. */
    public HistoryPosition advanceRecord(HistoryPosition recordedPosition) {
        boolean isAdvanced = position.isInSameTerm(recordedPosition)
                ? position.lastId() > recordedPosition.lastId()
                : !isSuspended
                        && (recordedPosition.equals(HistoryPosition.NONE)
                                || recordedPosition.equals(confirmedPosition));
        return isAdvanced ? position : recordedPosition;
    }

    /** Returns whether recordedPosition is of the sender's term. */
    public boolean matchesRecord(HistoryPosition recordedPosition) {
        return position.isInSameTerm(recordedPosition);
    }
}
