package io.hotshard.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.ErrorCode;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Frames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which replica leads one shard. While calls wait and the leader is unknown or late, it leaves a probe with
 * each other replica, which answers as soon as it is elected. A follower's hint alone does not displace the leader:
 * the hint can be stale, and every change sends all unanswered calls again.
 */
public final class LeaderTracker<N extends ReplicaNode> {
    /**
     * A slow leader still acknowledges frames, so one that sends nothing for this long may have failed. It is below the
     * default election timeout, so the probes are in place before there can be a successor.
     */
    private static final long RESPONSE_TIMEOUT_NS = MILLISECONDS.toNanos(100);

    /** A node that has not answered HELLO may have failed long ago, and have a successor already. */
    private static final long CONNECT_TIMEOUT_NS = MILLISECONDS.toNanos(25);

    /** The leader itself is probed only after this long, to test its connection. */
    public static final long LEADER_PROBE_DELAY_NS = MILLISECONDS.toNanos(300);

    /** Without a leader, an election is under way and ends soon. */
    private static final long MIN_ELECTION_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(3);
    /** An unresponsive leader usually has only parked calls, so probes must not add much to the shard's packets. */
    private static final long MIN_TIMEOUT_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(20);

    private static final long MAX_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(250);
    /** The interval grows with the wait, so that probing prolongs an outage by at most this fraction. */
    private static final int WAIT_TO_INTERVAL_RATIO = 16;

    /** Up to this many shards are probed at the full rate, which covers the shards of several failed nodes. */
    public static final int MAX_UNLIMITED_SEARCH_COUNT = 16;
    /** With three replicas, this limits a client to about 200 probes a second however many shards are unresponsive. */
    private static final long PROBE_SPACING_PER_SEARCH_NS = MILLISECONDS.toNanos(15);

    private static final long PROBE_TIMEOUT_NS = MILLISECONDS.toNanos(1_000);

    private final class Replica {
        final N node;
        long nextProbeTimeNs;
        long lastProbeTimeNs = Long.MIN_VALUE;
        boolean probeUnanswered;

        Replica(N node) {
            this.node = node;
        }

        void advanceProbe() {
            if (!probeUnanswered) {
                nextProbeTimeNs = 0;
            }
        }
    }

    private final int shardId;
    private final List<Replica> replicas;
    private @Nullable N leader;
    /** The last reply from the leader, change of leader, or start of a wait for replies. */
    private long waitStartTimeNs;

    /** The first of nodes is assumed to lead. */
    public LeaderTracker(int shardId, List<N> nodes, long nowNs) {
        this.shardId = shardId;
        this.replicas = nodes.stream().map(Replica::new).toList();
        setLeader(nodes.isEmpty() ? null : nodes.get(0), nowNs);
    }

    public @Nullable N getLeader() {
        return leader;
    }

    public List<N> getNodes() {
        return replicas.stream().map(replica -> replica.node).toList();
    }

    /** Returns whether the shard has been without a known leader for longer than an election takes. */
    public boolean isLeaderOverdue(long nowNs) {
        return leader == null && nowNs - waitStartTimeNs >= PROBE_TIMEOUT_NS;
    }

    /** Returns null if nodeId holds no replica. */
    public @Nullable N findNode(int nodeId) {
        Replica replica = findReplica(nodeId);
        return replica == null ? null : replica.node;
    }

    /** Reports a frame from the leader, or the start of a wait for one. */
    public void restartWait(long nowNs) {
        waitStartTimeNs = nowNs;
    }

    /**
     * Connects and probes. Call it only while calls wait for the shard. Returns when to call it again.
     *
     * @param searchCount the shards that the client is probing. When many are, the cause is overload and not failed
     *     leaders, and probing them all at the full rate would sustain it. See journal/measurements/scale-runs.md.
     */
    public long poll(long nowNs, int searchCount) {
        if (leader != null) {
            leader.ensureOpen(nowNs);
            if (!leader.isOpen()) {
                setLeader(null, nowNs);
            }
        }
        if (!isSearching(nowNs)) {
            return getSearchTimeNs();
        }
        long spacingNs = Math.max(0, searchCount - MAX_UNLIMITED_SEARCH_COUNT) * PROBE_SPACING_PER_SEARCH_NS;
        long wakeTimeNs = Long.MAX_VALUE;
        for (Replica replica : replicas) {
            wakeTimeNs = Math.min(wakeTimeNs, probeReplica(replica, spacingNs, nowNs));
        }
        return wakeTimeNs;
    }

    /** Handles UNAVAILABLE in reply to a call. */
    public void handleRedirect(N node, int hintedNodeId, long nowNs) {
        if (node == leader) {
            Replica hinted = hintedNodeId == node.getNodeId() ? null : findReplica(hintedNodeId);
            setLeader(hinted == null ? null : hinted.node, nowNs);
        }
    }

    /** Handles the reply to a probe. Only a leader answers with anything but UNAVAILABLE. */
    public void handleProbeReply(N node, @Nullable CallError error, long nowNs) {
        Replica replica = findReplica(node.getNodeId());
        if (replica == null) {
            return;
        }
        replica.probeUnanswered = false;
        if (error != null && error.code() == ErrorCode.UNAVAILABLE) {
            handleRedirect(node, Frames.NO_NODE, nowNs);
            Replica hinted = findReplica(error.leaderNodeId());
            if (hinted != null && hinted.node != leader) {
                hinted.advanceProbe();
            }
        } else if (node != leader && isSearching(nowNs)) {
            setLeader(node, nowNs);
        }
        replica.nextProbeTimeNs = nowNs + (node == leader ? LEADER_PROBE_DELAY_NS : getProbeIntervalNs(nowNs));
    }

    public void handleDisconnect(N node, long nowNs) {
        Replica replica = findReplica(node.getNodeId());
        if (replica != null) {
            replica.probeUnanswered = false;
            replica.advanceProbe();
            handleRedirect(node, Frames.NO_NODE, nowNs);
        }
    }

    public boolean isSearching(long nowNs) {
        return leader == null || nowNs >= getSearchTimeNs();
    }

    private long getSearchTimeNs() {
        return waitStartTimeNs + (leader != null && leader.isReady() ? RESPONSE_TIMEOUT_NS : CONNECT_TIMEOUT_NS);
    }

    private void setLeader(@Nullable N newLeader, long nowNs) {
        leader = newLeader;
        waitStartTimeNs = nowNs;
        replicas.forEach(Replica::advanceProbe);
    }

    private long probeReplica(Replica replica, long spacingNs, long nowNs) {
        if (!replica.node.isReady()) {
            return replica.node.ensureOpen(nowNs);
        }
        if (replica.node == leader && nowNs < waitStartTimeNs + LEADER_PROBE_DELAY_NS) {
            return waitStartTimeNs + LEADER_PROBE_DELAY_NS;
        }
        if (nowNs < replica.lastProbeTimeNs + spacingNs) {
            // The spacing can shrink meanwhile.
            return Math.min(replica.lastProbeTimeNs + spacingNs, nowNs + MAX_PROBE_INTERVAL_NS);
        }
        if (nowNs >= replica.nextProbeTimeNs) {
            replica.lastProbeTimeNs = nowNs;
            replica.node.sendProbe(shardId, nowNs);
            replica.probeUnanswered = true;
            replica.nextProbeTimeNs = nowNs + PROBE_TIMEOUT_NS;
        }
        return replica.nextProbeTimeNs;
    }

    private long getProbeIntervalNs(long nowNs) {
        long minIntervalNs = leader == null ? MIN_ELECTION_PROBE_INTERVAL_NS : MIN_TIMEOUT_PROBE_INTERVAL_NS;
        long intervalNs = (nowNs - waitStartTimeNs) / WAIT_TO_INTERVAL_RATIO;
        return Math.max(minIntervalNs, Math.min(MAX_PROBE_INTERVAL_NS, intervalNs));
    }

    private @Nullable Replica findReplica(int nodeId) {
        for (Replica replica : replicas) {
            if (replica.node.getNodeId() == nodeId) {
                return replica;
            }
        }
        return null;
    }
}
