package io.hotshard.replication;

import io.hotshard.replication.Message.DiscardPermit;
import java.util.HashMap;
import java.util.Map;

/**
 * Permits a follower without the space for two checkpoints to delete its own first, while a majority of other replicas
 * stores its entries. See journal/bugs/storage/no-space-for-two-checkpoints.md.
 */
final class DiscardCoordinator {
    /** Within this time, other replicas whose files were removed at once have reported that too. */
    private static final long REMOVAL_DELAY_NS = 1_000_000_000;

    private final ReplicaContext context;
    private final Replicators replicators;
    private final long termStartIndex;
    private final Map<Integer, Long> permitSequencesByNodeId = new HashMap<>();
    private final Map<Integer, Long> removalTimesNsByNodeId = new HashMap<>();

    DiscardCoordinator(ReplicaContext context, Replicators replicators, long termStartIndex) {
        this.context = context;
        this.replicators = replicators;
        this.termStartIndex = termStartIndex;
    }

    /** Call this after each response of follower. */
    void handleResponse(Replicator follower) {
        if (follower.getDiscardState() != DiscardState.FILES_REMOVED) {
            removalTimesNsByNodeId.remove(follower.getNodeId());
        } else if (context.getNowNs()
                        - removalTimesNsByNodeId.computeIfAbsent(follower.getNodeId(), _ -> context.getNowNs())
                < REMOVAL_DELAY_NS) {
            return;
        }
        if (!follower.getDiscardState().needsPermit() || hasOutstandingPermit(follower)) {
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
        Quorum quorum = context.membership.getDataQuorum();
        long ownIndex = context.getDiscardState().hasDurableState() ? context.log.getDurableIndex() : 0;
        quorum.addValue(context.options.nodeId(), ownIndex, Trust.VERIFIED);
        for (Replicator other : replicators.getAll()) {
            boolean hasCopy = other != follower
                    && other.isReachable()
                    && other.getDiscardState().hasDurableState()
                    && !hasOutstandingPermit(other);
            quorum.addValue(other.getNodeId(), hasCopy ? other.getDurableIndex() : 0, Trust.VERIFIED);
        }
        return quorum.takeResult();
    }
}
