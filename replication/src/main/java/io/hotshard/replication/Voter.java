package io.hotshard.replication;

import io.hotshard.replication.Message.Recipient;
import io.hotshard.replication.Message.RemovalNotice;
import io.hotshard.replication.Message.RemovalQuery;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;

/** Answers vote requests, and steers concurrent candidates so that the best one stands alone. */
final class Voter {
    private final ReplicaContext context;

    Voter(ReplicaContext context) {
        this.context = context;
    }

    /**
     * Returns whether to handle the request of a node outside this replica's configuration, term included. A removed
     * replica must not disturb the shard, but the sender can also be a voter whose entry this replica still lacks.
     */
    boolean admitRequestOfNonMember(int senderNodeId, VoteRequest request, Role role) {
        sendRemovalNotice(senderNodeId, request.header().commitPoint());
        return !role.hasLiveLeader() && compareLog(request) >= 0;
    }

    /** Only a leader knows enough of the history to vouch for all that the sender has committed. */
    void handleRemovalQuery(int senderNodeId, RemovalQuery query) {
        if (context.applier.isLeading()
                && !context.membership.isMember(senderNodeId)
                && query.header().commitPoint().index() <= context.applier.getCommitIndex()) {
            sendRemovalNotice(senderNodeId, query.header().commitPoint());
        }
    }

    private void sendRemovalNotice(int nodeId, CommitPoint point) {
        Configuration configuration = context.membership.getConfiguration();
        if (configuration.index() > 0 && context.membership.isSettled(context.applier.getCommitIndex())) {
            Timeline hiddenTimeline = context.findHiddenTimeline(point.index());
            Recipient recipient = hiddenTimeline != null && hiddenTimeline.startIndex() <= configuration.index()
                    ? Recipient.OUTDATED_REPLICA
                    : Recipient.DATA_REPLICA;
            context.sendMessage(
                    nodeId,
                    new RemovalNotice(context.createHeader(recipient), configuration.index(), configuration.version()));
        }
    }

    /** Answers a request whose term is at most the current one. */
    void handleRequest(int senderNodeId, VoteRequest request, Role role) {
        if (context.areFilesRemoved()) {
            // This replica can store no vote, and any response would refute an operator's waiver of it.
            return;
        }
        int logComparison = compareLog(request);
        if (request.header().term() < context.getTerm() || context.isRejoining() || role.hasLiveLeader()) {
            context.sendMessage(senderNodeId, createResponse(request, false, false));
        } else if (logComparison < 0) {
            context.sendMessage(senderNodeId, createResponse(request, false, false));
            // After a pre-vote the sender will probably win without this vote, and standing would depose it.
            if (request.preVote() && role instanceof Follower follower && !context.isSavingVote()) {
                follower.expireElectionTimer();
            }
        } else if (request.preVote()) {
            boolean outranksSender =
                    logComparison == 0 && context.membership.getOwnRank() < context.membership.getRank(senderNodeId);
            answerPreVote(senderNodeId, request, role, outranksSender);
        } else {
            answerVote(senderNodeId, request, role);
        }
    }

    private int compareLog(VoteRequest request) {
        return RaftLog.RECENCY.compare(request.lastPosition(), context.getVotePosition());
    }

    private void answerPreVote(int senderNodeId, VoteRequest request, Role role, boolean outranksSender) {
        // A vote that is being saved may still decide the current term.
        boolean granted = !context.isSavingVote();
        boolean preferredCandidate = outranksSender && !context.isVerified() && context.canStandForElection();
        context.sendMessage(senderNodeId, createResponse(request, granted, preferredCandidate));
        long delayNs = context.electionTimeoutNs / 10;
        if (role instanceof Follower follower) {
            follower.postponeElection(delayNs);
        } else if (role instanceof Candidate candidate && !outranksSender) {
            candidate.suspendPreVote(delayNs);
        }
    }

    private void answerVote(int senderNodeId, VoteRequest request, Role role) {
        long candidateIncarnation = request.header().incarnation();
        if (role instanceof Follower follower && context.canVoteFor(candidateIncarnation)) {
            // Created now, because its identity must describe the log that was compared.
            VoteResponse response = createResponse(request, true, false);
            follower.resetElectionTimer();
            context.saveVote(candidateIncarnation, () -> {
                follower.awaitElectionResult();
                context.sendMessage(senderNodeId, response);
            });
        }
    }

    private VoteResponse createResponse(VoteRequest request, boolean granted, boolean preferredCandidate) {
        return new VoteResponse(
                context.createHeader(),
                request.header().incarnation(),
                request.preVote(),
                granted,
                preferredCandidate,
                context.isForcedFor(request.lastPosition()),
                context.getWaivedNodeIds());
    }
}
