package io.hotshard.replication;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The quorum rule of elections, commits and read rounds: a majority of the voters that are all verified, or else all
 * voters, provided that none is excluded. An operator can waive fewer than half of the latter. A joint configuration needs that of each half. Add one value per member,
 * then take a result, which also resets the instance.
 */
final class Quorum {
    /** The result if the members form no quorum at any value. */
    static final long NO_VALUE = Long.MIN_VALUE;

    private final VoterSet[] voterSets;

    /** outgoingNodeIds is empty unless the configuration is joint. */
    Quorum(List<Integer> incomingNodeIds, List<Integer> outgoingNodeIds) {
        voterSets = Stream.of(incomingNodeIds, outgoingNodeIds)
                .filter(nodeIds -> !nodeIds.isEmpty())
                .map(VoterSet::new)
                .toArray(VoterSet[]::new);
    }

    static int getMajoritySize(int voterCount) {
        return voterCount / 2 + 1;
    }

    /** Ignores a node that is no member. */
    void addValue(int nodeId, long value, Trust trust) {
        for (VoterSet voterSet : voterSets) {
            if (voterSet.containsNode(nodeId)) {
                voterSet.addValue(value, trust);
            }
        }
    }

    /** Stands for the value of a node that an operator has declared destroyed. Ignores a node that is no member. */
    void addWaivedVoter(int nodeId) {
        for (VoterSet voterSet : voterSets) {
            if (voterSet.containsNode(nodeId)) {
                voterSet.addedCount++;
                voterSet.waivedCount++;
            }
        }
    }

    /** Returns the greatest value that every member of some quorum has reached. */
    long takeResult() {
        long result = voterSets[0].takeResult();
        return voterSets.length == 1 ? result : Math.min(result, voterSets[1].takeResult());
    }

    private static final class VoterSet {
        private final int[] nodeIds;
        private final long[] verifiedValues;
        private int verifiedCount;
        private int addedCount;
        private int waivedCount;
        private long minValue = Long.MAX_VALUE;

        VoterSet(List<Integer> voterNodeIds) {
            nodeIds = voterNodeIds.stream().mapToInt(Integer::intValue).toArray();
            verifiedValues = new long[nodeIds.length];
        }

        boolean containsNode(int nodeId) {
            for (int voterNodeId : nodeIds) {
                if (voterNodeId == nodeId) {
                    return true;
                }
            }
            return false;
        }

        void addValue(long value, Trust trust) {
            addedCount++;
            minValue = Math.min(minValue, trust == Trust.EXCLUDED ? NO_VALUE : value);
            if (trust == Trust.VERIFIED) {
                verifiedValues[verifiedCount++] = value;
            }
        }

        long takeResult() {
            if (addedCount != nodeIds.length) {
                throw new IllegalStateException(
                        "addedCount=" + addedCount + " differs from voterCount=" + nodeIds.length);
            }
            int majoritySize = getMajoritySize(nodeIds.length);
            long result = nodeIds.length - waivedCount >= majoritySize ? minValue : NO_VALUE;
            if (verifiedCount >= majoritySize) {
                Arrays.sort(verifiedValues, 0, verifiedCount);
                result = verifiedValues[verifiedCount - majoritySize];
            }
            verifiedCount = 0;
            addedCount = 0;
            waivedCount = 0;
            minValue = Long.MAX_VALUE;
            return result;
        }
    }
}
