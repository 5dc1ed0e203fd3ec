package io.hotshard.transport.relay;

import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The state that the parts of one {@link RelayRouter} share. Thread-safe. */
final class RelayContext {
    /** How long senders avoid a busy relay. When every node is busy, each attempt only adds packets. */
    static final int BUSY_RETRY_DELAY_MS = 10_000;

    final int nodeId;
    final int framesPerSecond;
    final RelayHost host;
    volatile Directory directory = new Directory(0, List.of(), List.of(), RangeMap.divideEqually(1));

    private final AtomicLong busyEndNs = new AtomicLong(Long.MIN_VALUE);

    RelayContext(int nodeId, int framesPerSecond, RelayHost host) {
        this.nodeId = nodeId;
        this.framesPerSecond = framesPerSecond;
        this.host = host;
    }

    /** Returns whether this node is the target of a crowd, and so declines to relay. */
    boolean isBusy(long nowNs) {
        return nowNs < busyEndNs.get();
    }

    void markBusyUntil(long timeNs) {
        busyEndNs.accumulateAndGet(timeNs, Math::max);
    }

    boolean hasShard(int shardId) {
        return shardId >= 0 && shardId < directory.getShardCount();
    }

    boolean isHighPriority(int functionId) {
        TransactionFunction<?, ?> function = host.getCatalog().findFunction(functionId);
        return function != null && function.getPriority() == Priority.HIGH;
    }

    void sendFrame(int peerNodeId, byte[] frame) {
        host.getNetwork().sendFrame(peerNodeId, frame);
    }
}
