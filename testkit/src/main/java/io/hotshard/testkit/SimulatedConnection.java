package io.hotshard.testkit;

import io.hotshard.client.core.Connector;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import java.util.ArrayDeque;

/** A TCP connection from a client to one process of a node: ordered, and stalled but not lossy during a partition. */
final class SimulatedConnection implements Connector.Connection {
    private static final long RETRANSMISSION_DELAY_NS = 100 * EventQueue.MS;
    /** The client's write buffer and both kernels' socket buffers together. */
    private static final int MAX_UNREAD_BYTES = 1024 * 1024;

    private final EventQueue events;
    private final SimulatedNetwork network;
    private final SimulatedNode node;
    private final int nodeStartCount;
    private final Connector.Listener listener;
    private final Stream toNode;
    private final Stream toClient;
    private boolean closedByClient;
    private boolean closedByNode;
    private int unreadBytes;
    private boolean deliveringExport;

    private final ClientConnection nodeSide = new ClientConnection() {
        @Override
        public long getLastRevocationNs() {
            return node.getRuntime().getDispatcher().getLastRevocationNs();
        }

        @Override
        public void sendFrame(byte[] frame) {
            events.addToDigest(frame);
            if (!closedByNode) {
                node.getCpu().sendFrame(this, frame.length, () -> sendToClient(() -> listener.receiveFrame(frame)));
            }
        }

        @Override
        public boolean isWritable() {
            return !closedByNode;
        }

        // Only the calls of an application are relayed.
        @Override
        public void pauseReading(long durationNs) {
            toNode.pausedUntilNs = events.getMonotonicNs() + durationNs;
        }

        @Override
        public boolean canUseRelay() {
            return !isAdministrator();
        }

        // With relays, a simulated client is an application, and also the administrator who exports its rows.
        @Override
        public boolean isAdministrator() {
            return deliveringExport || node.findRelay() == null;
        }
    };

    SimulatedConnection(
            EventQueue events,
            SimulatedNetwork network,
            int clientEndpoint,
            SimulatedNode node,
            Connector.Listener listener) {
        this.events = events;
        this.network = network;
        this.node = node;
        this.nodeStartCount = node.getStartCount();
        this.listener = listener;
        toNode = new Stream(clientEndpoint, node.getEndpoint());
        toClient = new Stream(node.getEndpoint(), clientEndpoint);
        if (!node.isRunning()) {
            resetConnection();
        }
    }

    SimulatedNode getNode() {
        return node;
    }

    boolean isClosed() {
        return closedByClient && closedByNode;
    }

    /** Frames sent before {@link #close} still arrive, possibly long after the client has retried elsewhere. */
    @Override
    public void sendFrame(byte[] frame) {
        events.addToDigest(frame);
        if (!closedByClient) {
            unreadBytes += frame.length;
            toNode.sendInOrder(() -> {
                if (node.getStartCount() != nodeStartCount) {
                    resetConnection();
                } else if (!closedByNode) {
                    node.getTraffic().countClientFrame();
                    node.getCpu().receiveFrame(nodeSide, frame.length, () -> deliverFrame(frame));
                }
            });
        }
    }

    @Override
    public boolean isWritable() {
        return !closedByClient
                && (unreadBytes < MAX_UNREAD_BYTES || !node.getCpu().isLimited());
    }

    @Override
    public void close() {
        closedByClient = true;
        toNode.sendInOrder(this::closeNodeSide);
    }

    /** Closes the node's end. */
    void resetConnection() {
        closeNodeSide();
        sendToClient(() -> {
            closedByClient = true;
            listener.handleClose("connection reset");
        });
    }

    private void deliverFrame(byte[] frame) {
        unreadBytes -= frame.length;
        FrameDispatcher dispatcher = node.getRuntime().getDispatcher();
        FrameType type = Frames.getType(frame);
        deliveringExport = type == FrameType.CHANGES
                || Frames.getType(
                                type == FrameType.RELAY
                                        ? RelayFrame.decodeFrame(frame).payload()
                                        : frame)
                        == FrameType.EXPORT;
        if (type == FrameType.HELLO) {
            nodeSide.sendFrame(dispatcher.getDirectoryFrame());
        } else {
            dispatcher.receiveClientFrame(nodeSide, frame);
        }
        deliveringExport = false;
    }

    private void closeNodeSide() {
        closedByNode = true;
    }

    private void sendToClient(Runnable delivery) {
        toClient.sendInOrder(() -> {
            if (!closedByClient) {
                delivery.run();
            }
        });
    }

    /** One direction of the connection. */
    private final class Stream {
        private record Delivery(long arrivalNs, Runnable action) {}

        private final int sender;
        private final int receiver;
        private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
        long pausedUntilNs;

        Stream(int sender, int receiver) {
            this.sender = sender;
            this.receiver = receiver;
        }

        void sendInOrder(Runnable action) {
            deliveries.add(new Delivery(events.getMonotonicNs() + network.drawLatencyNs(sender, node), action));
            if (deliveries.size() == 1) {
                scheduleDelivery();
            }
        }

        private void scheduleDelivery() {
            events.schedule(Math.max(0, deliveries.getFirst().arrivalNs - events.getMonotonicNs()), this::deliverFirst);
        }

        private void deliverFirst() {
            if (events.getMonotonicNs() < pausedUntilNs) {
                events.schedule(pausedUntilNs - events.getMonotonicNs(), this::deliverFirst);
                return;
            }
            if (network.isBlocked(sender, receiver)) {
                events.schedule(RETRANSMISSION_DELAY_NS, this::deliverFirst);
                return;
            }
            Delivery delivery = deliveries.removeFirst();
            if (!deliveries.isEmpty()) {
                scheduleDelivery();
            }
            delivery.action.run();
        }
    }
}
