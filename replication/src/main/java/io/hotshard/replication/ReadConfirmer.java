package io.hotshard.replication;

import java.util.Arrays;
import java.util.Comparator;

/**
 * Confirms leadership for reads. A round is a sequence number, so every append and its acknowledgement confirm for
 * free. Otherwise one round at a time is sent as heartbeats, at first to only as many followers as make a quorum.
 */
final class ReadConfirmer {
    private static final Comparator<Replicator> PREFERENCE = Comparator.comparing(Replicator::isVerified)
            .thenComparing(Replicator::isReachable)
            .thenComparingLong(Replicator::getAnsweredSequence)
            .reversed();

    private final ReplicaContext context;
    private final Replicators replicators;
    /** The other members of askedConfiguration, in the order in which they are asked. */
    private Replicator[] preferredReplicators = {};

    private Configuration askedConfiguration = Configuration.NONE;

    private long requestedRound;
    private long sentRound;
    private long confirmedRound;
    private long retryDeadlineNs;

    ReadConfirmer(ReplicaContext context, Replicators replicators) {
        this.context = context;
        this.replicators = replicators;
    }

    long requestRound() {
        requestedRound = context.allocateSequence();
        return requestedRound;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    void updateConfirmedRound() {
        if (confirmedRound >= requestedRound) {
            return;
        }
        confirmedRound = Math.max(
                confirmedRound, replicators.computeQuorumValue(requestedRound, Replicator::getAnsweredSequence));
    }

    /** Call this after sending entries. Returns the time by which to call it again. */
    long poll() {
        updateConfirmedRound();
        if (confirmedRound >= requestedRound) {
            return Long.MAX_VALUE;
        }
        if (confirmedRound >= sentRound) {
            askFewestFollowers();
            sentRound = requestedRound;
            retryDeadlineNs = context.getNowNs() + context.electionTimeoutNs / 40;
        } else if (context.getNowNs() >= retryDeadlineNs) {
            for (Replicator replicator : replicators.getAll()) {
                if (replicator.isVoter() && replicator.getAnsweredSequence() < sentRound) {
                    replicator.sendHeartbeat();
                }
            }
            retryDeadlineNs = context.getNowNs() + context.heartbeatIntervalNs;
        }
        return retryDeadlineNs;
    }

    private void askFewestFollowers() {
        Configuration configuration = context.membership.getConfiguration();
        if (configuration.index() != askedConfiguration.index()) {
            askedConfiguration = configuration;
            preferredReplicators = Arrays.stream(replicators.getAll())
                    .filter(replicator -> replicator.isVoter())
                    .toArray(Replicator[]::new);
        }
        Arrays.sort(preferredReplicators, PREFERENCE);
        int missingCount = replicators.countRequiredFollowers();
        for (int offset = 0; offset < preferredReplicators.length && missingCount > 0; offset++) {
            Replicator replicator = preferredReplicators[offset];
            if (replicator.getSentSequence() < requestedRound) {
                replicator.sendHeartbeat();
            }
            if (replicator.isVerified()) {
                missingCount--;
            }
        }
    }
}
