package io.hotshard.testkit;

import io.hotshard.client.core.Connector;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** Carries frames between endpoints, which are the nodes followed by the clients. */
final class SimulatedNetwork {
    /** The probabilities with which a frame between nodes is lost, sent twice, and delayed past later frames. */
    record FrameFaults(double lossRate, double duplicationRate, double delayRate) {
        static final FrameFaults NONE = new FrameFaults(0, 0, 0);
    }

    /** Lets a scripted scenario see each frame between nodes. */
    interface FrameFilter {
        /** Returns whether the network carries frame. */
        boolean admitFrame(int senderNodeId, int receiverNodeId, byte[] frame);
    }

    private static final int MAX_FAULT_DELAY_MS = 2000;

    private final EventQueue events;
    private final RandomGenerator random;
    private final List<SimulatedNode> nodes;
    private final int endpointCount;
    private final double maxLatencyMs;
    private final long[] lastArrivalNsByLink;
    private final BitSet blockedLinks = new BitSet();
    private final List<SimulatedConnection> connections = new ArrayList<>();
    private FrameFaults frameFaults = FrameFaults.NONE;
    private FrameFilter frameFilter = (_, _, _) -> true;

    SimulatedNetwork(EventQueue events, RandomGenerator random, List<SimulatedNode> nodes, ClusterOptions options) {
        this.events = events;
        this.random = random;
        this.nodes = nodes;
        this.endpointCount = options.nodeCount() + options.clientCount();
        this.maxLatencyMs = options.maxLatencyMs();
        lastArrivalNsByLink = new long[endpointCount * endpointCount];
    }

    int getEndpointCount() {
        return endpointCount;
    }

    void setFrameFaults(FrameFaults faults) {
        frameFaults = faults;
    }

    void setFrameFilter(FrameFilter filter) {
        frameFilter = filter;
    }

    void blockLink(int sender, int receiver) {
        blockedLinks.set(getLink(sender, receiver), sender != receiver);
    }

    void unblockAllLinks() {
        blockedLinks.clear();
    }

    boolean isBlocked(int sender, int receiver) {
        return blockedLinks.get(getLink(sender, receiver));
    }

    long drawLatencyNs() {
        return events.drawDurationNs(maxLatencyMs / 10, maxLatencyMs);
    }

    void sendPeerFrame(SimulatedNode sender, SimulatedNode receiver, byte[] frame) {
        events.addToDigest(frame);
        if (frame.length > Frames.MAX_NODE_FRAME_BYTES) {
            throw new AssertionError(sender + " sent frameBytes=" + frame.length + ", which no node accepts");
        }
        if (frameFilter.admitFrame(sender.getNodeId(), receiver.getNodeId(), frame)
                && random.nextDouble() >= frameFaults.lossRate) {
            Runnable delivery = () -> receiver.receivePeerFrame(sender.getNodeId(), frame);
            scheduleDelivery(sender, receiver, delivery);
            // Nothing sends a RELAY frame twice, and NOT_APPLIED for a relayed call depends on that.
            if (random.nextDouble() < frameFaults.duplicationRate && Frames.getType(frame) != FrameType.RELAY) {
                events.schedule(events.drawDurationNs(0.01, MAX_FAULT_DELAY_MS), delivery);
            }
        }
    }

    Connector.Connection openConnection(int clientEndpoint, int nodeId, Connector.Listener listener) {
        connections.removeIf(SimulatedConnection::isClosed);
        connections.add(new SimulatedConnection(events, this, clientEndpoint, nodes.get(nodeId), listener));
        return connections.getLast();
    }

    /** Closes all connections of node, and lets the other ends know. */
    void closeConnections(SimulatedNode node) {
        for (SimulatedNode peer : nodes) {
            if (peer != node) {
                scheduleDelivery(node, peer, () -> peer.handlePeerDisconnect(node.getNodeId()));
            }
        }
        connections.stream()
                .filter(connection -> connection.getNode() == node)
                .forEach(SimulatedConnection::resetConnection);
    }

    private void scheduleDelivery(SimulatedNode sender, SimulatedNode receiver, Runnable delivery) {
        int link = getLink(sender.getNodeId(), receiver.getNodeId());
        if (blockedLinks.get(link)) {
            return;
        }
        if (random.nextDouble() < frameFaults.delayRate) {
            events.schedule(events.drawDurationNs(maxLatencyMs, MAX_FAULT_DELAY_MS), delivery);
            return;
        }
        long nowNs = events.getMonotonicNs();
        lastArrivalNsByLink[link] = Math.max(lastArrivalNsByLink[link], nowNs + drawLatencyNs());
        events.schedule(lastArrivalNsByLink[link] - nowNs, delivery);
    }

    private int getLink(int sender, int receiver) {
        return sender * endpointCount + receiver;
    }
}
