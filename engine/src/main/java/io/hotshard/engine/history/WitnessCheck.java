package io.hotshard.engine.history;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.history.HistoryTable.CheckedTimeline;
import io.hotshard.engine.history.HistoryTable.RowKind;
import io.hotshard.protocol.HistoryPosition;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a leader's history with the positions that the witnesses have recorded. A shard that lacks one serves nothing
 * until it is recovered. A shard that has resumed without a verified majority may have been restored from copies, so it
 * also waits for the answers, for a bounded time. journal/design/shard-history.md gives the argument.
 */
public final class WitnessCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessCheck.class);

    /** The time within which a running witness is expected to answer. */
    private static final long REPLY_TIMEOUT_NS = 2_000_000_000L;

    /** The wait for witnesses that are down, if they may be all that was not restored. */
    private static final long START_TIMEOUT_NS = 30_000_000_000L;

    private static final long UNKNOWN_ID = Long.MAX_VALUE;

    private final int shardId;
    private final LocalHistory localHistory;
    private final HistoryTable table;
    private final CommitPipeline pipeline;
    private final Witnesses witnesses;
    private final WitnessReporter reporter;
    private final NavigableSet<Integer> conflictingNodeIds = new TreeSet<>();

    /** A deposed leader lacks its successor's history too, so only the commit of a conflict proves a loss. */
    private final NavigableSet<Integer> committedConflictNodeIds = new TreeSet<>();

    /** The witnesses of a second history that began after this shard last resumed, and whether a quorum has confirmed that. */
    private final NavigableMap<Integer, Boolean> forkConfirmationsByNodeId = new TreeMap<>();

    private @Nullable CheckedTimeline loggedTimeline;

    /** See {@link CheckedTimeline}. */
    private long resumeLastId = UNKNOWN_ID;

    /** When this leader became able to send reports. */
    private long startNs;

    private boolean isOpen;
    private boolean isWaiting;
    private boolean hasContinuousWitness;
    private long minDirectoryVersion;

    WitnessCheck(
            int shardId,
            LocalHistory localHistory,
            HistoryTable table,
            CommitPipeline pipeline,
            Witnesses witnesses,
            long timelineId,
            long nowNs) {
        this.shardId = shardId;
        this.localHistory = localHistory;
        this.table = table;
        this.pipeline = pipeline;
        this.witnesses = witnesses;
        this.reporter = new WitnessReporter(shardId, localHistory, witnesses, this::isSuspended);
        this.startNs = nowNs;
        for (int nodeId : table.listShardIds(RowKind.WITNESS_CONFLICT)) {
            if (localHistory.isLossAccepted(table.readPosition(RowKind.WITNESS_CONFLICT, nodeId))) {
                table.deletePosition(RowKind.WITNESS_CONFLICT, nodeId);
            } else {
                conflictingNodeIds.add(nodeId);
                committedConflictNodeIds.add(nodeId);
            }
        }
        loggedTimeline = table.readCheckedTimeline();
        if (witnesses.getNodeIds().isEmpty()) {
            logTimeline(timelineId);
        } else if (localHistory.isFirstTerm() || localHistory.startsRecoveryEpoch()) {
            // The replies show a shard that was created again, and the IDs that a recovered one has lost.
            isWaiting = true;
            logTimeline(timelineId);
        } else if (loggedTimeline != null && loggedTimeline.timelineId() == timelineId) {
            isWaiting = loggedTimeline.isWaiting();
            isOpen = loggedTimeline.isOpen();
            resumeLastId = loggedTimeline.resumeLastId();
        } else {
            isWaiting = true;
            isOpen = true;
        }
    }

    /** Returns whether the shard must serve nothing. */
    public boolean isSuspended() {
        return isWaiting || !conflictingNodeIds.isEmpty();
    }

    public void handleReply(int nodeId, WitnessReply reply, long directoryVersion) {
        if (!localHistory.isInCurrentTerm(reply.reportedPosition()) || conflictingNodeIds.contains(nodeId)) {
            return;
        }
        HistoryPosition recorded = reply.recordedPosition();
        if (!localHistory.containsPosition(recorded)) {
            if (!localHistory.isLossAccepted(recorded)) {
                handleMissingPosition(nodeId, recorded);
                return;
            }
            if (!localHistory.skipLostIds(recorded)) {
                // The report is repeated.
                return;
            }
        }
        forkConfirmationsByNodeId.remove(nodeId);
        if (!reporter.hasAnswered(nodeId)) {
            hasContinuousWitness |= reply.isContinuous();
            minDirectoryVersion = Math.max(minDirectoryVersion, reply.directoryVersion());
        }
        reporter.confirmRecord(nodeId, recorded, isChecked(), directoryVersion);
    }

    /** Evaluates the answers. areRangesConfirmed is whether every shard to which the directory assigns a range of this one has answered. */
    public void continueCheck(long timelineId, long directoryVersion, BooleanSupplier areRangesConfirmed, long nowNs) {
        if (!localHistory.isTermStarted()) {
            startNs = nowNs;
            return;
        }
        resumeLastId = Math.min(resumeLastId, localHistory.getLastId());
        if (isWaiting || isOpen) {
            evaluateAnswers(directoryVersion >= minDirectoryVersion && areRangesConfirmed.getAsBoolean(), nowNs);
        }
        if (!isWaiting) {
            // A timeline that starts during this term has lost nothing, since this leader has every commit.
            logTimeline(timelineId);
        }
    }

    /** Must follow each release of committed batches, so that a witness learns of a commit when its clients do. */
    public void sendDueReports(long directoryVersion, long nowNs) {
        if (localHistory.isTermStarted()) {
            reporter.sendDueReports(isChecked(), directoryVersion, nowNs);
        }
    }

    WitnessStatus getStatus() {
        NavigableSet<Integer> nodeIds = new TreeSet<>(committedConflictNodeIds);
        forkConfirmationsByNodeId.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .forEach(nodeIds::add);
        return new WitnessStatus(
                isSuspended(), isOpen, isOpen ? listAwaitedNodeIds() : List.of(), List.copyOf(nodeIds));
    }

    private boolean isChecked() {
        return !isOpen && !isSuspended();
    }

    private void evaluateAnswers(boolean areRangesConfirmed, long nowNs) {
        List<Integer> awaitedNodeIds = listAwaitedNodeIds();
        boolean isReplyOverdue = nowNs - startNs >= REPLY_TIMEOUT_NS;
        if (areRangesConfirmed && (awaitedNodeIds.isEmpty() || (isReplyOverdue && hasContinuousWitness))) {
            isOpen = false;
            isWaiting = false;
        } else if (isWaiting && isReplyOverdue) {
            // One node is no majority of a shard to which a range has moved. A new shard has no open check.
            boolean canResume = !isOpen || (areRangesConfirmed && awaitedNodeIds.size() == 1);
            isWaiting = !canResume && nowNs - startNs < START_TIMEOUT_NS;
            if (!isWaiting && isOpen && !isSuspended()) {
                LOGGER.warn(
                        "shardId={} resumes with an incomplete check for lost commits; awaitedNodeIds={}",
                        shardId,
                        awaitedNodeIds);
            }
        }
    }

    private List<Integer> listAwaitedNodeIds() {
        return witnesses.getNodeIds().stream()
                .filter(nodeId -> !reporter.hasAnswered(nodeId)
                        && !conflictingNodeIds.contains(nodeId)
                        && !forkConfirmationsByNodeId.containsKey(nodeId))
                .sorted()
                .toList();
    }

    private void logTimeline(long timelineId) {
        CheckedTimeline timeline = new CheckedTimeline(timelineId, isWaiting, isOpen, resumeLastId);
        if (!timeline.equals(loggedTimeline)) {
            loggedTimeline = timeline;
            table.writeCheckedTimeline(loggedTimeline);
        }
    }

    /** IDs follow the clocks, so a later position was not lost in this shard's last restart. Copies of it have committed that. */
    private void handleMissingPosition(int nodeId, HistoryPosition position) {
        if (isWaiting || position.lastId() <= resumeLastId) {
            logConflict(nodeId, position);
        } else if (forkConfirmationsByNodeId.putIfAbsent(nodeId, false) == null) {
            reporter.forgetRecord(nodeId);
            pipeline.runAfterCommit(() -> forkConfirmationsByNodeId.replace(nodeId, true));
        }
    }

    private void logConflict(int nodeId, HistoryPosition lostPosition) {
        conflictingNodeIds.add(nodeId);
        table.writePosition(RowKind.WITNESS_CONFLICT, nodeId, lostPosition);
        pipeline.runAfterCommit(() -> {
            committedConflictNodeIds.add(nodeId);
            LOGGER.error(
                    "shardId={} has lost {}, which nodeId={} knows to be committed; it serves nothing until it is recovered",
                    shardId,
                    lostPosition,
                    nodeId);
        });
    }
}
