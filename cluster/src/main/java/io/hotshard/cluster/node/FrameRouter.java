package io.hotshard.cluster.node;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.RelayedConnection;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReplyFrame;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each frame to the replica that its header names: inline on that replica's thread, and otherwise through a
 * bounded hand-off. Clients and peers have separate bounds. Thread-safe, with one thread that makes all changes.
 */
public final class FrameRouter {
    /** Handles a CONTROL frame on the agent's thread, and then runs onHandled. */
    @FunctionalInterface
    public interface ControlReceiver {
        void receiveControlFrame(int senderNodeId, byte[] frame, Runnable onHandled);
    }

    /** See {@link NodeTransport#handleMalformedFrame}. */
    @FunctionalInterface
    public interface MalformedFrameHandler {
        void handleMalformedFrame(@Nullable ClientConnection source, MalformedDataException error);
    }

    private record Route(
            ReplicaLifecycle replica, HandOffLimit.Account clientFrames, HandOffLimit.Account peerFrames) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(FrameRouter.class);

    private static final int OVERLOAD_RETRY_DELAY_MS = 10;

    private final int nodeId;
    private final HandOffLimit clientLimit;
    private final HandOffLimit peerLimit;
    private final HandOffLimit.Account controlFrames;
    private final DroppedFrames droppedFrames = new DroppedFrames();
    private final MalformedFrameHandler malformedFrames;
    private final ControlReceiver control;
    private volatile long directoryVersion;
    /** Replaced on each change, and never modified. */
    private volatile Int2ObjectHashMap<Route> routesByShardId = new Int2ObjectHashMap<>();

    private volatile List<ReplicaLifecycle> replicas = List.of();

    public FrameRouter(int nodeId, HeapBudget heap, ControlReceiver control, MalformedFrameHandler malformedFrames) {
        this.nodeId = nodeId;
        this.clientLimit = new HandOffLimit(heap.getLimitBytes(HeapPool.RECEIVED_CLIENT_FRAMES));
        this.peerLimit = new HandOffLimit(heap.getLimitBytes(HeapPool.RECEIVED_PEER_FRAMES));
        this.controlFrames = peerLimit.openAccount();
        this.control = control;
        this.malformedFrames = malformedFrames;
    }

    void setDirectoryVersion(long version) {
        directoryVersion = version;
    }

    DroppedFrames getDroppedFrames() {
        return droppedFrames;
    }

    public void addReplica(ReplicaLifecycle replica) {
        if (findRoute(replica.getShardId()) != null) {
            throw new IllegalStateException(
                    "nodeId=" + nodeId + " already has a replica of shardId=" + replica.getShardId());
        }
        Route route = new Route(replica, clientLimit.openAccount(), peerLimit.openAccount());
        changeRoutes(routes -> routes.put(replica.getShardId(), route));
    }

    void removeReplica(int shardId) {
        Route route = Objects.requireNonNull(findRoute(shardId));
        changeRoutes(routes -> routes.remove(shardId));
        route.clientFrames().close();
        route.peerFrames().close();
    }

    /** Returns the replicas in the order of their shard IDs. */
    List<ReplicaLifecycle> getReplicas() {
        return replicas;
    }

    @Nullable
    ReplicaLifecycle findReplica(int shardId) {
        Route route = findRoute(shardId);
        return route == null ? null : route.replica();
    }

    /** Takes every frame of a client or a relay. The controller does not call the directory's replica through this. */
    void routeClientFrame(ClientConnection connection, byte[] frame) {
        String denial = findDenial(connection, frame);
        if (denial != null) {
            CallError error = new CallError(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, denial);
            connection.sendFrame(ReplyFrame.refuseFrame(frame, error));
            return;
        }
        Route route = findRoute(Frames.getShardId(frame));
        if (route == null) {
            refuseAsUnavailable(connection, frame);
            return;
        }
        try {
            if (Frames.getType(frame) == FrameType.CALLS) {
                // This thread has the frame in its cache, and is less busy than the replica's.
                CallFrame calls = new CallFrame(frame);
                routeClientInput(route, connection, frame, replica -> replica.receiveCalls(connection, calls));
            } else {
                routeClientInput(route, connection, frame, replica -> replica.receiveClientFrame(connection, frame));
            }
        } catch (MalformedDataException e) {
            handleMalformedFrame(route.replica(), connection, e);
        }
    }

    /** Returns null unless frame is for the directory, or reads rows without the admin token. */
    private static @Nullable String findDenial(ClientConnection connection, byte[] frame) {
        if (Frames.getShardId(frame) == DirectoryShard.SHARD_ID) {
            return "shardId=" + Frames.getShardId(frame) + " is not a data shard, and no token gives access to it";
        }
        return Frames.getType(frame) == FrameType.CALLS || connection.isAdministrator()
                ? null
                : "an export or a change feed requires a token with the scope export or admin";
    }

    private void routeClientInput(
            Route route, ClientConnection connection, byte[] frame, Consumer<ShardReplica> input) {
        if (route.replica().getDriver().isCurrentThread()) {
            deliverClientInput(route.replica(), connection, frame, input);
        } else if (route.clientFrames().tryChargeFrame(frame)) {
            long revocationNs = connection.getLastRevocationNs();
            route.replica().getDriver().executeBeforePoll(() -> {
                route.clientFrames().releaseFrame(frame);
                if (Frames.getType(frame) == FrameType.CALLS && connection.getLastRevocationNs() != revocationNs) {
                    // The shard would date the calls' arrival after the revocation.
                    refuseAsOverloaded(connection, frame, ClientConnection.REVOCATION_MESSAGE);
                } else {
                    deliverClientInput(route.replica(), connection, frame, input);
                }
            });
        } else {
            String message = route.clientFrames().getQueuedBytes() + " bytes of calls wait for the shard's thread";
            refuseAsOverloaded(connection, frame, message);
        }
    }

    private static void refuseAsOverloaded(ClientConnection connection, byte[] frame, String message) {
        CallError error = new CallError(
                ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, message, OVERLOAD_RETRY_DELAY_MS, Frames.NO_NODE, 0);
        connection.sendFrame(ReplyFrame.refuseFrame(frame, error));
    }

    /** Delivers frame inline if this is the thread of its replica. source is the connection that has received it. */
    void routePeerFrame(int senderNodeId, @Nullable ClientConnection source, byte[] frame) {
        ReplicaLifecycle replica = findReplica(Frames.getShardId(frame));
        if (replica != null && replica.getDriver().isCurrentThread()) {
            deliverPeerFrame(replica, senderNodeId, source, frame);
        } else {
            queuePeerFrame(senderNodeId, source, frame);
        }
    }

    void queuePeerFrame(int senderNodeId, @Nullable ClientConnection source, byte[] frame) {
        Route route = findRoute(Frames.getShardId(frame));
        if (route == null) {
            if (Frames.getType(frame) != FrameType.CONTROL) {
                droppedFrames.countFrames(DroppedFrames.Reason.NO_REPLICA, 1);
            } else if (tryChargePeerFrame(controlFrames, frame)) {
                control.receiveControlFrame(senderNodeId, frame, () -> controlFrames.releaseFrame(frame));
            }
        } else if (tryChargePeerFrame(route.peerFrames(), frame)) {
            route.replica().getDriver().executeTask(() -> {
                route.peerFrames().releaseFrame(frame);
                deliverPeerFrame(route.replica(), senderNodeId, source, frame);
            });
        }
    }

    private void deliverClientInput(
            ReplicaLifecycle replica, ClientConnection connection, byte[] frame, Consumer<ShardReplica> input) {
        try {
            if (!replica.deliverInput(input)) {
                refuseAsUnavailable(connection, frame);
            }
        } catch (MalformedDataException e) {
            handleMalformedFrame(replica, connection, e);
        }
    }

    private void handleMalformedFrame(
            ReplicaLifecycle replica, ClientConnection connection, MalformedDataException error) {
        if (connection instanceof RelayedConnection) {
            LOGGER.warn("A relay sent a malformed frame to shardId={}", replica.getShardId(), error);
        }
        malformedFrames.handleMalformedFrame(connection, error);
    }

    private void deliverPeerFrame(
            ReplicaLifecycle replica, int senderNodeId, @Nullable ClientConnection source, byte[] frame) {
        try {
            replica.receivePeerFrame(senderNodeId, frame);
        } catch (MalformedDataException e) {
            LOGGER.warn("nodeId={} sent a malformed frame to shardId={}", senderNodeId, replica.getShardId(), e);
            malformedFrames.handleMalformedFrame(source, e);
        }
    }

    private void refuseAsUnavailable(ClientConnection connection, byte[] frame) {
        String message = "nodeId=" + nodeId + " has no open replica of shardId=" + Frames.getShardId(frame);
        CallError error =
                new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, message, 0, Frames.NO_NODE, directoryVersion);
        connection.sendFrame(ReplyFrame.refuseFrame(frame, error));
    }

    private @Nullable Route findRoute(int shardId) {
        return routesByShardId.get(shardId);
    }

    private void changeRoutes(Consumer<Int2ObjectHashMap<Route>> change) {
        Int2ObjectHashMap<Route> routes = new Int2ObjectHashMap<>();
        routes.putAll(routesByShardId);
        change.accept(routes);
        replicas = routes.values().stream()
                .map(Route::replica)
                .sorted(Comparator.comparingInt(ReplicaLifecycle::getShardId))
                .toList();
        routesByShardId = routes;
    }

    private boolean tryChargePeerFrame(HandOffLimit.Account account, byte[] frame) {
        boolean isCharged = account.tryChargeFrame(frame);
        if (!isCharged) {
            droppedFrames.countFrames(DroppedFrames.Reason.RECEIVE_QUEUE_FULL, 1);
        }
        return isCharged;
    }
}
