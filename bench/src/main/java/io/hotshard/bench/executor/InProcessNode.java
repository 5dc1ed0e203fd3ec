package io.hotshard.bench.executor;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.engine.context.ClientConnection;
import java.util.ArrayDeque;

/** One production replica with its input queue, and the cost of its steps. */
final class InProcessNode {
    private final ShardReplica replica;
    private final SteppedDisk disk;
    private final VirtualClock clock;
    private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
    private final CostMeter shardThreadCost = new CostMeter();
    private final CostMeter diskThreadCost = new CostMeter();

    InProcessNode(ShardReplica replica, SteppedDisk disk, VirtualClock clock) {
        this.replica = replica;
        this.disk = disk;
        this.clock = clock;
    }

    ShardReplica getReplica() {
        return replica;
    }

    CostMeter getShardThreadCost() {
        return shardThreadCost;
    }

    CostMeter getDiskThreadCost() {
        return diskThreadCost;
    }

    void queuePeerFrame(int senderNodeId, byte[] frame) {
        inputs.add(() -> replica.receivePeerFrame(senderNodeId, frame));
    }

    void queueClientFrame(ClientConnection connection, byte[] frame) {
        inputs.add(() -> replica.receiveClientFrame(connection, frame));
    }

    void runShardStep() {
        shardThreadCost.measureAction(() -> {
            disk.runDueCallbacks();
            while (!inputs.isEmpty()) {
                inputs.remove().run();
            }
            long deadlineNs;
            do {
                deadlineNs = replica.poll();
            } while (deadlineNs <= clock.getMonotonicNs());
        });
    }

    void runDiskStep() {
        diskThreadCost.measureAction(disk::runTasks);
    }
}
