package io.hotshard.replication;

import io.hotshard.replication.Message.TakeoverRequest;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when a follower replaces a live leader whose link to another voter is cut. That voter keeps requesting
 * pre-votes. The follower then requests pre-votes itself, and a transfer if every voter responds and one has no leader.
 * Without a transfer, the leader would keep appending, and voters with longer logs would refuse this follower.
 */
final class CutLinkMonitor {
    // In election timeouts.
    private static final int DETECTION_FACTOR = 25;
    private static final int STAGGER_FACTOR = 5;
    private static final int MIN_BACKOFF_FACTOR = 300;
    private static final int MAX_BACKOFF_FACTOR = 9_600;

    /** A voter whose links have just recovered can receive one probe before the leader's next heartbeat. */
    private static final int MIN_SUCCESSFUL_PROBE_COUNT = 5;

    private final ReplicaContext context;
    private final Set<Integer> respondedNodeIds = new HashSet<>();

    private long term = -1;
    private long firstRequestNs;
    private long lastRequestNs;
    private long probeEndNs = Long.MIN_VALUE;
    private boolean hasGrantedPreVote;
    private int successfulProbeCount;
    private long takeoverRequestTerm = -1;
    private long backoffNs;
    private long backoffEndNs = Long.MIN_VALUE;

    CutLinkMonitor(ReplicaContext context) {
        this.context = context;
    }

    /** Returns whether this replica has recently stood because of a cut link. No message tells it when the cut ends. */
    boolean isBackingOff() {
        return context.getNowNs() < backoffEndNs;
    }

    void handleVoteRequest(int senderNodeId, VoteRequest request, Follower follower) {
        if (!request.preVote() || !context.membership.isMember(senderNodeId) || !canTakeOver(follower)) {
            return;
        }
        long nowNs = context.getNowNs();
        if (term != context.getTerm() || nowNs - lastRequestNs > context.electionTimeoutNs) {
            term = context.getTerm();
            firstRequestNs = nowNs;
            probeEndNs = Long.MIN_VALUE;
            successfulProbeCount = 0;
        }
        lastRequestNs = nowNs;
        long delayFactor = DETECTION_FACTOR + (long) STAGGER_FACTOR * context.membership.getOwnRank();
        if (nowNs - firstRequestNs >= delayFactor * context.electionTimeoutNs && nowNs >= probeEndNs) {
            startProbe();
        }
    }

    /** response must be of the current term. */
    void handleVoteResponse(int senderNodeId, VoteResponse response, Follower follower) {
        if (context.getNowNs() >= probeEndNs
                || term != context.getTerm()
                || !response.preVote()
                || hasProbeSucceeded()) {
            return;
        }
        respondedNodeIds.add(senderNodeId);
        hasGrantedPreVote |= response.granted();
        if (hasProbeSucceeded() && ++successfulProbeCount >= MIN_SUCCESSFUL_PROBE_COUNT && canTakeOver(follower)) {
            takeoverRequestTerm = term;
            context.sendMessage(follower.getLeaderNodeId(), new TakeoverRequest(context.createHeader()));
        }
    }

    /** Call it before the election of a transfer. It starts the backoff if this replica requested that transfer. */
    void recordTakeover() {
        if (takeoverRequestTerm == context.getTerm()) {
            extendBackoff();
        }
    }

    private boolean canTakeOver(Follower follower) {
        return !isBackingOff()
                && follower.hasLiveLeader()
                && !follower.isReceivingCheckpoint()
                && context.isVerified()
                && context.canStandForElection()
                && !context.isLastResort()
                && !context.diskLatency.isDiskSlow();
    }

    private boolean hasProbeSucceeded() {
        return hasGrantedPreVote && respondedNodeIds.containsAll(listPeerNodeIds());
    }

    private void startProbe() {
        if (!hasProbeSucceeded()) {
            successfulProbeCount = 0;
        }
        probeEndNs = context.getNowNs() + context.electionTimeoutNs;
        respondedNodeIds.clear();
        hasGrantedPreVote = false;
        VoteRequest preVote = new VoteRequest(context.createHeader(), true, RaftLog.getLastPosition(context.log));
        listPeerNodeIds().forEach(nodeId -> context.sendMessage(nodeId, preVote));
    }

    private List<Integer> listPeerNodeIds() {
        return context.membership.getMemberNodeIds().stream()
                .filter(nodeId -> nodeId != context.options.nodeId())
                .toList();
    }

    private void extendBackoff() {
        long maxBackoffNs = MAX_BACKOFF_FACTOR * context.electionTimeoutNs;
        boolean isRecurrence = context.getNowNs() < backoffEndNs + maxBackoffNs;
        backoffNs = Math.clamp(
                isRecurrence ? 2 * backoffNs : 0, MIN_BACKOFF_FACTOR * context.electionTimeoutNs, maxBackoffNs);
        backoffEndNs = context.getNowNs() + backoffNs;
    }
}
