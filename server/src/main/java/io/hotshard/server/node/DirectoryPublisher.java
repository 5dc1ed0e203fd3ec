package io.hotshard.server.node;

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
    private List<Integer> servingNodeIds = List.of();
    private volatile byte[] frame = {};

    byte[] getFrame() {
        return frame;
    }

    void publishDirectory(Directory directory) {
        frame = directory.encodeFrame();
        if (!servingNodeIds.equals(directory.getServingNodeIds())) {
            servingNodeIds = directory.getServingNodeIds();
            subscribers.forEach(connection -> connection.sendFrame(frame));
        }
    }

    /** Sends connection the current directory, and later ones until it closes. */
    void addSubscriber(Connection connection) {
        subscribers.add(connection);
        var _ = connection.getChannel().closeFuture().addListener(_ -> subscribers.remove(connection));
        connection.sendFrame(frame);
    }
}
