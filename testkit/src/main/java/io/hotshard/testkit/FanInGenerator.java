package io.hotshard.testkit;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.RelayedConnection;
import io.hotshard.protocol.CallFrame;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes nodes switch their relays on and off, and decline to relay. A workload has too few senders for that, so this
 * class adds frames of other senders to the nodes' detectors.
 */
final class FanInGenerator {
    private static final int SENDER_COUNT = 32;
    private static final long BURST_INTERVAL_NS = 25 * EventQueue.MS;
    private static final int BURSTS_PER_SECOND = 40;

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final RandomGenerator random;
    private final List<RelayedConnection> clients = Stream.generate(() -> new RelayedConnection(_ -> {}))
            .limit(SENDER_COUNT)
            .toList();

    FanInGenerator(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.random = random;
    }

    /** Sets a threshold that the bursts exceed, and adds nodes: sometimes so few that followers must relay. */
    static ClusterOptions addRelays(ClusterOptions options, RandomGenerator random) {
        return options.withRelays(SENDER_COUNT * BURSTS_PER_SECOND / 2, random.nextInt(10));
    }

    /** Loads a node for a while, usually a leader. This continues after the faults have ended. */
    void scheduleNextLoad() {
        events.schedule(events.drawDurationNs(50, 6000), () -> {
            int shardId = random.nextInt(cluster.getOptions().shardCount());
            ReplicaHost leader = cluster.getShard(shardId).findLeader();
            SimulatedNode node = leader != null && random.nextInt(4) > 0
                    ? leader.getNode()
                    : cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
            events.trace("{} gets frames of many senders", node);
            ByteWriter frame = new ByteWriter();
            CallFrame.writeHeader(frame, shardId, Priority.NORMAL, 0);
            IntConsumer sender = random.nextBoolean()
                    ? senderId -> node.getRelay().recordDirectCalls(clients.get(senderId), frame.toByteArray())
                    : senderId -> node.getRelay().recordDirectLinkFrame(senderId, frame.toByteArray());
            addBursts(node, sender, random.nextInt(BURSTS_PER_SECOND / 2, 3 * BURSTS_PER_SECOND));
            scheduleNextLoad();
        });
    }

    private void addBursts(SimulatedNode node, IntConsumer sender, int burstCount) {
        if (burstCount > 0) {
            node.execute(() -> IntStream.range(0, SENDER_COUNT).forEach(sender));
            events.schedule(BURST_INTERVAL_NS, () -> addBursts(node, sender, burstCount - 1));
        }
    }
}
