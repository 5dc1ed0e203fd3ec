package io.hotshard.replication;

import io.hotshard.replication.Message.VoteRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The target's side of a {@link LeadershipTransfer}. Its election deposes the leader even if it fails, so the target
 * stands only once it has heard from a majority. Any answer to a pre-vote counts, since voters with a leader refuse it.
 */
final class Takeover {
    private final ReplicaContext context;
    private final Set<Integer> reachedNodeIds = new HashSet<>();

    Takeover(ReplicaContext context) {
        this.context = context;
    }

    /** Returns whether to stand now. With three voters the leader completes a majority, so no round trip is added. */
    boolean handleTimeoutNow(int leaderNodeId) {
        reachedNodeIds.addAll(List.of(leaderNodeId, context.options.nodeId()));
        if (hasReachedMajority()) {
            return true;
        }
        VoteRequest preVote = new VoteRequest(context.createHeader(), true, RaftLog.getLastPosition(context.log));
        getVoterNodeIds().stream()
                .filter(nodeId -> !reachedNodeIds.contains(nodeId))
                .forEach(nodeId -> context.sendMessage(nodeId, preVote));
        return false;
    }

    /** Returns whether to stand now. */
    boolean handleVoteResponse(int senderNodeId) {
        return !reachedNodeIds.isEmpty() && reachedNodeIds.add(senderNodeId) && hasReachedMajority();
    }

    private boolean hasReachedMajority() {
        return getVoterNodeIds().stream().filter(reachedNodeIds::contains).count()
                >= Quorum.getMajoritySize(getVoterNodeIds().size());
    }

    private List<Integer> getVoterNodeIds() {
        return context.membership.getConfiguration().voterNodeIds();
    }
}
