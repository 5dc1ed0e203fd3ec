package io.hotshard.transport.relay;

import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.transport.StreamConnection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The leader's side of relaying. It redirects the clients of a shard with high fan-in from the threads that read their sockets, so a
 * saturated executor delays no redirect, and presents each relay to the shard as one client. Thread-safe.
 */
final class LeaderEndpoint {
    /** A client that stays direct, because no relay accepts it, is redirected again after this long. */
    private static final long REDIRECT_INTERVAL_NS = 2_000_000_000;

    private static final long RECENT_USE_NS = 500_000_000;

    /** A slow relay carries no link frames for this long, so at most two are excluded at a time. */
    private static final long SLOW_RELAY_EXCLUSION_NS = 2 * SlowRelayMonitor.DISMISSAL_INTERVAL_NS;

    private final RelayContext context;
    private final RelaySelector linkRelays;
    private final Clock clock;
    private final Map<Integer, Shard> shardsById = new ConcurrentHashMap<>();
    private final Map<Integer, Long> lastUseNsByRelayNodeId = new ConcurrentHashMap<>();

    LeaderEndpoint(RelayContext context, RelaySelector linkRelays, Clock clock) {
        this.context = context;
        this.linkRelays = linkRelays;
        this.clock = clock;
    }

    List<Integer> getRelayNodeIds(long nowNs) {
        return lastUseNsByRelayNodeId.entrySet().stream()
                .filter(entry -> nowNs - entry.getValue() < RECENT_USE_NS)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    void recordDirectCalls(StreamConnection client, byte[] frame, long nowNs) {
        int shardId = Frames.getShardId(frame);
        if (context.hasShard(shardId) && !CallFrame.isProbe(frame)) {
            ensureShard(shardId).recordFrame(client, frame, nowNs);
        }
    }

    /** The peer driver's thread only. */
    void receiveCalls(int relayNodeId, RelayFrame calls, long nowNs) {
        Shard shard = ensureShard(calls.shardId());
        if (!CallFrame.isProbe(calls.payload())) {
            lastUseNsByRelayNodeId.put(relayNodeId, nowNs);
            linkRelays.recordCalls(calls.shardId(), nowNs);
            if (calls.kind() == Kind.CALLS && shard.pauses.recordFrame(relayNodeId, calls.fanInLoad() > 0, nowNs)) {
                context.sendFrame(relayNodeId, RelayFrame.encodeNotice(Kind.DISMISS, calls.shardId(), 0));
            }
            int slowNodeId = shard.slowRelays.recordCalls(relayNodeId, calls.fanInLoad() > 0, nowNs);
            if (slowNodeId != Frames.NO_NODE) {
                context.sendFrame(slowNodeId, RelayFrame.encodeNotice(Kind.DISMISS, calls.shardId(), 0));
                linkRelays.excludeUntil(slowNodeId, nowNs + SLOW_RELAY_EXCLUSION_NS);
            }
        }
        shard.recordReport(calls.fanInLoad() > 0, calls.payload().length, nowNs);
        shard.ensureSession(new SessionKey(relayNodeId, calls.kind() == Kind.ADMIN_CALLS), calls.argument())
                .callReceiver()
                .accept(calls.payload());
    }

    private Shard ensureShard(int shardId) {
        return shardsById.computeIfAbsent(shardId, Shard::new);
    }

    private record SessionKey(int relayNodeId, boolean isAdministrator) {}

    private record Session(long sessionId, Consumer<byte[]> callReceiver) {}

    private final class Shard {
        private final int shardId;
        private final FanInDetector detector = new FanInDetector(context.framesPerSecond, 1);
        private final Set<StreamConnection> redirectedClients = new HashSet<>();
        private final Map<SessionKey, Session> sessionsByKey = new ConcurrentHashMap<>();
        private final RelayPauseMonitor pauses = new RelayPauseMonitor();
        private final SlowRelayMonitor slowRelays = new SlowRelayMonitor();
        private long nextRedirectNs = Long.MIN_VALUE;
        /** The node's load as of the last frame, or 0 if this shard has no high fan-in. */
        private volatile int fanInLoad;

        Shard(int shardId) {
            this.shardId = shardId;
        }

        synchronized void recordFrame(StreamConnection client, byte[] frame, long nowNs) {
            detector.recordFrame(client, nowNs);
            detector.recordLargeReplies(client, CallFrame.getLargeReplyBytes(frame), nowNs);
            updateFanInLoad(frame.length, nowNs);
            if (fanInLoad > 0 && redirectedClients.add(client)) {
                client.sendFrame(new RelayFrame(Kind.REDIRECT, shardId, 0, fanInLoad, new byte[0]).encodeFrame());
            }
        }

        /** High fan-in that is divided among the relays gives at least one of them its share, and that one reports it. */
        synchronized void recordReport(boolean relayHasHighFanIn, int byteCount, long nowNs) {
            if (relayHasHighFanIn) {
                detector.recordHighFanIn(nowNs);
            }
            updateFanInLoad(byteCount, nowNs);
        }

        /** Replies carry the session ID of their calls, even after the relay has started another session. */
        Session ensureSession(SessionKey key, long sessionId) {
            Session session = sessionsByKey.get(key);
            if (session == null || session.sessionId() != sessionId) {
                Consumer<byte[]> replySender = replies -> {
                    slowRelays.recordReplies(key.relayNodeId(), clock.getMonotonicNs());
                    context.sendFrame(
                            key.relayNodeId(),
                            new RelayFrame(Kind.REPLIES, shardId, sessionId, fanInLoad, replies).encodeFrame());
                };
                session = new Session(sessionId, context.host.openConnection(replySender, key.isAdministrator()));
                sessionsByKey.put(key, session);
            }
            return session;
        }

        private void updateFanInLoad(int byteCount, long nowNs) {
            boolean hasHighFanIn = detector.hasHighFanIn(nowNs);
            context.load.recordFrame(byteCount, detector, nowNs);
            fanInLoad = hasHighFanIn ? context.load.getReportedLoad(nowNs) : 0;
            if (!hasHighFanIn || nowNs >= nextRedirectNs) {
                nextRedirectNs = nowNs + REDIRECT_INTERVAL_NS;
                redirectedClients.clear();
            }
        }
    }
}
