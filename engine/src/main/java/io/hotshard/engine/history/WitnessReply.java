package io.hotshard.engine.history;

import io.hotshard.protocol.HistoryPosition;

/**
 * A witness's answer to the {@link WitnessReport} of reportedPosition.
 *
 * @param isContinuous whether the witness's process has recorded a checked position of the shard and has been a witness
 *     ever since, so that recordedPosition neither comes from a restored file nor predates a displacement
 * @param lastScheduledCallId the highest of all the reports that the witness has recorded, or 0
 */
public record WitnessReply(
        int shardId,
        HistoryPosition reportedPosition,
        HistoryPosition recordedPosition,
        boolean isContinuous,
        long directoryVersion,
        long lastScheduledCallId) {}
