package io.hotshard.cluster.feed;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.ShardEngine;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ForwardedLocate;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.ReadRetrier;
import io.hotshard.storage.log.SegmentedLog;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.MutableInteger;

/**
 * Answers the CHANGES frames for one replica. It holds nothing for a consumer but its current request, so a consumer that
 * stalls costs nothing. Shard thread only. See journal/design/change-feed.md.
 */
public final class ChangeService {
    /** Bounds the memory of entries, and the delay of the replica's other reads. */
    private static final int MAX_CONCURRENT_READS = 2;

    private record ForwardedSession(int followerNodeId, long sessionId) {}

    private final ShardEngine engine;
    private final Clock clock;
    private final ChangeSource source;
    private final Map<ClientConnection, PendingRead> readsByConnection = new LinkedHashMap<>();
    private final LocateForwarder forwarder;

    /** A key is a ClientConnection or a ForwardedSession. */
    private final Map<Object, PendingLocate> locatesByConnection = new LinkedHashMap<>();

    private final MutableInteger readCount = new MutableInteger();

    /** nodeCallsPerSecond returns the call rate of all leaders on this node. */
    public ChangeService(
            EngineContext context,
            ShardEngine engine,
            SegmentedLog log,
            Disk disk,
            ReadRetrier retrier,
            LongSupplier nodeCallsPerSecond) {
        this.engine = engine;
        this.clock = context.clock();
        this.forwarder = new LocateForwarder(context);
        this.source =
                new ChangeSource(context, new LogReader(engine.getReplica(), log, retrier), disk, nodeCallsPerSecond);
    }

    /** A request replaces the one of its connection that is still waiting. */
    public void receiveFrame(ClientConnection connection, byte[] frame) {
        switch (ChangeMessage.decodeFrame(frame)) {
            case ChangeMessage.Locate locate -> {
                if (!forwarder.tryForwardRequest(
                        connection, locate, source.replica.getLeaderNodeId(), clock.getMonotonicNs())) {
                    startLocate(
                            connection,
                            locate,
                            reply -> connection.sendFrame(reply.encodeFrame(source.shardId)),
                            connection::isWritable);
                }
            }
            case ChangeMessage.Read read ->
                readsByConnection.put(connection, new PendingRead(source, connection, read, clock.getMonotonicNs()));
            default -> throw new MalformedDataException("a client's CHANGES frame must hold a request");
        }
    }

    /** Handles a {@link ForwardedLocate}. A request is forwarded only once. */
    public void receivePeerFrame(int senderNodeId, byte[] frame) {
        ForwardedLocate forwarded = ForwardedLocate.decodeFrame(frame);
        long sessionId = forwarded.sessionId();
        if (forwarded.message() instanceof ChangeMessage.Locate locate) {
            startLocate(
                    new ForwardedSession(senderNodeId, sessionId),
                    locate,
                    reply -> forwarder.returnReply(senderNodeId, new ForwardedLocate(sessionId, reply)),
                    () -> true);
        } else {
            forwarder.forwardReply(forwarded);
        }
    }

    private void startLocate(
            Object connection,
            ChangeMessage.Locate request,
            Consumer<ChangeMessage> replySender,
            BooleanSupplier isConnected) {
        locatesByConnection
                .computeIfAbsent(connection, _ -> new PendingLocate(source, engine, replySender, isConnected, request))
                .startRequest(request, clock.getMonotonicNs());
    }

    /** Runs between batches. Returns when the next step is due, or Long.MAX_VALUE if other events will prompt it. */
    public long poll(long nowNs) {
        forwarder.removeExpiredSessions(nowNs);
        if (readsByConnection.isEmpty() && locatesByConnection.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long deadlineNs = Long.MAX_VALUE;
        Iterator<PendingRead> reads = readsByConnection.values().iterator();
        while (reads.hasNext() && readCount.get() < MAX_CONCURRENT_READS && deadlineNs > nowNs) {
            PendingRead read = reads.next();
            deadlineNs = Math.min(deadlineNs, read.poll(nowNs, readCount));
            if (read.isAnswered()) {
                reads.remove();
            }
        }
        for (PendingLocate locate : locatesByConnection.values()) {
            deadlineNs = Math.min(deadlineNs, locate.poll(nowNs));
        }
        locatesByConnection.values().removeIf(locate -> locate.hasEnded(nowNs));
        return deadlineNs;
    }

    public ChangeSource getSource() {
        return source;
    }

    public FeedStatus getStatus() {
        return new FeedStatus(
                source.lag.getPageCount(),
                source.lag.getMaxLagMs(clock.getMonotonicNs()),
                source.log.log().getRetainedLog().getSizeBytes());
    }
}
