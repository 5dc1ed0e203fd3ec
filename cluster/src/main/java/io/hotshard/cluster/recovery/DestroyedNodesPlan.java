package io.hotshard.cluster.recovery;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.recovery.RecoveryStep.Action;
import io.hotshard.replication.ReplicaStatus;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The next steps of 'recover --destroyed-nodes' for one shard. They start no recovery epoch, so witnesses and other shards
 * still detect a loss. A restart or an election can undo them, and a new leader waits for its witnesses, so the caller
 * surveys and plans again until the shard serves.
 */
public final class DestroyedNodesPlan {
    private final ReplicaSurvey survey;
    private final Set<Integer> runningNodeIds;
    private final List<Integer> missingNodeIds;

    public DestroyedNodesPlan(ReplicaSurvey survey, Set<Integer> runningNodeIds) {
        this.survey = survey;
        this.runningNodeIds = runningNodeIds;
        this.missingNodeIds = listAwaitedNodeIds(survey).stream()
                .filter(nodeId ->
                        !runningNodeIds.contains(nodeId) || (survey.leader() == null && survey.isExcluded(nodeId)))
                .toList();
    }

    /** Returns the nodes for which the shard waits, and that are stopped or run without their replica's directory. */
    public List<Integer> getMissingNodeIds() {
        return missingNodeIds;
    }

    /** Returns whether the voters that are not missing are a majority, and the remaining replicas have every commit. */
    public boolean hasRemainingMajority() {
        List<Integer> remainingNodeIds = survey.listVoterNodeIds().stream()
                .filter(nodeId -> !missingNodeIds.contains(nodeId))
                .toList();
        return ReplicaSurvey.isMajority(survey.voterSets(), remainingNodeIds)
                && (survey.leader() != null || survey.listArbiterNodeIds().isEmpty() || hasDataForArbiters());
    }

    /** An arbiter only proves which entries can be committed, so intact data replicas must have them. */
    private boolean hasDataForArbiters() {
        List<Integer> dataNodeIds = selectIntactNodeIds(survey.listDataNodeIds());
        Optional<ReplicaStatus> arbiter = survey.findLatestLog(selectIntactNodeIds(survey.listArbiterNodeIds()));
        return ReplicaSurvey.isMajority(survey.listDataSets(), dataNodeIds)
                && (arbiter.isEmpty() || dataNodeIds.stream().anyMatch(nodeId -> canReachLog(nodeId, arbiter.get())));
    }

    /** A replica that is still loading can have any log. */
    private boolean canReachLog(int nodeId, ReplicaStatus arbiter) {
        ReplicaStatus status = survey.statusesByNodeId().get(nodeId);
        return status == null || ReplicaSurvey.LOG_RECENCY.compare(status, arbiter) >= 0;
    }

    private List<Integer> selectIntactNodeIds(List<Integer> nodeIds) {
        return nodeIds.stream()
                .filter(nodeId -> runningNodeIds.contains(nodeId) && !survey.isExcluded(nodeId))
                .toList();
    }

    public boolean canResumeWithout(Collection<Integer> destroyedNodeIds) {
        return destroyedNodeIds.containsAll(missingNodeIds) && hasRemainingMajority();
    }

    public List<RecoveryStep> listSteps(Collection<Integer> destroyedNodeIds) {
        List<Integer> waivedNodeIds =
                missingNodeIds.stream().filter(destroyedNodeIds::contains).toList();
        ShardStatus leader = survey.leader();
        if (waivedNodeIds.isEmpty() || (leader == null && !canResumeWithout(destroyedNodeIds))) {
            return List.of();
        }
        if (leader != null) {
            return List.of(new RecoveryStep(survey.shardId(), leader.nodeId(), Action.WAIVE_WITNESSES, waivedNodeIds));
        }
        return survey.statusesByNodeId().keySet().stream()
                .filter(nodeId -> !waivedNodeIds.contains(nodeId))
                .map(nodeId -> new RecoveryStep(survey.shardId(), nodeId, Action.WAIVE_VOTERS, waivedNodeIds))
                .toList();
    }

    private static List<Integer> listAwaitedNodeIds(ReplicaSurvey survey) {
        ShardStatus leader = survey.leader();
        if (leader != null) {
            return leader.history().witnesses().awaitedNodeIds();
        }
        List<Integer> voterNodeIds = survey.listVoterNodeIds();
        List<Integer> verifiedNodeIds =
                voterNodeIds.stream().filter(survey::isVerified).toList();
        return ReplicaSurvey.isMajority(survey.voterSets(), verifiedNodeIds) ? List.of() : voterNodeIds;
    }
}
