package io.hotshard.server.node;

import io.hotshard.cluster.directory.AvoidedZone;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.NodeZones;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends the directory to all clients whenever the serving nodes change, since an idle client would otherwise outlive
 * every node that it knows. Clients learn of other changes from redirects. Thread-safe, with one thread that publishes.
 */
final class DirectoryPublisher {
    private final Set<Connection> subscribers = ConcurrentHashMap.newKeySet();
    private final FrameDispatcher dispatcher;
    private List<Integer> servingNodeIds;
    private String avoidedZone = NodeZones.UNNAMED;

    DirectoryPublisher(FrameDispatcher dispatcher, Directory directory) {
        this.dispatcher = dispatcher;
        this.servingNodeIds = directory.getServingNodeIds();
    }

    /** The dispatcher must have the directory of state already. */
    void publishDirectory(ClusterState state) {
        Directory directory = state.getDirectory();
        if (!servingNodeIds.equals(directory.getServingNodeIds()) || !avoidedZone.equals(AvoidedZone.getZone(state))) {
            avoidedZone = AvoidedZone.getZone(state);
            servingNodeIds = directory.getServingNodeIds();
            subscribers.forEach(connection -> connection.sendFrame(dispatcher.getDirectoryFrame()));
        }
    }

    /** Sends connection the current directory, and later ones until it closes. */
    void addSubscriber(Connection connection) {
        subscribers.add(connection);
        var _ = connection.getChannel().closeFuture().addListener(_ -> subscribers.remove(connection));
        connection.sendFrame(dispatcher.getDirectoryFrame());
    }
}
