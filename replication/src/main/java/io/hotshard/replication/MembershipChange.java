package io.hotshard.replication;

import io.hotshard.protocol.Frames;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a leader through a change of voters: learners, the joint entry, a handover if the leader is outgoing, and the
 * final entry. Learners exist only in the leader's memory. From the joint entry on, any leader completes the change.
 */
final class MembershipChange {
    /** A handover pauses the shard, so one that failed is repeated after this many election timeouts. */
    private static final int HANDOVER_RETRY_FACTOR = 5;

    private record Target(long version, Members members) {}

    private final ReplicaContext context;
    private final Replicators replicators;
    private final LeadershipTransfer transfer;
    private final Consumer<Configuration> configurationAppender;

    /** The change that is in its learner stage. */
    private @Nullable Target target;

    private long preferredOnlyUntilNs;
    private long nextHandoverNs;

    MembershipChange(
            ReplicaContext context,
            Replicators replicators,
            LeadershipTransfer transfer,
            Consumer<Configuration> configurationAppender) {
        this.context = context;
        this.replicators = replicators;
        this.transfer = transfer;
        this.configurationAppender = configurationAppender;
        preferredOnlyUntilNs = context.getNowNs();
        nextHandoverNs = context.getNowNs();
    }

    /** See {@link Replica#changeMembership}. The leader must have committed an entry of its term. */
    boolean requestChange(long version, Members members) {
        Configuration configuration = context.membership.getConfiguration();
        Target request = new Target(version, members);
        Target latest = target != null ? target : new Target(configuration.version(), configuration.getMembers());
        if (version <= latest.version() || !context.membership.isSettled(context.applier.getCommitIndex())) {
            return request.equals(latest);
        }
        if (changesRole(members)) {
            return false;
        }
        target = request;
        updateLinks(members);
        return true;
    }

    /** A node has one replica of a shard, so an arbiter must leave before its node can store the data, and conversely. */
    private boolean changesRole(Members members) {
        Configuration configuration = context.membership.getConfiguration();
        return members.listNodeIds().stream()
                .filter(context.membership::isMember)
                .anyMatch(nodeId -> members.isArbiter(nodeId) != configuration.isArbiter(nodeId));
    }

    /** Takes the next step if it is due. Responses and heartbeats prompt the polls, so there is no deadline. */
    void poll() {
        Configuration configuration = context.membership.getConfiguration();
        if ((target == null && !configuration.isJoint())
                || !context.applier.isLeading()
                || configuration.index() > context.applier.getCommitIndex()
                || transfer.isInProgress()) {
            return;
        }
        long nextIndex = context.log.getLastIndex() + 1;
        if (target != null) {
            if (isReady(target.members().voterNodeIds())
                    && isReady(target.members().dataNodeIds())) {
                appendConfiguration(configuration.createJoint(nextIndex, target.version(), target.members()));
            }
        } else if (configuration.dataNodeIds().contains(context.options.nodeId())) {
            appendConfiguration(configuration.createFinal(nextIndex));
        } else {
            handOver(configuration.voterNodeIds().getFirst());
        }
    }

    /** Returns whether each learner among nodeIds has caught up, and a majority could store the joint entry at once. */
    private boolean isReady(List<Integer> nodeIds) {
        int readyCount = 0;
        for (int nodeId : nodeIds) {
            Replicator replicator = replicators.findReplicator(nodeId);
            if (replicator == null || (replicator.isVerified() && replicator.hasBoundedLag())) {
                readyCount++;
            } else if (replicator.isLearner()) {
                return false;
            }
        }
        return readyCount >= Quorum.getMajoritySize(nodeIds.size());
    }

    private void appendConfiguration(Configuration configuration) {
        target = null;
        preferredOnlyUntilNs = context.getNowNs() + context.heartbeatIntervalNs;
        configurationAppender.accept(configuration);
        updateLinks(null);
    }

    /** The successor appends the final entry, so a leader is always a member of its latest configuration. */
    private void handOver(int preferredNodeId) {
        long nowNs = context.getNowNs();
        if (nowNs >= nextHandoverNs
                && (transfer.startHandover(preferredNodeId)
                        || (nowNs >= preferredOnlyUntilNs && transfer.startHandover(Frames.NO_NODE)))) {
            nextHandoverNs = nowNs + HANDOVER_RETRY_FACTOR * context.electionTimeoutNs;
        }
    }

    private void updateLinks(@Nullable Members members) {
        replicators.updateLinks(members, (nodeId, isArbiter) -> Replicator.createProbing(context, nodeId, isArbiter));
    }
}
