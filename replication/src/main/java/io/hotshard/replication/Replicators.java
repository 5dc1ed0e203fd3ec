package io.hotshard.replication;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's links: one to each other member of the latest configuration, and one to each learner. */
final class Replicators {
    @FunctionalInterface
    interface LinkFactory {
        Replicator createLink(int nodeId, boolean isArbiter);
    }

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

    /** Keeps or creates the links to the members and to those of target, and closes all others. */
    void updateLinks(@Nullable Members target, LinkFactory factory) {
        Configuration configuration = context.membership.getConfiguration();
        List<Integer> targetNodeIds = target == null ? List.of() : target.listNodeIds();
        IntPredicate isArbiter =
                nodeId -> configuration.isArbiter(nodeId) || (target != null && target.isArbiter(nodeId));
        List<Integer> nodeIds = Stream.concat(context.membership.getMemberNodeIds().stream(), targetNodeIds.stream())
                .distinct()
                .filter(nodeId -> nodeId != context.options.nodeId())
                .toList();
        Replicator[] previousReplicators = replicators;
        replicators = nodeIds.stream()
                .map(nodeId -> {
                    Replicator existing = findReplicator(nodeId);
                    Replicator replicator = existing != null && existing.isArbiter() == isArbiter.test(nodeId)
                            ? existing
                            : factory.createLink(nodeId, isArbiter.test(nodeId));
                    replicator.setVoter(configuration.isVoter(nodeId));
                    replicator.setLearner(!context.membership.isMember(nodeId));
                    replicator.setReadErrorHandler(onReadError);
                    return replicator;
                })
                .toArray(Replicator[]::new);
        Arrays.stream(previousReplicators)
                .filter(replicator -> findReplicator(replicator.getNodeId()) != replicator)
                .forEach(Replicator::close);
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

    boolean hasVerifiedQuorumWithout(Replicator follower) {
        return hasQuorumWithout(other -> other == follower || !other.isVerified());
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

    /** Returns whether the data voters can commit new entries without an arbiter. */
    boolean hasQuorumWithoutArbiters() {
        return hasQuorumWithout(replicator -> replicator.isArbiter() || !replicator.isCaughtUp());
    }

    private boolean hasQuorumWithout(Predicate<Replicator> isExcluded) {
        return computeCommitValue(
                        1, replicator -> replicator.canReceiveEntries() && !isExcluded.test(replicator) ? 1 : 0)
                == 1;
    }

    /** Returns the greatest value that a quorum and a majority of the data replicas have reached, as a commit requires. */
    long computeCommitValue(long ownValue, ToLongFunction<Replicator> followerValue) {
        long quorumValue = computeQuorumValue(ownValue, followerValue);
        return context.membership.hasArbiter()
                ? Math.min(quorumValue, computeDataMajorityValue(ownValue, followerValue))
                : quorumValue;
    }

    /** Returns the greatest value that a majority of the data replicas have reached, verified or not. */
    long computeDataMajorityValue(long ownValue, ToLongFunction<Replicator> followerValue) {
        Quorum quorum = context.membership.getDataQuorum();
        quorum.addValue(context.options.nodeId(), ownValue, Trust.VERIFIED);
        for (Replicator replicator : replicators) {
            quorum.addValue(replicator.getNodeId(), followerValue.applyAsLong(replicator), Trust.VERIFIED);
        }
        return quorum.takeResult();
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
