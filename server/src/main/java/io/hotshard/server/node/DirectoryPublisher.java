package io.hotshard.server.node;

import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.Directory;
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

    DirectoryPublisher(FrameDispatcher dispatcher, Directory directory) {
        this.dispatcher = dispatcher;
        this.servingNodeIds = directory.getServingNodeIds();
    }

    /** The dispatcher must have directory already. */
    void publishDirectory(Directory directory) {
        if (!servingNodeIds.equals(directory.getServingNodeIds())) {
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
