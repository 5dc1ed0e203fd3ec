package io.hotshard.transport.relay;

import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayFrame;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the parts of one {@link RelayRouter} share. Thread-safe. */
final class RelayContext {
    /** How long senders avoid a busy relay. When every node is busy, each attempt only adds packets. */
    static final int BUSY_RETRY_DELAY_MS = 10_000;

    private static final int SATURATED_PERCENT = 78;

    /** With this much steal, relaying would saturate even an idle machine. */
    private static final int MAX_STOLEN_PERCENT = 45;

    /** A saturated machine still relays for a node with this {@link FanInLoad}, which its fan-in would stop. */
    private static final int MIN_URGENT_LOAD = 4_096;

    final int nodeId;
    final int framesPerSecond;
    final RelayHost host;
    final FanInLoad load = new FanInLoad();
    volatile Directory directory = new Directory(0, List.of(), List.of(), RangeMap.divideEqually(1));
    volatile Supplier<MachineLoad> machine = () -> MachineLoad.UNKNOWN;
    volatile NodeGrid grid = new NodeGrid(directory);

    RelayContext(int nodeId, int framesPerSecond, RelayHost host) {
        this.nodeId = nodeId;
        this.framesPerSecond = framesPerSecond;
        this.host = host;
    }

    /** Returns the notice with which this node declines to relay for a node of peerLoad, or null if it accepts. */
    byte @Nullable [] findDecline(int shardId, int peerLoad, long nowNs) {
        int minLoad = Math.max(
                load.getMinRelayedLoad(nowNs),
                lacksSpareCpu() && !directory.getSaleShardIds().contains(shardId) ? MIN_URGENT_LOAD : 0);
        return peerLoad >= minLoad
                ? null
                : new RelayFrame(RelayFrame.Kind.DECLINE, shardId, BUSY_RETRY_DELAY_MS, minLoad, new byte[0])
                        .encodeFrame();
    }

    /** Returns whether relaying would delay this node's replicas. */
    boolean lacksSpareCpu() {
        return isSaturated() || (isClusterLarge() && machine.get().stolenPercent() >= MAX_STOLEN_PERCENT);
    }

    boolean isSaturated() {
        return isClusterLarge() && machine.get().utilizationPercent() >= SATURATED_PERCENT;
    }

    /** A small cluster has few packets per call, and no other nodes that could relay instead. */
    private boolean isClusterLarge() {
        return !NodeGrid.isFullMesh(directory.getNodeCount());
    }

    boolean hasShard(int shardId) {
        return shardId >= 0 && shardId < directory.getShardCount();
    }

    boolean isHighPriority(int functionId) {
        TransactionFunction<?, ?> function = host.getCatalog().findFunction(functionId);
        return function != null && function.getPriority() == Priority.HIGH;
    }

    boolean isReadOnly(int functionId) {
        TransactionFunction<?, ?> function = host.getCatalog().findFunction(functionId);
        return function != null && function.isReadOnly();
    }

    void sendFrame(int peerNodeId, byte[] frame) {
        host.getNetwork().sendFrame(peerNodeId, frame);
    }
}
