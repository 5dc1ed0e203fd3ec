package io.hotshard.cluster.recovery;

import io.hotshard.cluster.recovery.RecoveryStep.Action;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.Survivor;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The steps of 'recover --accept-data-loss' for one shard without a leader. */
public final class ForcedElectionPlan {
    private final ReplicaSurvey survey;
    private final List<Integer> unusableNodeIds;

    public ForcedElectionPlan(ReplicaSurvey survey) {
        this.survey = survey;
        this.unusableNodeIds = Survivor.selectUnusableNodeIds(survey.statusesByNodeId());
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
                .map(nodeId ->
                        createStep(nodeId, needsVoters(nodeId) ? Action.ADOPT_VOTERS : Action.FORCE_VERIFICATION));
        return Stream.concat(cancellations, verifications).toList();
    }

    /** Returns whether nodeId must be able to stand among the directory's voters, and not among those of its log. */
    private boolean needsVoters(int nodeId) {
        if (!hasUsableData()) {
            return true;
        }
        return Objects.requireNonNull(survey.statusesByNodeId().get(nodeId)).lastIndex() > 0
                && survey.statusesByNodeId().values().stream()
                        .filter(status -> status.membership().index() > 0)
                        .noneMatch(status -> status.membership().listVoterSets().equals(survey.voterSets()));
    }

    private Survivor createSurvivor(int nodeId, ReplicaStatus status) {
        boolean rejoining = status.role() == ReplicaStatus.Role.REJOINING || survey.isExcluded(nodeId);
        return new Survivor(nodeId, survey.isVerified(nodeId), rejoining, status.lastTerm(), status.lastIndex());
    }

    private RecoveryStep createStep(int nodeId, Action action) {
        return new RecoveryStep(survey.shardId(), nodeId, action, List.of());
    }
}
