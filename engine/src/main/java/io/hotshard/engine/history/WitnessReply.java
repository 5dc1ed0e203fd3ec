package io.hotshard.engine.history;

import io.hotshard.protocol.HistoryPosition;

/**
 * A witness's answer to the {@link WitnessReport} of reportedPosition.
 *
 * @param isContinuous whether the witness's process has recorded a checked position of the shard, so that
 *     recordedPosition does not come from a restored file
 * @param lastScheduledCallId the highest of all the reports that the witness has recorded, or 0
 */
public record WitnessReply(
        int shardId,
        HistoryPosition reportedPosition,
        HistoryPosition recordedPosition,
        boolean isContinuous,
        long directoryVersion,
        long lastScheduledCallId) {}
