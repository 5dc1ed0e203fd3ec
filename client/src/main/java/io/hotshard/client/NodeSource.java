package io.hotshard.client;

import java.util.List;

/** Supplies the nodes that have joined a cluster since its {@link ClusterFile} was read. Thread-safe. */
@FunctionalInterface
public interface NodeSource {
    NodeSource NONE = List::of;

    /** Can read a file, and sends no request. Returns no nodes if it has no information. */
    List<ClusterFile.Node> listNodes();
}
