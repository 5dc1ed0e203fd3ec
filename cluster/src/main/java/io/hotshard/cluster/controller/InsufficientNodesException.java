package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import java.util.List;

/** Refuses a command that could succeed once further nodes have reported. */
final class InsufficientNodesException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    InsufficientNodesException(String subject, ClusterView view, ClusterState state) {
        super(subject + " needs live nodes with free memory and disk space on "
                + NodeSelector.getReplicationFactor(state)
                + " machines, and in three zones if as many are live; unresponsiveNodeIds="
                + view.findUnresponsiveNodeIds(state));
    }

    InsufficientNodesException(String message, List<Integer> unresponsiveNodeIds) {
        super(unresponsiveNodeIds.isEmpty() ? message : message + "; unresponsiveNodeIds=" + unresponsiveNodeIds);
    }
}
