package io.hotshard.engine.history;

import static io.hotshard.engine.history.WitnessCheckState.AWAITING_WITNESSES;
import static io.hotshard.engine.history.WitnessCheckState.CHECKED;
import static io.hotshard.engine.history.WitnessCheckState.LOSS_DETECTED;
import static io.hotshard.engine.history.WitnessCheckState.NEW_HISTORY;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.history.HistoryTable.LoggedCheck;
import io.hotshard.engine.history.HistoryTable.RowKind;
import io.hotshard.protocol.HistoryPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a leader's history with the positions that the witnesses have recorded. A shard that lacks one serves nothing
 * until it is recovered. A shard that has resumed without a verified majority may have been restored from copies, so it
 * first needs the answer of a continuous witness, or of every witness that an operator has not declared destroyed.
 * journal/design/shard-history.md gives the argument.
 */
public final class WitnessCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessCheck.class);

    /** How long the shard waits for answers that it does not need, since any of them can show a loss. */
    private static final long OPTIONAL_REPLY_TIMEOUT_NS = 2_000_000_000L;

    private static final long WARNING_INTERVAL_NS = 60_000_000_000L;
    private static final long UNKNOWN_ID = Long.MAX_VALUE;

    private final int shardId;
    private final LocalHistory localHistory;
    private final HistoryTable table;
    private final CommitPipeline pipeline;
    private final Witnesses witnesses;
    private final WitnessReporter reporter;
    private final Set<Integer> continuousNodeIds = new HashSet<>();
    private final NavigableSet<Integer> destroyedNodeIds = new TreeSet<>();
    private final NavigableSet<Integer> conflictingNodeIds = new TreeSet<>();
    /** A deposed leader lacks its successor's history too, so only the commit of a conflict proves a loss. */
    private final NavigableSet<Integer> committedConflictNodeIds = new TreeSet<>();
    /** The witnesses of a second history that began after this shard last resumed, and whether a quorum has confirmed that. */
    private final NavigableMap<Integer, Boolean> forkConfirmationsByNodeId = new TreeMap<>();

    private WitnessCheckState state;
    private @Nullable LoggedCheck loggedCheck;
    /** See {@link LoggedCheck}. */
    private long resumeLastId = UNKNOWN_ID;
    /** When this leader became able to send reports. */
    private long startNs;

    private long nextWarningNs = Long.MIN_VALUE;
    private long minDirectoryVersion;
    private List<Integer> awaitedShardIds = List.of();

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
        loggedCheck = table.readWitnessCheck();
        if (!conflictingNodeIds.isEmpty()) {
            state = LOSS_DETECTED;
        } else if (witnesses.getNodeIds().isEmpty()) {
            state = CHECKED;
        } else if (localHistory.isFirstTerm() || localHistory.startsRecoveryEpoch()) {
            // The replies show a shard that was created again, and the IDs that a recovered one has lost.
            state = NEW_HISTORY;
        } else if (loggedCheck != null && loggedCheck.timelineId() == timelineId) {
            state = loggedCheck.state();
            resumeLastId = loggedCheck.resumeLastId();
            destroyedNodeIds.addAll(loggedCheck.destroyedNodeIds());
        } else {
            state = AWAITING_WITNESSES;
        }
        checkInvariants();
        logProgress(timelineId);
    }

    /** Returns whether the shard must serve nothing. */
    public boolean isSuspended() {
        return state != CHECKED;
    }

    public void handleReply(int nodeId, WitnessReply reply, long directoryVersion) {
        if (!localHistory.isInCurrentTerm(reply.reportedPosition()) || conflictingNodeIds.contains(nodeId)) {
            return;
        }
        HistoryPosition recorded = reply.recordedPosition();
        boolean isMissing = !localHistory.containsPosition(recorded);
        if (isMissing || state == NEW_HISTORY) {
            // A recovery's first leader can have replaced the record, and failed before its own skip committed.
            localHistory.skipLostScheduledCallIds(reply.lastScheduledCallId());
        }
        if (isMissing) {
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
            minDirectoryVersion = Math.max(minDirectoryVersion, reply.directoryVersion());
            if (reply.isContinuous()) {
                continuousNodeIds.add(nodeId);
            }
        }
        reporter.confirmRecord(nodeId, recorded, state == CHECKED, directoryVersion);
    }

    /**
     * Ends the present wait for the witnesses among nodeIds, which an operator has declared destroyed. They still get
     * reports, so one that returns with a lost position stops the shard, and a later wait includes them again.
     */
    public void waiveWitnesses(List<Integer> nodeIds) {
        if (state == AWAITING_WITNESSES) {
            destroyedNodeIds.addAll(nodeIds);
        }
    }

    /** A witness that restarts is continuous only from its next report, which an idle shard would send seconds later. */
    public void handleDisconnect(int nodeId) {
        if (state == CHECKED) {
            reporter.forgetRecord(nodeId);
        }
    }

    /** Evaluates the answers. unconfirmedShardIds supplies {@link WitnessStatus#awaitedShardIds}. */
    public void continueCheck(
            long timelineId, long directoryVersion, Supplier<List<Integer>> unconfirmedShardIds, long nowNs) {
        if (!localHistory.isTermStarted()) {
            startNs = nowNs;
            return;
        }
        if (state.isWaiting()) {
            awaitedShardIds = unconfirmedShardIds.get();
            if (canEndWait(directoryVersion, nowNs)) {
                transitionTo(CHECKED);
            } else if (nowNs - startNs >= OPTIONAL_REPLY_TIMEOUT_NS && nowNs >= nextWarningNs) {
                nextWarningNs = nowNs + WARNING_INTERVAL_NS;
                LOGGER.warn(
                        "shardId={} serves nothing until it has checked for lost commits; awaitedNodeIds={} awaitedShardIds={}",
                        shardId,
                        listAwaitedNodeIds(),
                        awaitedShardIds);
            }
        }
        if (state == CHECKED) {
            resumeLastId = Math.min(resumeLastId, localHistory.getLastId());
        }
        // A timeline that starts during this term has lost nothing, since this leader has every commit.
        logProgress(timelineId);
    }

    /** Must follow each release of committed batches, so that a witness learns of a commit when its clients do. */
    public void sendDueReports(long directoryVersion, long nowNs) {
        if (localHistory.isTermStarted()) {
            reporter.sendDueReports(state, directoryVersion, nowNs);
        }
    }

    WitnessStatus getStatus() {
        NavigableSet<Integer> nodeIds = new TreeSet<>(committedConflictNodeIds);
        forkConfirmationsByNodeId.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .forEach(nodeIds::add);
        return state == AWAITING_WITNESSES
                ? new WitnessStatus(state, listAwaitedNodeIds(), awaitedShardIds, List.of())
                : new WitnessStatus(state, List.of(), List.of(), List.copyOf(nodeIds));
    }

    private boolean canEndWait(long directoryVersion, long nowNs) {
        boolean areRangesConfirmed = directoryVersion >= minDirectoryVersion && awaitedShardIds.isEmpty();
        if (areRangesConfirmed && listAwaitedNodeIds().isEmpty()) {
            // Nodes that were added since the shard last served can have displaced every witness that has a record.
            return witnesses.getFormerNodeIds().stream()
                            .allMatch(nodeId -> reporter.hasAnswered(nodeId) || destroyedNodeIds.contains(nodeId))
                    || nowNs - startNs >= OPTIONAL_REPLY_TIMEOUT_NS;
        }
        return nowNs - startNs >= OPTIONAL_REPLY_TIMEOUT_NS
                && (state == NEW_HISTORY || (areRangesConfirmed && hasContinuousWitness()));
    }

    /** A node that only a restored, older directory lists as a witness has missed the reports since it ceased to be one. */
    private boolean hasContinuousWitness() {
        return witnesses.getNodeIds().stream().anyMatch(continuousNodeIds::contains);
    }

    private List<Integer> listAwaitedNodeIds() {
        return witnesses.getNodeIds().stream()
                .filter(nodeId -> !reporter.hasAnswered(nodeId) && !destroyedNodeIds.contains(nodeId))
                .sorted()
                .toList();
    }

    private void transitionTo(WitnessCheckState nextState) {
        if (!state.allowsTransitionTo(nextState)) {
            throw new IllegalStateException(
                    "the witness check of shardId=" + shardId + " cannot go from " + state + " to " + nextState);
        }
        state = nextState;
        destroyedNodeIds.clear();
        checkInvariants();
    }

    private void checkInvariants() {
        if ((state == LOSS_DETECTED) == conflictingNodeIds.isEmpty()
                || (state != AWAITING_WITNESSES && !destroyedNodeIds.isEmpty())
                || (state.isWaiting() && resumeLastId != UNKNOWN_ID)) {
            throw new IllegalStateException("the witness check of shardId=" + shardId + " has state=" + state
                    + " with conflictingNodeIds=" + conflictingNodeIds + ", destroyedNodeIds=" + destroyedNodeIds
                    + " and resumeLastId=" + resumeLastId);
        }
    }

    private void logProgress(long timelineId) {
        LoggedCheck check = new LoggedCheck(timelineId, state, resumeLastId, List.copyOf(destroyedNodeIds));
        if (!check.equals(loggedCheck)) {
            loggedCheck = check;
            table.writeWitnessCheck(check);
        }
    }

    /** IDs follow the clocks, so a later position was not lost in this shard's last restart. Copies of it have committed that. */
    private void handleMissingPosition(int nodeId, HistoryPosition position) {
        if (isSuspended() || IdEpochs.getCounter(position.lastId()) <= IdEpochs.getCounter(resumeLastId)) {
            logConflict(nodeId, position);
        } else if (forkConfirmationsByNodeId.putIfAbsent(nodeId, false) == null) {
            reporter.forgetRecord(nodeId);
            pipeline.runAfterCommit(() -> forkConfirmationsByNodeId.replace(nodeId, true));
        }
    }

    private void logConflict(int nodeId, HistoryPosition lostPosition) {
        conflictingNodeIds.add(nodeId);
        transitionTo(LOSS_DETECTED);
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
