package io.hotshard.transport.relay;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.StreamConnection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ShardRelay} for each shard to which clients send through this node, and tells clients when to stop
 * using it. One thread makes all calls.
 */
final class CallRelay {
    /** Short, because a leader that one relay cannot reach is usually about to be replaced. */
    private static final int UNREACHABLE_RETRY_DELAY_MS = 500;

    /** A session has the rights of its clients, so administrators never share one with applications. */
    private record RelayKey(int shardId, boolean isAdministrator) {}

    private final RelayContext context;
    private final ObjIntConsumer<List<byte[]>> burstSender;
    private final RandomGenerator random;
    private final Map<RelayKey, ShardRelay> relaysByKey = new LinkedHashMap<>();

    /** burstSender sends frames that belong together to a node. */
    CallRelay(RelayContext context, ObjIntConsumer<List<byte[]>> burstSender, RandomGenerator random) {
        this.context = context;
        this.burstSender = burstSender;
        this.random = random;
    }

    /** A malformed frame throws, and none of its calls is forwarded. */
    void receiveCalls(StreamConnection client, RelayFrame calls, long nowNs) {
        int shardId = calls.shardId();
        if (!context.hasShard(shardId)) {
            client.sendFrame(RelayFrame.encodeNotice(Kind.DECLINE, shardId, UNREACHABLE_RETRY_DELAY_MS));
            refuseFrame(client, calls, "the relay's directory has no shardId=" + shardId);
            return;
        }
        RelayKey key = new RelayKey(shardId, client.isAdministrator());
        ShardRelay relay = relaysByKey.get(key);
        if (relay == null) {
            relay = new ShardRelay(
                    context,
                    burstSender,
                    shardId,
                    key.isAdministrator(),
                    random.nextLong(),
                    (int) calls.argument(),
                    nowNs);
            relaysByKey.put(key, relay);
        }
        if (relay.isLeaderLocal() || relay.isDismissed(nowNs)) {
            client.sendFrame(RelayFrame.encodeNotice(Kind.DECLINE, shardId, RelayContext.BUSY_RETRY_DELAY_MS));
        } else if (relay.isLeaderUnreachable(nowNs)) {
            client.sendFrame(RelayFrame.encodeNotice(Kind.DECLINE, shardId, UNREACHABLE_RETRY_DELAY_MS));
        }
        if (Frames.getType(calls.payload()) == FrameType.EXPORT) {
            relay.receiveExport(client, calls.payload(), nowNs);
        } else if (CallFrame.isProbe(calls.payload())) {
            refuseFrame(client, calls, "the relay is running");
        } else {
            relay.receiveCalls(client, calls.payload(), relaysByKey.size(), nowNs);
        }
    }

    void receiveReplies(int senderNodeId, RelayFrame replies, long nowNs) {
        passReplies(relaysByKey.get(new RelayKey(replies.shardId(), false)), senderNodeId, replies, nowNs);
        passReplies(relaysByKey.get(new RelayKey(replies.shardId(), true)), senderNodeId, replies, nowNs);
    }

    private static void passReplies(@Nullable ShardRelay relay, int senderNodeId, RelayFrame replies, long nowNs) {
        // Call IDs start again in each session, so a reply to an earlier one must not be matched.
        if (relay != null && relay.getSessionId() == replies.argument()) {
            try {
                relay.receiveReplies(senderNodeId, replies, nowNs);
            } catch (MalformedDataException e) {
                relay.handleDisconnect(senderNodeId, nowNs);
            }
        }
    }

    void dismissClients(int shardId, long nowNs) {
        ShardRelay relay = relaysByKey.get(new RelayKey(shardId, false));
        if (relay != null) {
            relay.dismissClients(nowNs);
        }
    }

    /** Answers all calls with an error that their clients retry. */
    void closeSessions(long nowNs) {
        relaysByKey.values().forEach(relay -> relay.closeSession(nowNs));
        relaysByKey.clear();
    }

    void handleDisconnect(int peerNodeId, long nowNs) {
        relaysByKey.values().forEach(relay -> relay.handleDisconnect(peerNodeId, nowNs));
    }

    /** Returns when to call it again, or Long.MAX_VALUE. */
    long poll(long nowNs) {
        long deadlineNs = Long.MAX_VALUE;
        for (Iterator<ShardRelay> relays = relaysByKey.values().iterator(); relays.hasNext(); ) {
            ShardRelay relay = relays.next();
            if (nowNs >= relay.getExpiryNs()) {
                relay.closeSession(nowNs);
                relays.remove();
            } else {
                deadlineNs = Math.min(deadlineNs, Math.min(relay.poll(nowNs), relay.getExpiryNs()));
            }
        }
        return deadlineNs;
    }

    private static void refuseFrame(StreamConnection client, RelayFrame calls, String message) {
        CallError error = new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, message);
        client.sendFrame(ReplyFrame.refuseFrame(calls.payload(), error));
    }
}
