package io.hotshard.cluster.relay;

import io.hotshard.protocol.Envelope;
import io.hotshard.protocol.Envelope.Kind;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connected clients by their secret keys, and the path that each has been offered. */
final class RelaySessions {
    private static final class Session {
        final long key;
        final int senderId;
        final RelayClient client;
        int[] offeredPath;

        Session(long key, int senderId, RelayClient client, int[] offeredPath) {
            this.key = key;
            this.senderId = senderId;
            this.client = client;
            this.offeredPath = offeredPath;
        }
    }

    private final int[] directPath;
    private final Map<Long, Session> sessionsByKey = new LinkedHashMap<>();

    RelaySessions(int nodeId) {
        directPath = new int[] {nodeId};
    }

    void addSession(long key, int senderId, RelayClient client, @Nullable RelayTree tree) {
        Session session = new Session(key, senderId, client, directPath);
        sessionsByKey.put(key, session);
        updateOffer(session, tree);
    }

    void removeSession(long key) {
        sessionsByKey.remove(key);
    }

    @Nullable
    RelayClient findClient(long key) {
        Session session = sessionsByKey.get(key);
        return session == null ? null : session.client;
    }

    /** Tells each client whose path has changed. tree is null when the node stops using relays. */
    void updateOffers(@Nullable RelayTree tree) {
        sessionsByKey.values().forEach(session -> updateOffer(session, tree));
    }

    private void updateOffer(Session session, @Nullable RelayTree tree) {
        int[] leafPath = tree == null ? null : tree.findPath(session.senderId);
        int[] path = leafPath == null ? directPath : leafPath;
        if (!Arrays.equals(path, session.offeredPath)) {
            boolean hasFailed = tree != null && session.offeredPath.length > 1 && !tree.isLive(session.offeredPath);
            session.offeredPath = path;
            Kind kind = hasFailed ? Kind.FAILOVER_OFFER : Kind.OFFER;
            session.client.sendFrame(
                    Envelope.createSignal(kind, path, session.key).encodeFrame());
        }
    }
}
