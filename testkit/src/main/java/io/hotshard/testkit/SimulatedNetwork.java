package io.hotshard.testkit;

import io.hotshard.client.core.Connector;
import io.hotshard.engine.LinkFrame;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries frames between endpoints, which are the nodes, then the clients, then the replacement machines. */
final class SimulatedNetwork {
    /** The probabilities with which a frame between nodes is lost, sent twice, and delayed past later frames. */
    record FrameFaults(double lossRate, double duplicationRate, double delayRate) {
        static final FrameFaults NONE = new FrameFaults(0, 0, 0);
    }

    /** Lets a scripted scenario see each frame between nodes. */
    interface FrameFilter {
        /** Returns whether the network carries frame. */
        boolean admitFrame(int senderNodeId, int receiverNodeId, byte[] frame);

        /** Returns whether the sender of frame gets backpressure. */
        default boolean refusesFrame(int senderNodeId, int receiverNodeId, byte[] frame) {
            return false;
        }
    }

    /** The state of one endpoint's outgoing links. */
    private static final class Endpoint {
        final BitSet blockedReceivers = new BitSet();
        final Set<Integer> unreplicatedShardIds = new HashSet<>();
        final Map<Integer, Long> lastArrivalNsByReceiver = new HashMap<>();
        /** A node ID without an entry resolves to its current machine. */
        final Map<Integer, SimulatedNode> routesByNodeId = new HashMap<>();

        int partitionId;
        long lastSendNs = Long.MIN_VALUE;
        long lastLatencyNs;
    }

    private static final int MAX_FAULT_DELAY_MS = 2000;

    private final EventQueue events;
    private final RandomGenerator random;
    private final List<SimulatedNode> nodes;
    private final double maxLatencyMs;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<SimulatedConnection> connections = new ArrayList<>();
    private FrameFaults frameFaults = FrameFaults.NONE;
    private FrameFilter frameFilter = (_, _, _) -> true;
    private @Nullable ObjIntConsumer<SimulatedNode> earlyGrantListener;
    private int lastPartitionId;

    SimulatedNetwork(EventQueue events, RandomGenerator random, List<SimulatedNode> nodes, ClusterOptions options) {
        this.events = events;
        this.random = random;
        this.nodes = nodes;
        this.maxLatencyMs = options.maxLatencyMs();
        while (endpoints.size() < options.nodeCount() + options.clientCount()) {
            addEndpoint();
        }
    }

    int addEndpoint() {
        endpoints.add(new Endpoint());
        return endpoints.size() - 1;
    }

    int getEndpointCount() {
        return endpoints.size();
    }

    void setFrameFaults(FrameFaults faults) {
        frameFaults = faults;
    }

    void setFrameFilter(FrameFilter filter) {
        frameFilter = filter;
    }

    void blockLink(int sender, int receiver) {
        endpoints.get(sender).blockedReceivers.set(receiver, sender != receiver);
    }

    /** Loses the replication frames of shardId that sender sends, until the returned action runs. */
    Runnable blockReplication(int sender, int shardId) {
        Set<Integer> shardIds = endpoints.get(sender).unreplicatedShardIds;
        shardIds.add(shardId);
        return () -> shardIds.remove(shardId);
    }

    /** Passes listener the node and the shard that send the next early grant. */
    void runAtNextEarlyGrant(ObjIntConsumer<SimulatedNode> listener) {
        earlyGrantListener = listener;
    }

    private void reportEarlyGrant(SimulatedNode sender, byte[] frame) {
        ObjIntConsumer<SimulatedNode> listener = earlyGrantListener;
        if (listener != null && Frames.getType(frame) == FrameType.LOANS) {
            LinkFrame decoded = LinkFrame.decodeFrame(frame);
            if (decoded.messages().stream().anyMatch(message -> message instanceof Grant grant && grant.isEarly())) {
                earlyGrantListener = null;
                listener.accept(sender, decoded.header().senderShardId());
            }
        }
    }

    private boolean isBlockedReplication(int sender, byte[] frame) {
        return Frames.getType(frame) == FrameType.REPLICATION
                && endpoints.get(sender).unreplicatedShardIds.contains(Frames.getShardId(frame));
    }

    void unblockAllLinks() {
        endpoints.forEach(endpoint -> endpoint.blockedReceivers.clear());
    }

    /**
     * Cuts machines and clientEndpoints off from all other endpoints until {@link #healPartitions}, and routes their
     * frames for the machines' node IDs to those machines. Blocked links are independent of this.
     */
    void createPartition(List<SimulatedNode> machines, List<Integer> clientEndpoints) {
        lastPartitionId++;
        Stream.concat(machines.stream().map(SimulatedNode::getEndpoint), clientEndpoints.stream())
                .forEach(endpoint -> {
                    endpoints.get(endpoint).partitionId = lastPartitionId;
                    machines.forEach(machine -> setRoute(endpoint, machine));
                });
    }

    /** Leaves the routes unchanged. */
    void healPartitions() {
        endpoints.forEach(endpoint -> endpoint.partitionId = 0);
    }

    /** Makes the frames and new connections of sender for the node ID of machine go to that machine. */
    void setRoute(int sender, SimulatedNode machine) {
        endpoints.get(sender).routesByNodeId.put(machine.getNodeId(), machine);
    }

    /** Makes all endpoints reach the current machine of nodeId. */
    void resetRoutes(int nodeId) {
        endpoints.forEach(endpoint -> endpoint.routesByNodeId.remove(nodeId));
    }

    boolean isBlocked(int sender, int receiver) {
        Endpoint source = endpoints.get(sender);
        return source.blockedReceivers.get(receiver) || source.partitionId != endpoints.get(receiver).partitionId;
    }

    long drawLatencyNs() {
        return EventQueue.drawDurationNs(random, maxLatencyMs / 10, maxLatencyMs);
    }

    /** If node models TCP, all frames that sender sends at one instant get the same latency. */
    long drawLatencyNs(int sender, SimulatedNode node) {
        Endpoint source = endpoints.get(sender);
        if (source.lastSendNs != events.getMonotonicNs() || !node.getCpu().modelsTcp()) {
            source.lastSendNs = events.getMonotonicNs();
            source.lastLatencyNs = drawLatencyNs();
        }
        return source.lastLatencyNs;
    }

    boolean refusesFrame(int senderNodeId, int receiverNodeId, byte[] frame) {
        return frameFilter.refusesFrame(senderNodeId, receiverNodeId, frame);
    }

    void sendPeerFrame(SimulatedNode sender, int receiverNodeId, byte[] frame) {
        SimulatedNode receiver =
                receiverNodeId == sender.getNodeId() ? sender : resolveNode(sender.getEndpoint(), receiverNodeId);
        events.addToDigest(frame);
        if (frame.length > Frames.MAX_NODE_FRAME_BYTES) {
            throw new AssertionError(sender + " sent frameBytes=" + frame.length + ", which no node accepts");
        }
        reportEarlyGrant(sender, frame);
        if (frameFilter.admitFrame(sender.getNodeId(), receiver.getNodeId(), frame)
                && !isBlockedReplication(sender.getEndpoint(), frame)
                && random.nextDouble() >= frameFaults.lossRate) {
            int clusterVersion = sender.getClusterVersion();
            Runnable delivery = () -> {
                receiver.raiseClusterVersion(clusterVersion);
                receiver.receivePeerFrame(sender.getNodeId(), frame);
            };
            scheduleDelivery(sender, receiver, delivery);
            // Nothing sends a RELAY frame twice, and NOT_APPLIED for a relayed call depends on that.
            if (random.nextDouble() < frameFaults.duplicationRate && Frames.getType(frame) != FrameType.RELAY) {
                events.schedule(EventQueue.drawDurationNs(random, 0.01, MAX_FAULT_DELAY_MS), delivery);
            }
        }
    }

    Connector.Connection openConnection(int clientEndpoint, int nodeId, Connector.Listener listener) {
        connections.removeIf(SimulatedConnection::isClosed);
        connections.add(
                new SimulatedConnection(events, this, clientEndpoint, resolveNode(clientEndpoint, nodeId), listener));
        return connections.getLast();
    }

    /** Closes all connections of node, and lets the other ends know. */
    void closeConnections(SimulatedNode node) {
        for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
            if (nodeId != node.getNodeId()) {
                SimulatedNode peer = resolveNode(node.getEndpoint(), nodeId);
                scheduleDelivery(node, peer, () -> peer.handlePeerDisconnect(node.getNodeId()));
            }
        }
        connections.stream()
                .filter(connection -> connection.getNode() == node)
                .forEach(SimulatedConnection::resetConnection);
    }

    private void scheduleDelivery(SimulatedNode sender, SimulatedNode receiver, Runnable delivery) {
        if (isBlocked(sender.getEndpoint(), receiver.getEndpoint())) {
            return;
        }
        if (random.nextDouble() < frameFaults.delayRate) {
            events.schedule(EventQueue.drawDurationNs(random, maxLatencyMs, MAX_FAULT_DELAY_MS), delivery);
            return;
        }
        long nowNs = events.getMonotonicNs();
        long arrivalNs = endpoints
                .get(sender.getEndpoint())
                .lastArrivalNsByReceiver
                .merge(receiver.getEndpoint(), nowNs + drawLatencyNs(sender.getEndpoint(), receiver), Math::max);
        events.schedule(arrivalNs - nowNs, delivery);
    }

    SimulatedNode resolveNode(int sender, int nodeId) {
        return endpoints.get(sender).routesByNodeId.getOrDefault(nodeId, nodes.get(nodeId));
    }
}
