package io.hotshard.cluster.feed;

import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ForwardedLocate;
import java.util.LinkedHashMap;
import java.util.Map;

/** A follower's route to its leader for the consumers that have none of their own. Shard thread only. */
final class LocateForwarder {
    private record Session(long sessionId, long expiryNs) {}

    private final EngineContext context;
    private final Map<ClientConnection, Session> sessionsByConnection = new LinkedHashMap<>();

    LocateForwarder(EngineContext context) {
        this.context = context;
    }

    /** Returns false if this replica must answer request itself. */
    boolean tryForwardRequest(ClientConnection connection, ChangeMessage.Locate request, int leaderNodeId, long nowNs) {
        if (!request.allowsForwarding()
                || leaderNodeId == Frames.NO_NODE
                || leaderNodeId == context.nodeId()
                || context.clusterVersion().getAsInt() < ClusterVersions.V3) {
            return false;
        }
        Session previous = sessionsByConnection.get(connection);
        // A random ID differs from those of this node's earlier processes, whose waits the leader can still have.
        long sessionId = previous == null ? context.random().nextLong() : previous.sessionId;
        sessionsByConnection.put(connection, new Session(sessionId, nowNs + PendingLocate.EXPIRY_DELAY_NS));
        return context.network()
                .sendFrame(leaderNodeId, new ForwardedLocate(sessionId, request).encodeFrame(context.shardId()));
    }

    void forwardReply(ForwardedLocate reply) {
        sessionsByConnection.forEach((connection, session) -> {
            if (session.sessionId == reply.sessionId()) {
                connection.sendFrame(reply.message().encodeFrame(context.shardId()));
            }
        });
    }

    /** Does the leader's part: sends reply to the follower that has forwarded its request. */
    void returnReply(int followerNodeId, ForwardedLocate reply) {
        context.network().sendFrame(followerNodeId, reply.encodeFrame(context.shardId()));
    }

    void removeExpiredSessions(long nowNs) {
        if (!sessionsByConnection.isEmpty()) {
            sessionsByConnection.values().removeIf(session -> nowNs >= session.expiryNs);
        }
    }
}
