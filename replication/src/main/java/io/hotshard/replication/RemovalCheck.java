package io.hotshard.replication;

import io.hotshard.replication.Message.RemovalNotice;
import io.hotshard.replication.Message.RemovalQuery;
import java.util.Collections;
import java.util.List;

/**
 * Decides when a replica that the directory no longer lists may be deleted. One that has not seen its own removal can
 * hold the only copy of a second history, so it first asks the listed voters, whose {@link PeerValidator} compares.
 */
final class RemovalCheck {
    private final ReplicaContext context;
    private final PeerValidator peerValidator;

    private List<Integer> successorNodeIds = List.of();
    /** The commit index of this replica when a successor last reported its removal, or -1. */
    private long confirmedCommitIndex = -1;

    RemovalCheck(ReplicaContext context, PeerValidator peerValidator) {
        this.context = context;
        this.peerValidator = peerValidator;
    }

    /** See {@link Replica#checkRemoval}. */
    boolean checkRemoval(List<Integer> voterNodeIds) {
        RemovalQuery query = new RemovalQuery(context.createHeader());
        if (voterNodeIds.isEmpty()
                || query.header().commitPoint().index() == 0
                || hasLoggedRemoval()
                || confirmedCommitIndex == context.applier.getCommitIndex()) {
            return true;
        }
        successorNodeIds = voterNodeIds;
        voterNodeIds.forEach(nodeId -> context.sendMessage(nodeId, query));
        return false;
    }

    /** A replica that lacks its checkpoint can have lost the configuration that names it. */
    private boolean hasLoggedRemoval() {
        return !context.hasLogGap()
                && !context.membership.getConfiguration().dataNodeIds().contains(context.options.nodeId());
    }

    /** See {@link Replica#confirmRemoval}. */
    boolean confirmRemoval(int nodeId, CommitPoint point) {
        return peerValidator.validateCommitPoint(nodeId, point)
                && context.applier.isLeading()
                && !context.membership.isMember(nodeId)
                && context.membership.isSettled(context.applier.getCommitIndex());
    }

    void handleRemovalNotice(int senderNodeId, RemovalNotice notice) {
        // The loss of a commit starts a timeline, and one that started after the removal says nothing about this log.
        boolean precedesTimeline = notice.configurationIndex()
                < notice.header().commitPoint().timeline().startIndex();
        if (successorNodeIds.contains(senderNodeId)
                && (precedesTimeline || context.keepUnconfirmedSuffix(notice.header()))) {
            confirmedCommitIndex = context.applier.getCommitIndex();
        }
    }

    /** Returns whether the successors have another history. This replica then stops extending its own. */
    boolean isRetired() {
        return !successorNodeIds.isEmpty()
                && !Collections.disjoint(successorNodeIds, peerValidator.listConflictingNodeIds());
    }
}
