package io.hotshard.client.core;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.Directory;
import io.hotshard.transport.read.ReadBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The routes to all shards. It polls only those that have calls, and have been accessed or are due. */
final class RoutingTable {
    private final ClientOptions options;
    private final ConnectionPool pool;
    private final ByteWriter frameWriter = new ByteWriter();
    private final List<ShardRoute> routesByShardId = new ArrayList<>();
    private final Queue<ShardRoute> activeRoutes = new ArrayDeque<>();
    private final Queue<PendingCall<?>> refusedCalls = new ArrayDeque<>();
    /** The routes that were searching for their leader in the previous poll. */
    private int searchCount;

    RoutingTable(ClientOptions options, ConnectionPool pool) {
        this.options = options;
        this.pool = pool;
    }

    /** Returns the route of a call that has been queued. */
    ShardRoute getRoute(PendingCall<?> call) {
        return requestPoll(routesByShardId.get(call.shardId));
    }

    @Nullable
    ShardRoute findRoute(int shardId) {
        return shardId >= 0 && shardId < routesByShardId.size() ? requestPoll(routesByShardId.get(shardId)) : null;
    }

    ReadBudget<FunctionCall<?>> getReadBudget(int shardId) {
        return routesByShardId.get(shardId).getReadBudget();
    }

    /** Adds new shards, and keeps the known leader of each shard whose replicas are unchanged. */
    void applyDirectory(Directory directory, long nowNs) {
        for (int shardId = 0; shardId < directory.getShardCount(); shardId++) {
            List<NodeConnection> nodes = directory.getReplicaNodeIds(shardId).stream()
                    .map(pool::getNode)
                    .toList();
            ShardRoute route = findRoute(shardId);
            if (route == null) {
                routesByShardId.add(new ShardRoute(
                        shardId,
                        new DestinationTracker(shardId, nodes, pool, nowNs),
                        options,
                        frameWriter,
                        refusedCalls));
            } else {
                route.getTracker().updateReplicas(nodes, nowNs);
            }
        }
    }

    ShardRoute enqueueCall(PendingCall<?> call, Directory directory, long nowNs) {
        ShardRoute route = requestPoll(routesByShardId.get(call.findShardId(directory)));
        route.enqueueCall(call, nowNs);
        if (!route.active) {
            route.active = true;
            route.getTracker().restartWait(nowNs);
            activeRoutes.add(route);
        }
        return route;
    }

    List<PendingCall<?>> removeQueuedCalls(Predicate<PendingCall<?>> filter) {
        List<PendingCall<?>> removedCalls = new ArrayList<>();
        activeRoutes.forEach(route -> requestPoll(route).removeQueuedCalls(filter, removedCalls));
        return removedCalls;
    }

    /** Returns a call that {@link #poll} has shed, or null if there is no other. */
    @Nullable
    PendingCall<?> takeRefusedCall() {
        return refusedCalls.poll();
    }

    void markOverloaded() {
        activeRoutes.forEach(route -> requestPoll(route).markOverloaded());
    }

    void handleDisconnect(NodeConnection node, long nowNs) {
        routesByShardId.forEach(route -> requestPoll(route).handleDisconnect(node, nowNs));
    }

    /** Returns when to call it again. */
    long poll(long nowNs) {
        long wakeTimeNs = Long.MAX_VALUE;
        int previousSearchCount = searchCount;
        searchCount = 0;
        for (int remaining = activeRoutes.size(); remaining > 0; remaining--) {
            ShardRoute route = activeRoutes.remove();
            if (nowNs >= route.nextPollTimeNs) {
                pollRoute(route, previousSearchCount, nowNs);
            }
            if (route.active) {
                activeRoutes.add(route);
                wakeTimeNs = Math.min(wakeTimeNs, route.wakeTimeNs);
            }
        }
        return wakeTimeNs;
    }

    private void pollRoute(ShardRoute route, int previousSearchCount, long nowNs) {
        route.active = route.hasCalls();
        if (!route.active) {
            return;
        }
        DestinationTracker tracker = route.getTracker();
        route.wakeTimeNs = route.poll(nowNs, previousSearchCount);
        // No route is notified when a connection becomes ready, or carries the replies of another shard.
        route.nextPollTimeNs =
                tracker.awaitsConnection(nowNs) || route.awaitsSharedBurst() ? Long.MIN_VALUE : route.wakeTimeNs;
        searchCount += tracker.isSearching(nowNs) ? 1 : 0;
        if (tracker.isLeaderOverdue(nowNs)) {
            pool.refreshDirectory(nowNs);
        }
    }

    private static ShardRoute requestPoll(ShardRoute route) {
        route.nextPollTimeNs = Long.MIN_VALUE;
        return route;
    }
}
