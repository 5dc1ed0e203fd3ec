package io.hotshard.replication;

import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.Refusal;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Refuses the messages of a superseded process, and of a replica that has committed another history. The former stops.
 * The latter and this replica both report the conflict, and neither overwrites the other's log.
 */
final class PeerValidator {
    /** A conflict is reported until its peer has been unresponsive for this many election timeouts. */
    private static final int CONFLICT_TIMEOUT_FACTOR = 25;

    private final ReplicaContext context;
    private final Map<Integer, Long> conflictDeadlinesNsByNodeId = new TreeMap<>();

    PeerValidator(ReplicaContext context) {
        this.context = context;
    }

    /** Returns whether to handle message, its term included. */
    boolean validateMessage(int senderNodeId, Message message) {
        Header header = message.header();
        long commitIndex = context.applier.getCommitIndex();
        Registry registry = context.membership.findConfigurationAt(commitIndex).registry();
        if (registry.conflictsWith(header.commitPoint(), commitIndex)
                || (context.hasLogGap() && context.getCommitPoint().conflictsWith(header.commitPoint()))
                || (message instanceof Append append && contradictsCommittedEntry(append))) {
            recordConflict(senderNodeId);
            refuseMessage(senderNodeId, message, Refusal.Reason.CONFLICTING_HISTORY);
        } else if (message instanceof Refusal refusal) {
            handleRefusal(senderNodeId, refusal);
        } else if (registry.index() > header.commitPoint().index()
                && registry.isSuperseded(senderNodeId, header.identity())) {
            refuseMessage(senderNodeId, message, Refusal.Reason.SUPERSEDED);
        } else {
            return true;
        }
        return false;
    }

    /** Returns whether this replica's committed history includes nodeId's point. Records a conflict if there is one. */
    boolean validateCommitPoint(int nodeId, CommitPoint point) {
        long commitIndex = context.applier.getCommitIndex();
        if (context.membership.findConfigurationAt(commitIndex).registry().conflictsWith(point, commitIndex)) {
            recordConflict(nodeId);
            return false;
        }
        return point.index() <= commitIndex;
    }

    List<Integer> listConflictingNodeIds() {
        conflictDeadlinesNsByNodeId.values().removeIf(deadlineNs -> deadlineNs <= context.getNowNs());
        return List.copyOf(conflictDeadlinesNsByNodeId.keySet());
    }

    /** A leader's header names a new timeline only after its first commit. */
    private boolean contradictsCommittedEntry(Append append) {
        LogPosition lastPosition = append.entries().isEmpty()
                ? append.previous()
                : new LogPosition(
                        append.entries().getLast().term(),
                        append.entries().getLast().index());
        long commitIndex = context.hasLogGap() ? context.log.getCommitIndex() : context.applier.getCommitIndex();
        return append.header().term() >= context.getTerm()
                && lastPosition.index() <= commitIndex
                && !RaftLog.containsPosition(context.log, lastPosition);
    }

    private void refuseMessage(int senderNodeId, Message message, Refusal.Reason reason) {
        if (!(message instanceof Refusal)) {
            context.sendMessage(
                    senderNodeId,
                    new Refusal(context.createHeader(), message.header().incarnation(), reason));
        }
    }

    private void handleRefusal(int senderNodeId, Refusal refusal) {
        if (refusal.refusedIncarnation() != context.incarnation) {
            return;
        }
        switch (refusal.reason()) {
            case SUPERSEDED ->
                throw new ReplicaSupersededException(context.options.shardId(), context.options.nodeId());
            case CONFLICTING_HISTORY -> recordConflict(senderNodeId);
        }
    }

    private void recordConflict(int nodeId) {
        conflictDeadlinesNsByNodeId.put(
                nodeId, context.getNowNs() + CONFLICT_TIMEOUT_FACTOR * context.electionTimeoutNs);
    }
}
