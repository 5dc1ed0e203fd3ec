package io.hotshard.engine.history;

import static io.hotshard.protocol.HistoryPosition.NONE;

import io.hotshard.protocol.HistoryPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Sends a leader's committed position to the witnesses: each one on a quiet shard, and four a second on a busy one. */
final class WitnessReporter {
    private static final long REPORT_INTERVAL_NS = 250_000_000;
    private static final int MAX_BURST_COUNT = 8;

    /** Reaches a witness that was down, or has lost its record, while the shard is idle. */
    private static final long IDLE_INTERVAL_NS = 10_000_000_000L;

    private final int shardId;
    private final LocalHistory localHistory;
    private final Witnesses witnesses;
    private final BooleanSupplier isSuspended;

    /** The last record of each witness that this leader has checked. */
    private final Map<Integer, HistoryPosition> confirmedPositionsByNodeId = new HashMap<>();

    private long reportedLastId;
    private boolean reportedIsChecked;

    /** A token bucket: each report advances this by one interval. */
    private long budgetTimeNs = Long.MIN_VALUE;

    private long nextRetryNs = Long.MIN_VALUE;
    private long nextIdleReportNs = Long.MIN_VALUE;

    WitnessReporter(int shardId, LocalHistory localHistory, Witnesses witnesses, BooleanSupplier isSuspended) {
        this.isSuspended = isSuspended;
        this.shardId = shardId;
        this.localHistory = localHistory;
        this.witnesses = witnesses;
    }

    boolean hasAnswered(int nodeId) {
        return confirmedPositionsByNodeId.containsKey(nodeId);
    }

    /** Repeats the report to nodeId until its record is confirmed again. */
    void forgetRecord(int nodeId) {
        confirmedPositionsByNodeId.remove(nodeId);
    }

    /** The shard must have position, or an operator must have accepted its loss. */
    void confirmRecord(int nodeId, HistoryPosition position, boolean isChecked, long directoryVersion) {
        boolean isNew = !position.equals(confirmedPositionsByNodeId.put(nodeId, position));
        if (isNew && !localHistory.isInCurrentTerm(position)) {
            sendReport(nodeId, isChecked, directoryVersion);
        }
    }

    void sendDueReports(WitnessCheckState state, long directoryVersion, long nowNs) {
        boolean isChecked = state == WitnessCheckState.CHECKED;
        long lastId = localHistory.getCommittedLastId();
        boolean hasChanged = lastId != reportedLastId || isChecked != reportedIsChecked;
        boolean isDue = hasChanged ? nowNs >= budgetTimeNs : nowNs >= nextIdleReportNs;
        if (!isDue && nowNs < nextRetryNs) {
            return;
        }
        nextRetryNs = nowNs + REPORT_INTERVAL_NS;
        if (isDue) {
            reportedLastId = lastId;
            reportedIsChecked = isChecked;
            budgetTimeNs = Math.max(budgetTimeNs, nowNs - MAX_BURST_COUNT * REPORT_INTERVAL_NS) + REPORT_INTERVAL_NS;
            nextIdleReportNs = nowNs + IDLE_INTERVAL_NS;
        }
        for (int nodeId : witnesses.getNodeIds()) {
            if (isDue || needsReply(nodeId)) {
                sendReport(nodeId, isChecked, directoryVersion);
            }
        }
        if (state == WitnessCheckState.AWAITING_WITNESSES) {
            for (int nodeId : witnesses.getFormerNodeIds()) {
                if (!hasAnswered(nodeId)) {
                    sendReport(nodeId, isChecked, directoryVersion);
                }
            }
        }
    }

    private boolean needsReply(int nodeId) {
        return !localHistory.isInCurrentTerm(confirmedPositionsByNodeId.getOrDefault(nodeId, NONE));
    }

    private void sendReport(int nodeId, boolean isChecked, long directoryVersion) {
        boolean needsReply = needsReply(nodeId);
        HistoryPosition confirmed = needsReply ? confirmedPositionsByNodeId.getOrDefault(nodeId, NONE) : NONE;
        witnesses.sendReport(
                nodeId,
                new WitnessReport(
                        shardId,
                        localHistory.getCommittedPosition(),
                        confirmed,
                        isChecked,
                        isSuspended.getAsBoolean(),
                        needsReply,
                        directoryVersion,
                        localHistory.getLastScheduledCallId()));
    }
}
