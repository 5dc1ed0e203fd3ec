package io.hotshard.cluster.recovery;

import io.hotshard.cluster.recovery.RecoveryStep.Action;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.Survivor;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The steps of 'recover --accept-data-loss' for one shard without a leader. The election is among the data replicas, demoted ones included. */
public final class ForcedElectionPlan {
    private final ReplicaSurvey survey;
    private final List<Integer> unusableNodeIds;

    /** The voters of the election if the shard has arbiters or too many removed nodes, and otherwise empty. */
    private final List<Integer> adoptedNodeIds;

    public ForcedElectionPlan(ReplicaSurvey wholeSurvey) {
        this(wholeSurvey, List.of());
    }

    /** remainingNodeIds are the nodes with the shard's data that run or are not removed. An empty list keeps the voters. */
    public ForcedElectionPlan(ReplicaSurvey wholeSurvey, List<Integer> remainingNodeIds) {
        Map<Integer, ReplicaStatus> statusesByNodeId = new LinkedHashMap<>(wholeSurvey.statusesByNodeId());
        statusesByNodeId.values().removeIf(status -> status.role() == ReplicaStatus.Role.ARBITER);
        this.adoptedNodeIds = selectAdoptedNodeIds(wholeSurvey, remainingNodeIds);
        this.survey = new ReplicaSurvey(
                wholeSurvey.shardId(),
                adoptedNodeIds.isEmpty() ? wholeSurvey.voterSets() : List.of(adoptedNodeIds),
                statusesByNodeId,
                wholeSurvey.leader());
        this.unusableNodeIds = Survivor.selectUnusableNodeIds(survey.statusesByNodeId());
    }

    /** A restored directory can have removed the voters of a shard whose record it had lost. They need not return. */
    private static List<Integer> selectAdoptedNodeIds(ReplicaSurvey survey, List<Integer> remainingNodeIds) {
        List<Integer> dataSet = survey.listArbiterNodeIds().isEmpty() ? List.of() : selectDataSet(survey);
        List<List<Integer>> voterSets = dataSet.isEmpty() ? survey.voterSets() : List.of(dataSet);
        return remainingNodeIds.isEmpty() || ReplicaSurvey.isMajority(voterSets, remainingNodeIds)
                ? dataSet
                : remainingNodeIds;
    }

    /** Of the halves of a joint change, prefers one with a running majority, and then the one with the most recent log. */
    private static List<Integer> selectDataSet(ReplicaSurvey survey) {
        return Collections.max(
                survey.listDataSets(),
                Comparator.<List<Integer>, Boolean>comparing(nodeIds -> ReplicaSurvey.isMajority(
                                List.of(nodeIds), survey.statusesByNodeId().keySet()))
                        .thenComparingLong(nodeIds -> survey.findLatestLog(nodeIds)
                                .map(ReplicaStatus::lastTerm)
                                .orElse(0L))
                        .thenComparingLong(nodeIds -> survey.findLatestLog(nodeIds)
                                .map(ReplicaStatus::lastIndex)
                                .orElse(0L)));
    }

    /** Returns the sets of which the election needs a majority. */
    public List<List<Integer>> getVoterSets() {
        return survey.voterSets();
    }

    /** See {@link Survivor#selectUnusableNodeIds}. */
    public List<Integer> getUnusableNodeIds() {
        return unusableNodeIds;
    }

    /** Returns whether enough replicas are open for the election. */
    public boolean hasRunningMajority() {
        return ReplicaSurvey.isMajority(
                survey.voterSets(), survey.statusesByNodeId().keySet());
    }

    public boolean hasUsableData() {
        return survey.statusesByNodeId().entrySet().stream()
                .anyMatch(entry -> entry.getValue().lastIndex() > 0 && !unusableNodeIds.contains(entry.getKey()));
    }

    /** Returns the nodes to force, in order. */
    public List<Integer> selectForcedNodeIds() {
        List<Survivor> survivors = survey.statusesByNodeId().entrySet().stream()
                .map(entry -> createSurvivor(entry.getKey(), entry.getValue()))
                .toList();
        return Survivor.selectForcedNodeIds(survey.voterSets(), survivors);
    }

    /** Returns the first steps. If there are any, the election needs the plan of a survey that follows them. */
    public List<RecoveryStep> listAbandonmentSteps() {
        return unusableNodeIds.stream()
                .map(nodeId -> createStep(nodeId, Action.ABANDON_REPLICA))
                .toList();
    }

    public List<RecoveryStep> listElectionSteps() {
        // A replica that an interrupted recovery has forced could complete a majority without the most recent log.
        Stream<RecoveryStep> cancellations = survey.statusesByNodeId().keySet().stream()
                .map(nodeId -> createStep(nodeId, Action.CANCEL_FORCED_VERIFICATION));
        Stream<RecoveryStep> verifications = selectForcedNodeIds().stream()
                .map(nodeId -> needsVoters(nodeId)
                        ? new RecoveryStep(survey.shardId(), nodeId, Action.ADOPT_VOTERS, adoptedNodeIds)
                        : createStep(nodeId, Action.FORCE_VERIFICATION));
        return Stream.concat(cancellations, verifications).toList();
    }

    /** Returns whether nodeId must be able to stand among other voters than those of its log. */
    private boolean needsVoters(int nodeId) {
        if (!hasUsableData()) {
            return true;
        }
        return Objects.requireNonNull(survey.statusesByNodeId().get(nodeId)).lastIndex() > 0
                && (!adoptedNodeIds.isEmpty()
                        || survey.statusesByNodeId().values().stream()
                                .filter(status -> status.membership().index() > 0)
                                .noneMatch(status ->
                                        status.membership().listVoterSets().equals(survey.voterSets())));
    }

    private Survivor createSurvivor(int nodeId, ReplicaStatus status) {
        boolean rejoining = status.role() == ReplicaStatus.Role.REJOINING || survey.isExcluded(nodeId);
        return new Survivor(nodeId, survey.isVerified(nodeId), rejoining, status.lastTerm(), status.lastIndex());
    }

    private RecoveryStep createStep(int nodeId, Action action) {
        return new RecoveryStep(survey.shardId(), nodeId, action, List.of());
    }
}
