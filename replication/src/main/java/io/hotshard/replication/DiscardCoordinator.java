package io.hotshard.replication;

import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.DiscardPermit;
import io.hotshard.replication.Message.RebuildPermit;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Permits a follower to give up its copy while a majority of other replicas stores its entries: a checkpoint whose space it
 * needs, the memory of removed files, or files that it cannot read. See journal/design/destroying-copies.md.
 */
final class DiscardCoordinator {
    /** Within this time, other replicas whose files were removed at once have reported that too. */
    private static final long REMOVAL_DELAY_NS = 1_000_000_000;

    /** Within this many election timeouts, a follower that has received a rebuild permit is closed or unverified. */
    private static final int REBUILD_EXCLUSION_FACTOR = 10;

    /** The entry at index was appended after the first arrival of requestId. */
    private record Rebuild(long requestId, long index) {}

    private final ReplicaContext context;
    private final Replicators replicators;
    private final long termStartIndex;
    private final LongSupplier noOpAppender;
    private final Map<Integer, Rebuild> rebuildsByNodeId = new HashMap<>();
    private final Map<Integer, Long> permitSequencesByNodeId = new HashMap<>();
    private final Map<Integer, Long> removalTimesNsByNodeId = new HashMap<>();
    private int rebuiltNodeId = Frames.NO_NODE;
    /** An open follower uses its incarnation as the ID, so this stops matching once it has reopened. */
    private long rebuiltRequestId;

    private long rebuildExclusionEndNs = Long.MIN_VALUE;

    DiscardCoordinator(
            ReplicaContext context, Replicators replicators, long termStartIndex, LongSupplier noOpAppender) {
        this.noOpAppender = noOpAppender;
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

    /**
     * The closed follower cannot tell what it holds, and repeats its request at each heartbeat. A new entry follows all that it
     * has acknowledged, and its commit proves that this leader is current, and that the other disks complete their writes.
     */
    void handleRebuildRequest(Replicator follower, long requestId) {
        Rebuild rebuild = rebuildsByNodeId.get(follower.getNodeId());
        if (rebuild == null || rebuild.requestId() != requestId) {
            rebuildsByNodeId.put(follower.getNodeId(), new Rebuild(requestId, noOpAppender.getAsLong()));
            return;
        }
        long commitIndex = context.applier.getCommitIndex();
        long storedIndex = computeIndexStoredWithout(follower);
        if (Math.min(commitIndex, storedIndex) >= rebuild.index()) {
            rebuiltNodeId = follower.getNodeId();
            rebuiltRequestId = requestId;
            rebuildExclusionEndNs = context.getNowNs() + REBUILD_EXCLUSION_FACTOR * context.electionTimeoutNs;
            // An open follower has gone on acknowledging. No further commit counts it, so the others will reach
            // commitIndex.
            if (!isExcludedFromCommits(follower) || storedIndex >= commitIndex) {
                context.sendMessage(follower.getNodeId(), new RebuildPermit(context.createHeader(), requestId));
            }
        }
    }

    /** Returns whether follower is open, and can give up the entries that it acknowledges for a rebuild permit. */
    boolean isExcludedFromCommits(Replicator follower) {
        return follower.getNodeId() == rebuiltNodeId
                && follower.getIdentity().incarnation() == rebuiltRequestId
                && context.getNowNs() < rebuildExclusionEndNs;
    }

    /** Returns whether another follower can still appear verified, although it has a rebuild permit. */
    boolean isRebuildingOtherFollower(int nodeId) {
        return nodeId != rebuiltNodeId && context.getNowNs() < rebuildExclusionEndNs;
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
