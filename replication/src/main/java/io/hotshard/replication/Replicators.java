package io.hotshard.replication;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's links: one to each other member of the latest configuration, and one to each learner. */
final class Replicators {
    private final ReplicaContext context;
    private final Predicate<Replicator> onReadError;
    private Replicator[] replicators = {};

    /** See {@link Replicator#setReadErrorHandler} for onReadError. */
    Replicators(ReplicaContext context, Predicate<Replicator> onReadError) {
        this.onReadError = onReadError;
        this.context = context;
    }

    /** Returns the links in the order of their ranks. The caller must not modify the array. */
    Replicator[] getAll() {
        return replicators;
    }

    @Nullable
    Replicator findReplicator(int nodeId) {
        for (Replicator replicator : replicators) {
            if (replicator.getNodeId() == nodeId) {
                return replicator;
            }
        }
        return null;
    }

    /** Keeps or creates the links to the members and to targetNodeIds, and closes all others. */
    void updateLinks(List<Integer> targetNodeIds, IntFunction<Replicator> factory) {
        List<Integer> nodeIds = Stream.concat(context.membership.getMemberNodeIds().stream(), targetNodeIds.stream())
                .distinct()
                .filter(nodeId -> nodeId != context.options.nodeId())
                .toList();
        Arrays.stream(replicators)
                .filter(replicator -> !nodeIds.contains(replicator.getNodeId()))
                .forEach(Replicator::close);
        replicators = nodeIds.stream()
                .map(nodeId -> {
                    Replicator existing = findReplicator(nodeId);
                    Replicator replicator = existing != null ? existing : factory.apply(nodeId);
                    replicator.setLearner(!context.membership.isMember(nodeId));
                    replicator.setReadErrorHandler(onReadError);
                    return replicator;
                })
                .toArray(Replicator[]::new);
    }

    List<Integer> listLearnerNodeIds() {
        return Arrays.stream(replicators)
                .filter(Replicator::isLearner)
                .map(Replicator::getNodeId)
                .toList();
    }

    /** Returns how many verified followers complete a quorum. During a joint change that is taken to be all. */
    int countRequiredFollowers() {
        Configuration configuration = context.membership.getConfiguration();
        if (configuration.isJoint()) {
            return replicators.length;
        }
        boolean ownVoteCounts = context.isVerified() && context.membership.isMember(context.options.nodeId());
        return Quorum.getMajoritySize(configuration.voterNodeIds().size()) - (ownVoteCounts ? 1 : 0);
    }

    /** Returns whether the replicas that last responded, reachable or not, include a verified majority. */
    boolean hasVerifiedMajority() {
        return computeQuorumValue(
                        context.getTrust() == Trust.VERIFIED ? 1 : 0,
                        replicator -> replicator.getTrust() == Trust.VERIFIED ? 1 : 0)
                == 1;
    }

    /** Returns whether the shard commits without follower, but would have no quorum without its leader. */
    boolean needsLeaderButNot(Replicator follower) {
        return hasQuorumWithout(other -> other == follower)
                && computeQuorumValue(0, other -> other.isReachable() ? 1 : 0) != 1;
    }

    boolean hasQuorumWithDiskSpace() {
        return hasQuorumWithout(Replicator::isDiskFull);
    }

    boolean hasQuorumWithWritableDisks() {
        return hasQuorumWithout(Replicator::isDiskUnwritable);
    }

    /**
     * Pauses replication to the followers whose disks are or were just exhausted, provided that the others form a quorum.
     * If it needs one of them, the quorum takes a follower that has space again.
     */
    void updatePauses() {
        for (Replicator replicator : replicators) {
            replicator.setPaused(replicator.needsPause()
                    && (hasQuorumWithout(Replicator::needsPause)
                            || (replicator.isDiskExhausted() && hasQuorumWithout(Replicator::isDiskExhausted))));
            replicator.setDispensable(replicator.hasLimitedSpace()
                    && hasQuorumWithout(other -> other == replicator || other.isDiskExhausted()));
        }
    }

    private boolean hasQuorumWithout(Predicate<Replicator> isExcluded) {
        return computeQuorumValue(
                        1, replicator -> replicator.canReceiveEntries() && !isExcluded.test(replicator) ? 1 : 0)
                == 1;
    }

    /** Returns the greatest value that a quorum has reached, or Quorum.NO_VALUE. */
    long computeQuorumValue(long ownValue, ToLongFunction<Replicator> followerValue) {
        Quorum quorum = context.membership.getQuorum();
        quorum.addValue(context.options.nodeId(), ownValue, context.getTrust());
        for (Replicator replicator : replicators) {
            Trust trust = replicator.getTrust();
            if (trust == Trust.EXCLUDED && context.isWaived(replicator.getNodeId())) {
                quorum.addWaivedVoter(replicator.getNodeId());
            } else {
                quorum.addValue(replicator.getNodeId(), followerValue.applyAsLong(replicator), trust);
            }
        }
        return quorum.takeResult();
    }
}
