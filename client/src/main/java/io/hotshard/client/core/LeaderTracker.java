package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.protocol.Frames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which replica leads one shard. While calls wait and the leader is unknown or silent, it probes the replicas,
 * and it changes to the one that answers as the leader. A follower's hint alone does not displace a silent leader:
 * the hint can be stale, and every change sends all unanswered calls again.
 */
final class LeaderTracker {
    /**
     * A leader that has calls and answers none of them for this long is silent, unless its recent replies were slow.
     */
    static final long SILENCE_NS = MILLISECONDS.toNanos(25);

    /** Below the default election timeout, so that probing starts before a silent leader can have a successor. */
    private static final long MAX_SILENCE_NS = MILLISECONDS.toNanos(100);

    private static final int SILENCE_TO_REPLY_WAIT_RATIO = 3;
    private static final int SILENCE_DECAY_REPLY_COUNT = 16;

    /** Without a leader, an election is under way and ends soon. */
    private static final long MIN_ELECTION_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(3);
    /** A silent leader is usually only slow, so probes must not add much to the shard's packets. */
    private static final long MIN_SILENCE_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(20);

    private static final long MAX_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(250);
    /** The interval grows with the wait, so that probing prolongs an outage by at most this fraction. */
    private static final int WAIT_TO_INTERVAL_RATIO = 16;

    /** Up to this many shards are probed at the full rate, which covers the shards of several failed nodes. */
    private static final int MAX_UNLIMITED_SEARCH_COUNT = 16;
    /** With three replicas, this limits a client to about 200 probes a second however many shards are silent. */
    private static final long PROBE_SPACING_PER_SEARCH_NS = MILLISECONDS.toNanos(15);

    private static final long PROBE_TIMEOUT_NS = MILLISECONDS.toNanos(1_000);

    private static final class Replica {
        final NodeConnection node;
        long nextProbeTimeNs;
        long lastProbeTimeNs = Long.MIN_VALUE;
        boolean probeUnanswered;

        Replica(NodeConnection node) {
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
    private @Nullable NodeConnection leader;
    /** The last reply from the leader, change of leader, or start of a wait for replies. */
    private long waitStartTimeNs;

    private long silenceNs = SILENCE_NS;

    /** The first of nodes is assumed to lead. */
    LeaderTracker(int shardId, List<NodeConnection> nodes, long nowNs) {
        this.shardId = shardId;
        this.replicas = nodes.stream().map(Replica::new).toList();
        setLeader(nodes.isEmpty() ? null : nodes.get(0), nowNs);
    }

    @Nullable
    NodeConnection getLeader() {
        return leader;
    }

    List<NodeConnection> getNodes() {
        return replicas.stream().map(replica -> replica.node).toList();
    }

    /** Returns whether the shard has been without a known leader for longer than an election takes. */
    boolean isLeaderOverdue(long nowNs) {
        return leader == null && nowNs - waitStartTimeNs >= PROBE_TIMEOUT_NS;
    }

    boolean hasReplica(int nodeId) {
        return findReplica(nodeId) != null;
    }

    void restartWait(long nowNs) {
        waitStartTimeNs = nowNs;
    }

    /**
     * Where a usual reply takes longer than SILENCE_NS, a fixed limit would add a probe of each replica to each call.
     */
    void recordLeaderReply(long nowNs) {
        long decayedNs = Math.max(SILENCE_NS, silenceNs - silenceNs / SILENCE_DECAY_REPLY_COUNT);
        long slowReplyNs = Math.min(MAX_SILENCE_NS, SILENCE_TO_REPLY_WAIT_RATIO * (nowNs - waitStartTimeNs));
        silenceNs = Math.max(decayedNs, slowReplyNs);
        restartWait(nowNs);
    }

    /**
     * Connects and probes. Call it only while calls wait for the shard. Returns when to call it again.
     *
     * @param searchCount the shards that the client is probing. When many are, the cause is overload and not failed
     *     leaders, and probing them all at the full rate would sustain it. See journal/scale-runs.md.
     */
    long poll(long nowNs, int searchCount) {
        if (leader != null) {
            leader.ensureOpen(nowNs);
            if (!leader.isOpen()) {
                setLeader(null, nowNs);
            }
        }
        if (!isSearching(nowNs)) {
            return waitStartTimeNs + silenceNs;
        }
        long spacingNs = Math.max(0, searchCount - MAX_UNLIMITED_SEARCH_COUNT) * PROBE_SPACING_PER_SEARCH_NS;
        long wakeTimeNs = Long.MAX_VALUE;
        for (Replica replica : replicas) {
            wakeTimeNs = Math.min(wakeTimeNs, probeReplica(replica, spacingNs, nowNs));
        }
        return wakeTimeNs;
    }

    /** Handles UNAVAILABLE in reply to a call. */
    void handleRedirect(NodeConnection node, int hintedNodeId, long nowNs) {
        if (node == leader) {
            Replica hinted = hintedNodeId == node.getNodeId() ? null : findReplica(hintedNodeId);
            setLeader(hinted == null ? null : hinted.node, nowNs);
        }
    }

    void handleProbeReply(NodeConnection node, boolean leads, int hintedNodeId, long nowNs) {
        Replica replica = findReplica(node.getNodeId());
        if (replica == null) {
            return;
        }
        replica.probeUnanswered = false;
        if (!leads) {
            handleRedirect(node, Frames.NO_NODE, nowNs);
            Replica hinted = findReplica(hintedNodeId);
            if (hinted != null && hinted.node != leader) {
                hinted.advanceProbe();
            }
        } else if (node != leader && isSearching(nowNs)) {
            setLeader(node, nowNs);
        }
        replica.nextProbeTimeNs = nowNs + getProbeIntervalNs(nowNs);
    }

    void handleDisconnect(NodeConnection node, long nowNs) {
        Replica replica = findReplica(node.getNodeId());
        if (replica != null) {
            replica.probeUnanswered = false;
            replica.advanceProbe();
            handleRedirect(node, Frames.NO_NODE, nowNs);
        }
    }

    boolean isSearching(long nowNs) {
        return leader == null || nowNs - waitStartTimeNs >= silenceNs;
    }

    private void setLeader(@Nullable NodeConnection newLeader, long nowNs) {
        leader = newLeader;
        waitStartTimeNs = nowNs;
        replicas.forEach(Replica::advanceProbe);
    }

    private long probeReplica(Replica replica, long spacingNs, long nowNs) {
        if (!replica.node.isReady()) {
            return replica.node.ensureOpen(nowNs);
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
        long minIntervalNs = leader == null ? MIN_ELECTION_PROBE_INTERVAL_NS : MIN_SILENCE_PROBE_INTERVAL_NS;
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
