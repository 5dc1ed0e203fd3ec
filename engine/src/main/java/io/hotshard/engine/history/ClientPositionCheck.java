package io.hotshard.engine.history;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.RateLimitedLog;
import org.slf4j.LoggerFactory;

/**
 * Fails the calls of a client that has seen a position which this shard lacks. A deposed leader lacks its successor's
 * positions too, so the error waits in the open batch until a quorum has confirmed this leader. A position can be forged, so
 * it changes no replicated state and affects no other call.
 */
public final class ClientPositionCheck {
    private static final long WARNING_DURATION_MS = 600_000;

    private final int shardId;
    private final LocalHistory localHistory;
    private final CommitPipeline pipeline;
    private final HistoryPosition termStart;
    private final byte[] missingReply;
    private final byte[] lostReply;
    private final RateLimitedLog log = new RateLimitedLog(
            LoggerFactory.getLogger(ClientPositionCheck.class)::warn, "A client has seen a missing commit");

    /** Saves the lookup for the other calls of a frame. */
    private HistoryPosition lastContainedPosition = HistoryPosition.NONE;

    private long lastReportedBatchNumber = -1;
    private long warningEndMs = Long.MIN_VALUE;

    ClientPositionCheck(int shardId, LocalHistory localHistory, CommitPipeline pipeline) {
        this.shardId = shardId;
        this.localHistory = localHistory;
        this.pipeline = pipeline;
        this.termStart = localHistory.getCommittedPosition();
        this.missingReply = encodeError(
                ErrorCode.COMMIT_MISSING, "lacks a commit that this client has seen; see 'hotshard status'");
        this.lostReply = encodeError(
                ErrorCode.COMMIT_LOST,
                "was recovered without a commit that this client has seen; its earlier results may be lost");
    }

    /** Returns false if it has answered the current call of frame. */
    public boolean admitCall(ClientConnection connection, CallFrame frame, long nowNs) {
        return !frame.hasSeenOtherTerm(termStart)
                || admitCall(connection, frame.getCallId(), frame.getSeenPosition(), nowNs);
    }

    /** Returns false if it has answered callId. */
    public boolean admitCall(ClientConnection connection, int callId, HistoryPosition seenPosition, long nowNs) {
        if (seenPosition.equals(lastContainedPosition) || localHistory.containsPosition(seenPosition)) {
            lastContainedPosition = seenPosition;
            return true;
        }
        boolean isAccepted = localHistory.isLossAccepted(seenPosition);
        byte[] reply = isAccepted ? lostReply : missingReply;
        pipeline.addReply(connection, callId, reply, 0, reply.length);
        if (!isAccepted && lastReportedBatchNumber != pipeline.getOpenBatchNumber()) {
            lastReportedBatchNumber = pipeline.getOpenBatchNumber();
            pipeline.runAfterCommit(() -> reportMissingCommit(seenPosition, nowNs));
        }
        return false;
    }

    /** Returns whether a call has recently got COMMIT_MISSING. */
    boolean hasMissingCommit() {
        return localHistory.getTimeMs() < warningEndMs;
    }

    private byte[] encodeError(ErrorCode code, String reason) {
        return new CallError(code, Outcome.UNKNOWN, "shard " + shardId + " " + reason).encodeReply();
    }

    private void reportMissingCommit(HistoryPosition seenPosition, long nowNs) {
        warningEndMs = localHistory.getTimeMs() + WARNING_DURATION_MS;
        log.logWarning(nowNs, () -> "shardId=" + shardId + " seenPosition=" + seenPosition);
    }
}
