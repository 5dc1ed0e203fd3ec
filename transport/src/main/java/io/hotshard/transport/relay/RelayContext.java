package io.hotshard.transport.relay;

import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that the parts of one {@link RelayRouter} share. Thread-safe. */
final class RelayContext {
    /** How long senders avoid a busy relay. When every node is busy, each attempt only adds packets. */
    static final int BUSY_RETRY_DELAY_MS = 10_000;

    final int nodeId;
    final int framesPerSecond;
    final RelayHost host;
    final CrowdLoad load = new CrowdLoad();
    volatile Directory directory = new Directory(0, List.of(), List.of(), RangeMap.divideEqually(1));
    volatile NodeGrid grid = new NodeGrid(directory);

    RelayContext(int nodeId, int framesPerSecond, RelayHost host) {
        this.nodeId = nodeId;
        this.framesPerSecond = framesPerSecond;
        this.host = host;
    }

    /** Returns the notice with which this node declines to relay for a node of peerLoad, or null if it accepts. */
    byte @Nullable [] findDecline(int shardId, int peerLoad, long nowNs) {
        int minLoad = load.getMinRelayedLoad(nowNs);
        return peerLoad >= minLoad
                ? null
                : new RelayFrame(RelayFrame.Kind.DECLINE, shardId, BUSY_RETRY_DELAY_MS, minLoad, new byte[0])
                        .encodeFrame();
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
