package io.hotshard.client.core;

/** Finds the partition that has had most of a queue's recent calls, by a majority vote with a bounded lead. */
final class DominantPartition {
    /** With a lead of this many calls, chance is unlikely. */
    private static final int MIN_LEAD = 4;
    /** Another partition takes over after at most half this many calls of its own. */
    private static final int MAX_LEAD = 16;
    /** So a partition keeps its lead only with two thirds of the calls. */
    private static final int OTHER_CALL_WEIGHT = 2;

    private long partitionHash;
    private int lead;

    /** Returns whether a partition other than that of callPartitionHash dominates. */
    boolean recordCall(long callPartitionHash) {
        if (callPartitionHash == partitionHash) {
            lead = Math.min(lead + 1, MAX_LEAD);
            return false;
        }
        boolean isDominated = lead >= MIN_LEAD;
        lead -= OTHER_CALL_WEIGHT;
        if (lead <= 0) {
            partitionHash = callPartitionHash;
            lead = 1;
        }
        return isDominated;
    }
}
