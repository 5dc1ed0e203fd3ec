package io.hotshard.protocol.feed;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides when the log after one position is gone, for the change feed and the archive. A replica that does not answer can
 * have the entries that all others have released.
 */
public final class ExpiryProof {
    private final Set<Integer> expiredNodeIds = new HashSet<>();

    /** Records that the replica on nodeId lacks the next entry. Returns whether all of replicaNodeIds do. */
    public boolean recordExpiry(int nodeId, Collection<Integer> replicaNodeIds) {
        expiredNodeIds.add(nodeId);
        return expiredNodeIds.containsAll(replicaNodeIds);
    }

    public boolean hasExpired(int nodeId) {
        return expiredNodeIds.contains(nodeId);
    }
}
