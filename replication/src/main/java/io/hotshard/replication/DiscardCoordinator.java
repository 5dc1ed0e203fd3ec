package io.hotshard.replication;

import io.hotshard.replication.Message.DiscardPermit;
import java.util.HashMap;
import java.util.Map;

/**
 * Permits a follower without the space for two checkpoints to delete its own first, while a majority of other replicas
 * stores its entries. See journal/bug-no-space-for-two-checkpoints.md.
 */
final class DiscardCoordinator {
    private final ReplicaContext context;
    private final Replicators replicators;
    private final long termStartIndex;
    private final Map<Integer, Long> permitSequencesByNodeId = new HashMap<>();

    DiscardCoordinator(ReplicaContext context, Replicators replicators, long termStartIndex) {
        this.context = context;
        this.replicators = replicators;
        this.termStartIndex = termStartIndex;
    }

    /** Call this after each response of follower. */
    void handleResponse(Replicator follower) {
        if (follower.getDiscardState() != DiscardState.REQUESTED || hasOutstandingPermit(follower)) {
            return;
        }
        long storedIndex = computeIndexStoredWithout(follower);
        // The entries that earlier terms have committed precede termStartIndex.
        if (storedIndex >= termStartIndex) {
            long sequence = context.allocateSequence();
            permitSequencesByNodeId.put(follower.getNodeId(), sequence);
            context.sendMessage(follower.getNodeId(), new DiscardPermit(context.createHeader(), sequence, storedIndex));
        }
    }

    /** A follower ignores a permit once it has received a later frame, so the answer to that frame shows the outcome. */
    private boolean hasOutstandingPermit(Replicator follower) {
        return follower.getAnsweredSequence() <= permitSequencesByNodeId.getOrDefault(follower.getNodeId(), 0L);
    }

    /** This counts copies, verified or not, because after a restart of all replicas no commit is possible without follower. */
    private long computeIndexStoredWithout(Replicator follower) {
        Quorum quorum = context.membership.getQuorum();
        quorum.addValue(context.options.nodeId(), context.log.getDurableIndex(), Trust.VERIFIED);
        for (Replicator other : replicators.getAll()) {
            boolean hasCopy = other != follower
                    && other.isReachable()
                    && other.getDiscardState() != DiscardState.DISCARDED
                    && !hasOutstandingPermit(other);
            quorum.addValue(other.getNodeId(), hasCopy ? other.getDurableIndex() : 0, Trust.VERIFIED);
        }
        return quorum.takeResult();
    }
}
