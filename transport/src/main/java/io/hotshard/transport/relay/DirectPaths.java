package io.hotshard.transport.relay;

import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.transport.relay.RoutedLinkFrame.Reason;

/**
 * Tracks the nodes to which this one has a working connection, and decides when to open another. A ping opens a
 * connection or tests a suspected one. Both nodes must have budget for a handshake, so no node gets a burst of them,
 * however many others need it at once. See journal/design/reachability.md. One thread makes all calls but {@link #isDirect}.
 */
final class DirectPaths {
    private static final long PING_INTERVAL_NS = 250_000_000;

    /** After a pong, a timeout is attributed for this long to the shard, which may have no leader, not to the path. */
    private static final long CONFIRMATION_NS = 500_000_000;

    /**
     * A connection is opened for this many frames within FRAME_COUNT_PERIOD_NS. Forwarding fewer costs less than a
     * handshake and the keep-alive probes, so a node's connections are bounded by its load, not by the cluster's size.
     */
    private static final int FRAMES_PER_HANDSHAKE = 10;

    private static final long FRAME_COUNT_PERIOD_NS = 10_000_000_000L;

    private enum State {
        UNCONNECTED,
        CONNECTED,
        SUSPECTED
    }

    private static final class Path {
        volatile State state;
        long nextPingNs = Long.MIN_VALUE;
        long confirmedUntilNs = Long.MIN_VALUE;
        int indirectFrameCount;
        long frameCountExpiryNs = Long.MIN_VALUE;

        Path(State state) {
            this.state = state;
        }
    }

    /** Allows 5 TLS handshakes a second, which take a few percent of a small machine's core. */
    private static final class HandshakeBudget {
        private static final long INTERVAL_NS = 200_000_000;
        private static final long BURST_NS = 3 * INTERVAL_NS;

        private long nextHandshakeNs = Long.MIN_VALUE;

        boolean tryAcquire(long nowNs) {
            if (nowNs < nextHandshakeNs) {
                return false;
            }
            nextHandshakeNs = Math.max(nextHandshakeNs, nowNs - BURST_NS) + INTERVAL_NS;
            return true;
        }
    }

    private final RelayContext context;
    private final NodeTable<Path> paths;
    private final AnswerMonitor answerMonitor = new AnswerMonitor(this);
    private final HandshakeBudget connectRequestBudget = new HandshakeBudget();
    private final HandshakeBudget dialBudget = new HandshakeBudget();

    DirectPaths(RelayContext context) {
        this.context = context;
        this.paths = new NodeTable<>(
                id -> new Path(context.grid.areNeighbors(context.nodeId, id) ? State.CONNECTED : State.UNCONNECTED));
    }

    /** All users of a forwarder share this judgement, so one ping tests it for all of them. */
    AnswerMonitor getAnswerMonitor() {
        return answerMonitor;
    }

    /** Any thread. */
    boolean isDirect(int nodeId) {
        return paths.getValue(nodeId).state == State.CONNECTED;
    }

    boolean isUnconnected(int nodeId) {
        return paths.getValue(nodeId).state == State.UNCONNECTED;
    }

    /** Counts a frame for nodeId that takes an indirect route, and returns the reason that it must name. */
    Reason recordIndirectFrame(int nodeId, long nowNs) {
        Path path = paths.getValue(nodeId);
        if (path.state == State.SUSPECTED) {
            sendPing(nodeId, nowNs);
            return Reason.SUSPECTED;
        }
        if (nowNs >= path.frameCountExpiryNs) {
            path.frameCountExpiryNs = nowNs + FRAME_COUNT_PERIOD_NS;
            path.indirectFrameCount = 0;
        }
        if (++path.indirectFrameCount >= FRAMES_PER_HANDSHAKE && connectRequestBudget.tryAcquire(nowNs)) {
            path.indirectFrameCount = 0;
            return Reason.CONNECT_REQUEST;
        }
        return Reason.UNCONNECTED;
    }

    /** Returns whether a connection to nodeId is now being opened. */
    boolean connectWithinBudget(int nodeId, long nowNs) {
        Path path = paths.getValue(nodeId);
        if (nowNs >= path.nextPingNs && dialBudget.tryAcquire(nowNs)) {
            sendPing(nodeId, nowNs);
        }
        return nowNs < path.nextPingNs;
    }

    /** Does nothing if the last ping is recent. */
    void sendPing(int nodeId, long nowNs) {
        if (nowNs >= paths.getValue(nodeId).nextPingNs) {
            forcePing(nodeId, nowNs);
        }
    }

    void forcePing(int nodeId, long nowNs) {
        paths.getValue(nodeId).nextPingNs = nowNs + PING_INTERVAL_NS;
        context.sendFrame(nodeId, RelayFrame.encodeNotice(RelayFrame.Kind.PING, Frames.NO_SHARD, 0));
    }

    /** Avoids the connection to nodeId until it has carried a ping and its pong. */
    void suspectPath(int nodeId, long nowNs) {
        Path path = paths.getValue(nodeId);
        if (path.state == State.CONNECTED && nowNs >= path.confirmedUntilNs) {
            path.state = State.SUSPECTED;
            sendPing(nodeId, nowNs);
        }
    }

    void handlePing(int nodeId) {
        if (isUnconnected(nodeId)) {
            handleConnect(nodeId);
        }
        context.sendFrame(nodeId, RelayFrame.encodeNotice(RelayFrame.Kind.PONG, Frames.NO_SHARD, 0));
    }

    void handlePong(int nodeId, long nowNs) {
        paths.getValue(nodeId).confirmedUntilNs = nowNs + CONFIRMATION_NS;
        handleConnect(nodeId);
    }

    void handleConnect(int nodeId) {
        paths.getValue(nodeId).state = State.CONNECTED;
    }

    void handleDisconnect(int nodeId) {
        paths.getValue(nodeId).state =
                context.grid.areNeighbors(context.nodeId, nodeId) ? State.SUSPECTED : State.UNCONNECTED;
    }
}
