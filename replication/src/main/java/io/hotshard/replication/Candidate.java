package io.hotshard.replication;

import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Polls the voters with pre-votes, and stands in the next term once a quorum is willing. Votes of the current term
 * still count during the next pre-vote, so an election succeeds even if an fsync outlasts the election timeout. After one
 * election timeout, a pre-vote counts until its voter refuses or disconnects, or this candidate stands or yields, so
 * voters need not respond together.
 */
final class Candidate implements Role {
    private final ReplicaContext context;
    /** Fixed, because the log of a candidate does not change. */
    private final List<Integer> memberNodeIds;
    /** The granted responses, by rank. */
    private final @Nullable VoteResponse[] preVotes;

    private final @Nullable VoteResponse[] votes;
    private final SortedSet<Integer> outdatedNodeIds = new TreeSet<>();

    /** The voters that have answered from their registered directories since the last waiver, which they refute. */
    private final Set<Integer> intactNodeIds = new HashSet<>();

    /** The members that have answered since the pre-votes were discarded, even with a refusal. */
    private final Set<Integer> respondedNodeIds = new HashSet<>();

    /** Until then each retry needs new pre-votes, so that no outdated one starts an election during an ordinary failover. */
    private final long preVoteRetentionStartNs;

    private boolean preVoteOpen;
    private boolean yieldedToPreferredCandidate;
    private long retryDeadlineNs;
    private long retryDelayNs;

    Candidate(ReplicaContext context) {
        this.context = context;
        memberNodeIds = context.membership.getMemberNodeIds();
        preVotes = new VoteResponse[memberNodeIds.size()];
        votes = new VoteResponse[memberNodeIds.size()];
        retryDeadlineNs = context.getNowNs();
        preVoteRetentionStartNs = context.getNowNs() + context.electionTimeoutNs;
        // The first retries are quick, because another follower may notice the leader's failure a moment later.
        retryDelayNs = context.electionTimeoutNs / 40;
    }

    @Override
    public long poll() {
        if (context.getNowNs() >= retryDeadlineNs) {
            retryDeadlineNs = context.getNowNs() + context.drawDelayNs(retryDelayNs);
            retryDelayNs = Math.min(2 * retryDelayNs, context.electionTimeoutNs / 4);
            if (!context.isSavingVote()) {
                startPreVote();
            }
        }
        return retryDeadlineNs;
    }

    private void startPreVote() {
        preVoteOpen = true;
        if (context.getNowNs() < preVoteRetentionStartNs) {
            discardPreVotes();
        }
        requestVotes(true);
        handleResponse(context.options.nodeId(), createOwnVote(true));
    }

    /** Stands in the next term. The requests overlap the fsync of this replica's own vote. */
    void startElection() {
        suspendPreVote(context.electionTimeoutNs / 2);
        context.advanceTerm(context.getTerm() + 1);
        Arrays.fill(votes, null);
        VoteResponse ownVote = createOwnVote(false);
        context.saveVote(context.incarnation, () -> handleResponse(context.options.nodeId(), ownVote));
        requestVotes(false);
    }

    /** Discards the pre-votes and ignores others for at least delayNs, so that another candidate can win without a split vote. */
    void suspendPreVote(long delayNs) {
        preVoteOpen = false;
        discardPreVotes();
        retryDeadlineNs = Math.max(retryDeadlineNs, context.getNowNs() + context.drawDelayNs(delayNs));
    }

    private void discardPreVotes() {
        Arrays.fill(preVotes, null);
        respondedNodeIds.clear();
    }

    void handleResponse(int senderNodeId, VoteResponse response) {
        if (evaluateTrust(senderNodeId, response) != Trust.EXCLUDED) {
            intactNodeIds.add(senderNodeId);
        }
        if (response.header().term() != context.getTerm() || response.candidateIncarnation() != context.incarnation) {
            return;
        }
        if (preVoteOpen) {
            respondedNodeIds.add(senderNodeId);
        }
        if (response.granted()) {
            recordVote(senderNodeId, response);
        } else if (response.preVote()) {
            preVotes[memberNodeIds.indexOf(senderNodeId)] = null;
        }
        if (response.preVote() && preVoteOpen && isQuorum(preVotes) && hasReachedDataMajority() && !hasWon()) {
            finishPreVote();
        }
    }

    private void recordVote(int senderNodeId, VoteResponse response) {
        if (evaluateTrust(senderNodeId, response) == Trust.EXCLUDED) {
            outdatedNodeIds.add(senderNodeId);
        } else {
            outdatedNodeIds.remove(senderNodeId);
        }
        if (!response.preVote()) {
            votes[memberNodeIds.indexOf(senderNodeId)] = response;
        } else if (preVoteOpen) {
            preVotes[memberNodeIds.indexOf(senderNodeId)] = response;
        }
    }

    /** Arbiters could otherwise keep electing a leader that cannot commit. */
    private boolean hasReachedDataMajority() {
        Quorum quorum = context.membership.getDataQuorum();
        memberNodeIds.forEach(
                nodeId -> quorum.addValue(nodeId, respondedNodeIds.contains(nodeId) ? 1 : 0, Trust.VERIFIED));
        return quorum.takeResult() == 1;
    }

    /** A voter can have been destroyed since its last answer. */
    void forgetIntactVoters() {
        intactNodeIds.clear();
        discardPreVotes();
    }

    private void finishPreVote() {
        // Yielding only once keeps a preferred candidate that cannot win from blocking the election.
        if (!yieldedToPreferredCandidate
                && Arrays.stream(preVotes).anyMatch(vote -> vote != null && vote.preferredCandidate())) {
            yieldedToPreferredCandidate = true;
            suspendPreVote(2 * context.electionTimeoutNs);
        } else {
            startElection();
        }
    }

    /** Returns the voters that are willing, but whose directory or process is not the registered one. */
    List<Integer> listOutdatedNodeIds() {
        return List.copyOf(outdatedNodeIds);
    }

    boolean hasWon() {
        return votes[context.membership.getOwnRank()] != null && isQuorum(votes);
    }

    /** Returns Identity.UNKNOWN unless nodeId has voted for this candidate. */
    Identity getVoterIdentity(int nodeId) {
        VoteResponse vote = votes[memberNodeIds.indexOf(nodeId)];
        return vote == null ? Identity.UNKNOWN : vote.header().identity();
    }

    boolean hasForcedVote(int nodeId) {
        VoteResponse vote = votes[memberNodeIds.indexOf(nodeId)];
        return vote != null && vote.forced();
    }

    private boolean isQuorum(@Nullable VoteResponse[] responses) {
        Quorum quorum = context.membership.getQuorum();
        // An excluded vote counts toward no quorum, so it must have no more effect than its loss.
        boolean isWaiverUnanimous = IntStream.range(0, responses.length).allMatch(rank -> {
            VoteResponse response = responses[rank];
            return response == null
                    || evaluateTrust(memberNodeIds.get(rank), response) == Trust.EXCLUDED
                    || response.waivedNodeIds().equals(context.getWaivedNodeIds());
        });
        for (int rank = 0; rank < responses.length; rank++) {
            VoteResponse response = responses[rank];
            int nodeId = memberNodeIds.get(rank);
            if (isWaiverUnanimous && context.isWaived(nodeId) && !intactNodeIds.contains(nodeId)) {
                quorum.addWaivedVoter(nodeId);
            } else {
                quorum.addValue(nodeId, 1, response == null ? Trust.EXCLUDED : evaluateTrust(nodeId, response));
            }
        }
        return quorum.takeResult() == 1;
    }

    private Trust evaluateTrust(int nodeId, VoteResponse response) {
        return response.forced()
                ? Trust.VERIFIED
                : context.membership
                        .getConfiguration()
                        .evaluateTrust(nodeId, response.header().identity());
    }

    private VoteResponse createOwnVote(boolean preVote) {
        boolean forced = context.isForcedFor(RaftLog.getLastPosition(context.log));
        return new VoteResponse(
                context.createHeader(), context.incarnation, preVote, true, false, forced, context.getWaivedNodeIds());
    }

    private void requestVotes(boolean preVote) {
        byte[][] frame = context.encodeFrame(
                new VoteRequest(context.createHeader(), preVote, RaftLog.getLastPosition(context.log)));
        for (int nodeId : memberNodeIds) {
            if (nodeId != context.options.nodeId()) {
                context.sendFrame(nodeId, frame);
            }
        }
    }

    @Override
    public int getLeaderNodeId() {
        return Frames.NO_NODE;
    }

    @Override
    public boolean hasLiveLeader() {
        return false;
    }

    @Override
    public void handleDisconnect(int nodeId) {
        if (respondedNodeIds.remove(nodeId)) {
            preVotes[memberNodeIds.indexOf(nodeId)] = null;
        }
    }

    @Override
    public void close() {}
}
