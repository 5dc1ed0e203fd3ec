package io.hotshard.replication;

import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.TakeoverRequest;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;
import io.hotshard.storage.log.LogPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when a follower replaces a live leader whose link to another voter is cut. That voter keeps requesting
 * pre-votes. The follower then requests pre-votes itself, and a transfer if every voter responds and one has no leader.
 * Among five or more voters, it finally does so without one response, since it then reaches as many as the leader can.
 * Without a transfer, the leader would keep appending, and voters with longer logs would refuse this follower.
 * A replica that has lost its data cannot stand, so it reports its missing leader with pre-vote requests that cannot succeed.
 */
final class CutLinkMonitor {
    // In election timeouts.
    private static final int DETECTION_FACTOR = 25;
    private static final int STAGGER_FACTOR = 5;
    private static final int MIN_BACKOFF_FACTOR = 300;
    private static final int MAX_BACKOFF_FACTOR = 9_600;

    /** A voter whose links have just recovered can receive one probe before the leader's next heartbeat. */
    private static final int MIN_SUCCESSFUL_PROBE_COUNT = 5;

    /** Exceeds the stagger of five ranks, so that a follower which reaches all members takes over first. */
    private static final int MIN_PARTIAL_PROBE_COUNT = 30;

    private static final int MIN_VOTER_COUNT_FOR_PARTIAL_PROBE = 5;

    /** Every replica that has had a leader refuses a request of this term, without any effect on its own election. */
    private static final long REPORT_TERM = 0;

    private final ReplicaContext context;
    private final Set<Integer> reportingNodeIds = new HashSet<>();
    private final Set<Integer> respondedNodeIds = new HashSet<>();

    private List<Integer> reportRecipientIds = List.of();
    private long nextReportNs = Long.MIN_VALUE;
    private long term = -1;
    private long firstRequestNs;
    private long lastRequestNs;
    private long probeEndNs = Long.MIN_VALUE;
    private boolean hasGrantedPreVote;
    private int successfulProbeCount;
    private boolean hasProbePartlySucceeded;
    private int partialProbeCount;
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

    void setReportRecipients(List<Integer> nodeIds) {
        reportRecipientIds = nodeIds;
    }

    /** Call it at least twice per election timeout. */
    void reportMissingLeader(Follower follower) {
        if (context.getNowNs() < nextReportNs
                || !(context.isRejoining() || context.isRebuilding())
                || context.areFilesRemoved()
                || follower.hasLiveLeader()) {
            return;
        }
        nextReportNs = context.getNowNs() + context.electionTimeoutNs / 4;
        Header header = new Header(REPORT_TERM, context.getIdentity(), context.getCommitPoint());
        VoteRequest report = new VoteRequest(header, true, LogPosition.ORIGIN);
        reportRecipientIds.stream()
                .filter(nodeId -> nodeId != context.options.nodeId())
                .forEach(nodeId -> context.sendMessage(nodeId, report));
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
            partialProbeCount = 0;
            reportingNodeIds.clear();
        }
        lastRequestNs = nowNs;
        if (request.header().term() == REPORT_TERM) {
            reportingNodeIds.add(senderNodeId);
        }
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
        // A replica without data refuses every pre-vote, so its recent report stands for the grant.
        hasGrantedPreVote |= reportingNodeIds.remove(senderNodeId) || response.granted();
        boolean isDue = hasProbeSucceeded() && ++successfulProbeCount >= MIN_SUCCESSFUL_PROBE_COUNT;
        if (!hasProbePartlySucceeded && lacksAtMostOneResponse(follower)) {
            hasProbePartlySucceeded = true;
            isDue |= ++partialProbeCount >= MIN_PARTIAL_PROBE_COUNT;
        }
        if (isDue && canTakeOver(follower)) {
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

    private boolean lacksAtMostOneResponse(Follower follower) {
        return hasGrantedPreVote
                && context.membership.getConfiguration().voterNodeIds().size() >= MIN_VOTER_COUNT_FOR_PARTIAL_PROBE
                && respondedNodeIds.contains(follower.getLeaderNodeId())
                && listPeerNodeIds().stream()
                                .filter(nodeId -> !respondedNodeIds.contains(nodeId))
                                .count()
                        <= 1;
    }

    private void startProbe() {
        if (!hasProbePartlySucceeded) {
            partialProbeCount = 0;
        }
        hasProbePartlySucceeded = false;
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
