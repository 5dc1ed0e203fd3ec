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
    private final Replicator[] replicators;
    /** The same followers, in the order in which they are asked. */
    private final Replicator[] preferredReplicators;

    private long requestedRound;
    private long sentRound;
    private long confirmedRound;
    private long retryDeadlineNs;

    ReadConfirmer(ReplicaContext context, Replicator[] replicators) {
        this.context = context;
        this.replicators = replicators;
        preferredReplicators = replicators.clone();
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
        context.quorum.addValue(requestedRound, context.isVerified());
        for (Replicator replicator : replicators) {
            context.quorum.addValue(replicator.getAnsweredSequence(), replicator.isVerified());
        }
        confirmedRound = Math.max(confirmedRound, context.quorum.takeResult());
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
            for (Replicator replicator : replicators) {
                if (replicator.getAnsweredSequence() < sentRound) {
                    replicator.sendHeartbeat();
                }
            }
            retryDeadlineNs = context.getNowNs() + context.heartbeatIntervalNs;
        }
        return retryDeadlineNs;
    }

    private void askFewestFollowers() {
        Arrays.sort(preferredReplicators, PREFERENCE);
        int missingCount = context.quorum.getMajoritySize() - (context.isVerified() ? 1 : 0);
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
