package io.hotshard.replication;

import io.hotshard.replication.Message.Recipient;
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
        if (isEmpty() || hasLoggedRemoval()) {
            return true;
        }
        if (voterNodeIds.isEmpty()) {
            return keepUnappliedEntries();
        }
        if (confirmedCommitIndex == context.applier.getCommitIndex()) {
            return true;
        }
        RemovalQuery query = new RemovalQuery(context.createHeader());
        successorNodeIds = voterNodeIds;
        voterNodeIds.forEach(nodeId -> context.sendMessage(nodeId, query));
        return false;
    }

    /** After damage, a replica with entries can know of no commit. */
    private boolean isEmpty() {
        return context.log.getLastIndex() == 0 && context.getCommitPoint().index() == 0;
    }

    /**
     * Returns whether the applied state shows all commits that this replica knows, and all later entries have a durable copy.
     * Without its checkpoint, the replica has only its log, which no leader of an abandoned shard will complete.
     */
    private boolean keepUnappliedEntries() {
        if (context.hasLogGap()) {
            return keepEntriesAfter(context.log.getStartPosition().index());
        }
        long commitIndex = context.applier.getCommitIndex();
        return context.applier.getAppliedPosition().index() == commitIndex && keepEntriesAfter(commitIndex);
    }

    private boolean keepEntriesAfter(long index) {
        return context.log.getLastIndex() <= index || context.log.keepSuffix(index + 1);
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
                && context.membership.isSettled(context.applier.getCommitIndex())
                && !canLackCommitsAfter(point);
    }

    /**
     * Returns whether this shard has resumed after point, and before its last change of members, in a way that can lose commits.
     * The entries after point then need a copy, which only an open replica makes.
     */
    private boolean canLackCommitsAfter(CommitPoint point) {
        Configuration configuration = context.membership.getConfiguration();
        boolean wasRecovered = Terms.getRecoveryEpoch(context.getTerm()) > 0;
        Timeline timeline = configuration
                .registry()
                .findTimelineAfter(point.index(), candidate -> wasRecovered || candidate.needsAllVoters());
        return timeline != null && timeline.startIndex() <= configuration.index();
    }

    void handleRemovalNotice(int senderNodeId, RemovalNotice notice) {
        // The loss of a commit starts a timeline, and one that started after the removal says nothing about this log.
        boolean precedesTimeline = notice.configurationIndex()
                        < notice.header().commitPoint().timeline().startIndex()
                && notice.header().recipient() != Recipient.OUTDATED_REPLICA;
        // The answer to a vote request can come from a replica that lacks this one's commits.
        if (successorNodeIds.contains(senderNodeId)
                && notice.header().commitPoint().index()
                        >= context.getCommitPoint().index()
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
