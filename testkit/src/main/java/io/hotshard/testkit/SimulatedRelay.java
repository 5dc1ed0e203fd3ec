package io.hotshard.testkit;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.relay.RelayClient;
import io.hotshard.cluster.relay.RelayOptions;
import io.hotshard.cluster.relay.RelayRouter;
import io.hotshard.cluster.relay.RelayTopology;
import io.hotshard.engine.ClientConnection;
import io.hotshard.protocol.Envelope;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives the relay router of one process, between its replicas and the network, as a server does. */
final class SimulatedRelay {
    /** Frames that reached their destination through a relay. */
    static final class Counts {
        int callFrameCount;
        int linkFrameCount;
    }

    private final SimulatedNode node;
    private final SplittableRandom random;
    private final Counts counts;
    private final RelayRouter router;
    private final PollTimer pollTimer;
    private int sessionCount;

    SimulatedRelay(SimulatedCluster cluster, SimulatedNode node, RelayOptions options, SplittableRandom random) {
        this.node = node;
        this.random = random;
        counts = cluster.getRelayCounts();
        router = new RelayRouter(
                node.getNodeId(), options, node::transmitFrame, this::deliverLinkFrame, node, random.split());
        pollTimer = new PollTimer(cluster.getEvents(), random, node::execute, this::pollRouter);
        applyState(node.getState());
    }

    void applyState(ClusterState state) {
        deliverInput(_ -> router.updateTopology(RelayTopology.fromState(state, node.getNodeId())));
    }

    List<Integer> getLeafNodeIds() {
        return router.getLeafNodeIds();
    }

    void countFrame(int senderId) {
        router.getMeter().countFrame(senderId);
    }

    /** Passes the router to input and then polls it. */
    void deliverInput(Consumer<RelayRouter> input) {
        input.accept(router);
        pollTimer.requestPoll();
    }

    Session openSession(ClientConnection connection) {
        Session session = new Session(connection);
        deliverInput(_ -> router.addClient(session.key, session.senderId, session.new Receiver()));
        return session;
    }

    private void deliverLinkFrame(int senderNodeId, byte[] frame) {
        counts.linkFrameCount++;
        node.routePeerFrame(senderNodeId, frame);
    }

    private long pollRouter() {
        if (node.findRelay() != this) {
            return Long.MAX_VALUE;
        }
        router.poll();
        return node.toSimulatedTimeNs(router.getPollDeadlineNs());
    }

    /** A client's connection as the replicas see it. Replies take the route of the latest calls. */
    final class Session implements ClientConnection {
        private final ClientConnection connection;
        private final long key = random.nextLong();
        private final int senderId = sessionCount++;
        private @Nullable Envelope relayedCalls;

        private Session(ClientConnection connection) {
            this.connection = connection;
        }

        /** Handles a frame that came over the connection itself. */
        void receiveFrame(byte[] frame) {
            switch (Frames.getType(frame)) {
                case RELAY -> deliverInput(_ -> router.receiveClientFrame(key, frame));
                case CALLS -> routeCalls(frame, null);
                default -> node.routeClientFrame(this, frame);
            }
        }

        void closeSession() {
            router.removeClient(key);
        }

        @Override
        public void sendFrame(byte[] frame) {
            Envelope route = relayedCalls;
            if (route != null
                    && frame.length <= RelayRouter.MAX_RELAYED_FRAME_BYTES
                    && Frames.getType(frame) == FrameType.REPLIES) {
                deliverInput(_ -> router.sendReplies(route, frame));
            } else {
                connection.sendFrame(frame);
            }
        }

        @Override
        public boolean isWritable() {
            return connection.isWritable();
        }

        @Override
        public void pauseReading(long durationNs) {
            connection.pauseReading(durationNs);
        }

        private void routeCalls(byte[] frame, @Nullable Envelope route) {
            relayedCalls = route;
            countFrame(senderId);
            node.routeClientFrame(this, frame);
        }

        private final class Receiver implements RelayClient {
            @Override
            public void sendFrame(byte[] frame) {
                connection.sendFrame(frame);
            }

            @Override
            public void receiveCalls(Envelope calls) {
                counts.callFrameCount++;
                routeCalls(calls.frame(), calls);
            }
        }
    }
}
