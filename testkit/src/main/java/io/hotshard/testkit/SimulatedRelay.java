package io.hotshard.testkit;

import io.hotshard.api.Catalog;
import io.hotshard.cluster.RelayedConnection;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.transport.relay.RelayHost;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Connects the relay router of one process to the simulated network and replicas. */
final class SimulatedRelay implements RelayHost {
    /** Frames that reached their destination through a relay. */
    static final class Counts {
        int callFrameCount;
        int linkFrameCount;
    }

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final int startCount;
    private final SplittableRandom random;

    SimulatedRelay(SimulatedCluster cluster, SimulatedNode node, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.startCount = node.getStartCount();
        this.random = random;
    }

    @Override
    public PeerNetwork getNetwork() {
        return node::transmitFrame;
    }

    @Override
    public Driver createClientDriver(LongSupplier poll) {
        return createPeerDriver(poll);
    }

    @Override
    public Driver createPeerDriver(LongSupplier poll) {
        PollTimer timer = new PollTimer(
                cluster.getEvents(),
                random,
                node::execute,
                () -> node.getStartCount() == startCount ? node.toSimulatedTimeNs(poll.getAsLong()) : Long.MAX_VALUE);
        return input -> {
            timer.requestPoll();
            input.run();
        };
    }

    @Override
    public Catalog getCatalog() {
        return cluster.getCatalog();
    }

    @Override
    public Consumer<byte[]> openConnection(Consumer<byte[]> replySender, boolean isAdministrator) {
        RelayedConnection connection = new RelayedConnection(replySender, isAdministrator);
        return frame -> {
            cluster.getRelayCounts().callFrameCount++;
            node.routeClientFrame(connection, frame);
        };
    }

    @Override
    public void deliverLinkFrame(int sourceNodeId, byte[] frame) {
        cluster.getRelayCounts().linkFrameCount++;
        node.routePeerFrame(sourceNodeId, frame);
    }
}
