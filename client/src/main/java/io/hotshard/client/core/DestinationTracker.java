package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.transport.LeaderTracker;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where one shard's calls go: to its leader, or after a redirect, to a relay. A relay follows changes of leader
 * itself, so while one is in use, only the relay is watched and no replica is probed.
 *
 * <p>A client that expects high fan-in starts at its relay, since the clients' first frames would saturate the leader.
 *
 * <p>A follower whose leader this client cannot reach serves as a relay too. That indirect route lasts until a leader answers a
 * direct probe.
 */
final class DestinationTracker {
    /** A relay is probed after this timeout, and left if that takes 50% longer. Small machines stall for 100 ms. */
    private static final long MIN_RELAY_TIMEOUT_NS = MILLISECONDS.toNanos(100);

    private static final long MAX_RELAY_TIMEOUT_NS = MILLISECONDS.toNanos(1_000);
    /** A relay with hundreds of clients answers each one rarely. Probing or leaving it would only add load. */
    private static final int TIMEOUT_TO_ANSWER_WAIT_RATIO = 4;

    private static final int AVERAGED_ANSWER_COUNT = 8;

    private static final long FAILED_RELAY_RETRY_DELAY_NS = MILLISECONDS.toNanos(5_000);
    private static final long SELECTION_INTERVAL_NS = MILLISECONDS.toNanos(50);
    /** A leader repeats its redirect this often, so a client that finds no relay need not search for longer. */
    private static final long SELECTION_TIMEOUT_NS = MILLISECONDS.toNanos(2_000);

    private static final long FAILOVER_DRAIN_NS = MILLISECONDS.toNanos(25);
    private static final long HANDOVER_DRAIN_NS = MILLISECONDS.toNanos(400);

    /** Longer than a stall of a working leader, which would otherwise get its unanswered calls again. */
    private static final long INDIRECT_ROUTE_DELAY_NS = MILLISECONDS.toNanos(250);

    /** On a saturated link, the leader's bytes wait in the same queue as a follower's, and TCP sends them in bursts. */
    private static final int INDIRECT_ROUTE_DELAY_TO_ROUND_TRIP_RATIO = 4;

    private static final long INDIRECT_ROUTE_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(1_000);
    private static final long NO_INDIRECT_ROUTE = Long.MAX_VALUE;

    private final int shardId;
    private final ConnectionPool pool;
    /** The replicas, and the relays that have been used. */
    private final Set<NodeConnection> nodes = new LinkedHashSet<>();

    private LeaderTracker<NodeConnection> leaderTracker;
    /** Calls go to the leader until its connection is ready. */
    private @Nullable NodeConnection relay;

    /** An upper bound for the load of the leader's node. */
    private int leaderLoad;

    private long nextSelectionNs = Long.MIN_VALUE;
    private long selectionEndNs = Long.MIN_VALUE;
    /** When to probe the relay, or if relayProbed, to leave it. */
    private long relayDeadlineNs;

    private boolean relayProbed;
    private boolean isClientOverloaded;
    private boolean hasAdminCalls;
    private long nextIndirectRouteProbeNs = NO_INDIRECT_ROUTE;
    private long waitStartNs;
    /** Since when the leader has owed an answer. One that has answered a probe owes none until the next probe. */
    private long leaderSilenceStartNs;

    private long meanAnswerWaitNs;
    private long handoverEndNs = Long.MIN_VALUE;

    DestinationTracker(int shardId, List<NodeConnection> replicas, ConnectionPool pool, long nowNs) {
        this.shardId = shardId;
        this.pool = pool;
        this.leaderTracker = new LeaderTracker<>(shardId, replicas, nowNs);
        nodes.addAll(replicas);
    }

    /** Keeps the known leader if the replicas are unchanged. Leaves a relay that the directory now excludes. */
    void updateReplicas(List<NodeConnection> replicas, long nowNs) {
        if (!leaderTracker.getNodes().equals(replicas)) {
            leaderTracker = new LeaderTracker<>(shardId, replicas, nowNs);
            nodes.addAll(replicas);
        }
        if (relay != null && nextIndirectRouteProbeNs == NO_INDIRECT_ROUTE && !pool.canRelay(shardId, relay)) {
            relay = null;
            restartWait(nowNs);
            startSelection(nowNs);
        }
    }

    @Nullable
    NodeConnection getDestination() {
        return isRelayed() ? relay : leaderTracker.getLeader();
    }

    /** Returns every node that can have been the destination. */
    Set<NodeConnection> getNodes() {
        return nodes;
    }

    /** Returns how long a destination that has just been replaced may take to answer its calls. */
    long getDrainTimeoutNs(long nowNs) {
        return Math.max(nowNs + FAILOVER_DRAIN_NS, handoverEndNs) - nowNs;
    }

    boolean isRelayed() {
        return relay != null && relay.isReady();
    }

    boolean hasReplica(int nodeId) {
        return leaderTracker.findNode(nodeId) != null;
    }

    boolean isSearching(long nowNs) {
        return !isRelayed() && leaderTracker.isSearching(nowNs);
    }

    /** Returns whether a connection that becomes ready or writable can enable a frame. */
    boolean awaitsConnection(long nowNs) {
        NodeConnection node = relay != null ? relay : leaderTracker.getLeader();
        return node == null || !node.isWritable() || isSearching(nowNs);
    }

    boolean isLeaderOverdue(long nowNs) {
        return !isRelayed() && leaderTracker.isLeaderOverdue(nowNs);
    }

    /** Sends a CALLS frame to the destination. */
    void sendCalls(byte[] frame, long nowNs) {
        Objects.requireNonNull(getDestination()).sendRequest(wrapIfRelayed(frame), nowNs);
    }

    /** Sends an EXPORT frame, which the destination does not acknowledge. */
    void sendExport(byte[] frame) {
        Objects.requireNonNull(getDestination()).sendFrame(wrapIfRelayed(frame));
    }

    /** Reports a frame from the destination. */
    void recordAnswer(long nowNs) {
        if (nowNs > waitStartNs) {
            meanAnswerWaitNs += (nowNs - waitStartNs - meanAnswerWaitNs) / AVERAGED_ANSWER_COUNT;
            restartWait(nowNs);
        }
    }

    void restartWait(long nowNs) {
        leaderTracker.restartWait(nowNs);
        waitStartNs = nowNs;
        leaderSilenceStartNs = nowNs;
        relayDeadlineNs = nowNs + getRelayTimeoutNs();
        relayProbed = false;
    }

    /** An export or a bulk call is relayed only as an indirect route. No node redirects an administrator, so this lasts. */
    void avoidFanInRelays(long nowNs) {
        hasAdminCalls = true;
        selectionEndNs = Long.MIN_VALUE;
        if (relay != null && nextIndirectRouteProbeNs == NO_INDIRECT_ROUTE) {
            releaseRelay(nowNs);
        }
    }

    /** See {@link LeaderTracker#poll}. */
    long poll(long nowNs, int searchCount) {
        isClientOverloaded = searchCount > LeaderTracker.MAX_UNLIMITED_SEARCH_COUNT;
        if (relay == null && nowNs >= nextSelectionNs && (nowNs < selectionEndNs || expectsHighFanIn())) {
            selectRelay(nowNs);
        }
        if (relay != null && relay.isReady() && nowNs >= relayDeadlineNs) {
            handleRelayTimeout(relay, nowNs);
        }
        if (nowNs >= nextIndirectRouteProbeNs) {
            probeDirectPaths(nowNs);
        }
        return isRelayed() ? relayDeadlineNs : leaderTracker.poll(nowNs, searchCount);
    }

    void handleNotice(NodeConnection node, RelayFrame notice, long nowNs) {
        switch (notice.kind()) {
            case REDIRECT -> {
                leaderLoad = notice.fanInLoad();
                startSelection(nowNs);
            }
            case OFFER -> {
                if (!isRelayed()
                        && (!isClientOverloaded || isLeaderUnreachable())
                        && nowNs - leaderSilenceStartNs >= computeIndirectRouteDelayNs(node, notice, nowNs)
                        && !isLeaderSending(nowNs)) {
                    relay = node;
                    nodes.add(node);
                    nextIndirectRouteProbeNs = nowNs;
                    restartWait(nowNs);
                }
            }
            case RELEASE -> {
                if (node == relay && nextIndirectRouteProbeNs == NO_INDIRECT_ROUTE && !expectsHighFanIn()) {
                    releaseRelay(nowNs);
                }
            }
            case DECLINE -> {
                // A relay that declines because of load still forwards calls, and an indirect route has no alternative.
                if (node == relay && (notice.fanInLoad() == 0 || nextIndirectRouteProbeNs == NO_INDIRECT_ROUTE)) {
                    int maxDeclinedLoad = notice.fanInLoad() == 0 ? Integer.MAX_VALUE : notice.fanInLoad() - 1;
                    leaderLoad = Math.min(leaderLoad, maxDeclinedLoad);
                    node.avoidAsRelay(maxDeclinedLoad, nowNs + MILLISECONDS.toNanos(notice.argument()));
                    leaveRelay(nowNs);
                }
            }
            default ->
                throw new MalformedDataException("a node cannot send a client a RELAY frame of kind=" + notice.kind());
        }
    }

    /** Handles UNAVAILABLE in reply to a call. */
    void handleRedirect(NodeConnection node, int hintedNodeId, long nowNs) {
        leaderTracker.handleRedirect(node, hintedNodeId, nowNs);
    }

    void handleProbeReply(NodeConnection node, @Nullable CallError error, long nowNs) {
        leaderTracker.handleProbeReply(node, error, nowNs);
        if (node == relay) {
            restartWait(nowNs);
        } else if (error == null || error.code() != ErrorCode.UNAVAILABLE) {
            nextIndirectRouteProbeNs = NO_INDIRECT_ROUTE;
            leaderSilenceStartNs = nowNs + LeaderTracker.LEADER_PROBE_DELAY_NS;
        }
    }

    void handleDisconnect(NodeConnection node, long nowNs) {
        leaderTracker.handleDisconnect(node, nowNs);
        if (node == relay) {
            leaveFailedRelay(node, nowNs);
        }
    }

    private byte[] wrapIfRelayed(byte[] frame) {
        if (!isRelayed()) {
            return frame;
        }
        NodeConnection leader = leaderTracker.getLeader();
        int leaderNodeId = leader == null ? Frames.NO_NODE : leader.getNodeId();
        return new RelayFrame(RelayFrame.Kind.CLIENT_CALLS, shardId, leaderNodeId, 0, frame).encodeFrame();
    }

    private boolean expectsHighFanIn() {
        return !hasAdminCalls && pool.expectsHighFanIn(shardId);
    }

    private void releaseRelay(long nowNs) {
        relay = null;
        selectionEndNs = Long.MIN_VALUE;
        handoverEndNs = nowNs + HANDOVER_DRAIN_NS;
    }

    /** A node that has recently failed as a relay waits longer, so that another follower's offer comes first. */
    private static long computeIndirectRouteDelayNs(NodeConnection node, RelayFrame offer, long nowNs) {
        long roundTripNs = ProbeTiming.computeRoundTripNs((int) offer.argument(), nowNs);
        return Math.max(INDIRECT_ROUTE_DELAY_NS, INDIRECT_ROUTE_DELAY_TO_ROUND_TRIP_RATIO * roundTripNs)
                + (node.canRelay(Integer.MAX_VALUE, nowNs) ? 0 : INDIRECT_ROUTE_DELAY_NS);
    }

    /**
     * Many unresponsive shards suggest overload, which an indirect route would worsen by repeating calls. Once the leader's connection
     * has failed, its calls must be repeated anyway.
     */
    private boolean isLeaderUnreachable() {
        NodeConnection leader = leaderTracker.getLeader();
        return (leader == null ? leaderTracker.getNodes() : List.of(leader))
                .stream().anyMatch(node -> node.getLastFailure() != null);
    }

    /** An indirect route would share the slow link, and the abandoned replies would still precede its own. */
    private boolean isLeaderSending(long nowNs) {
        NodeConnection leader = leaderTracker.getLeader();
        return leader != null && leader.isReceivingFrame(nowNs);
    }

    private long getRelayTimeoutNs() {
        return Math.max(
                MIN_RELAY_TIMEOUT_NS, Math.min(MAX_RELAY_TIMEOUT_NS, TIMEOUT_TO_ANSWER_WAIT_RATIO * meanAnswerWaitNs));
    }

    private void probeDirectPaths(long nowNs) {
        nextIndirectRouteProbeNs = nowNs + INDIRECT_ROUTE_PROBE_INTERVAL_NS;
        for (NodeConnection replica : leaderTracker.getNodes()) {
            replica.ensureOpen(nowNs);
            if (replica != relay && replica.isReady()) {
                replica.sendProbe(shardId, nowNs);
            }
        }
    }

    private void handleRelayTimeout(NodeConnection unresponsiveRelay, long nowNs) {
        if (unresponsiveRelay.isReceivingFrame(nowNs)) {
            relayDeadlineNs = nowNs + getRelayTimeoutNs();
        } else if (relayProbed) {
            leaveFailedRelay(unresponsiveRelay, nowNs);
            selectRelay(nowNs);
        } else {
            sendCalls(CallFrame.encodeProbe(shardId), nowNs);
            relayProbed = true;
            relayDeadlineNs = nowNs + getRelayTimeoutNs() * 3 / 2;
        }
    }

    private void leaveFailedRelay(NodeConnection failedRelay, long nowNs) {
        failedRelay.avoidAsRelay(Integer.MAX_VALUE, nowNs + FAILED_RELAY_RETRY_DELAY_NS);
        pool.recordRelayFailure(failedRelay);
        leaveRelay(nowNs);
    }

    private void leaveRelay(long nowNs) {
        relay = null;
        nextIndirectRouteProbeNs = NO_INDIRECT_ROUTE;
        restartWait(nowNs);
        startSelection(nowNs);
        handoverEndNs = Long.MIN_VALUE;
    }

    private void startSelection(long nowNs) {
        nextSelectionNs = nowNs;
        selectionEndNs = nowNs + SELECTION_TIMEOUT_NS;
        handoverEndNs = nowNs + HANDOVER_DRAIN_NS;
    }

    private void selectRelay(long nowNs) {
        if (hasAdminCalls) {
            return;
        }
        nextSelectionNs = nowNs + SELECTION_INTERVAL_NS;
        relay = pool.openRelay(shardId, leaderTracker.getLeader(), leaderLoad, nowNs);
        if (relay != null) {
            nodes.add(relay);
        }
    }
}
