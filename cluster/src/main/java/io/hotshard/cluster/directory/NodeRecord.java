package io.hotshard.cluster.directory;

import io.hotshard.protocol.NodeZones;

/**
 * A node's entry in the directory. It stays after the node's removal, so that no ID is used twice.
 *
 * @param address host:port for peers and clients
 * @param machine equal for the nodes that share hardware
 * @param zone equal for the nodes that can fail together; the machine if the operator named no zone
 * @param reserved whether the node hosts only isolated partitions
 */
public record NodeRecord(
        int nodeId, String address, String httpUrl, String machine, String zone, boolean reserved, State state) {
    /** Keeps the directory's content within the size of one result. */
    public static final int MAX_COUNT = 4096;

    /** A node passes through these in order, unless its removal is cancelled. */
    public enum State {
        ACTIVE,
        /** Its replicas are being moved to other nodes. */
        LEAVING,
        REMOVED
    }

    public boolean isActive() {
        return state == State.ACTIVE;
    }

    public boolean isRemoved() {
        return state == State.REMOVED;
    }

    /** Returns whether the node can receive replicas of any shard. */
    public boolean acceptsGeneralShards() {
        return isActive() && !reserved;
    }

    public boolean acceptsShard(ShardRecord shard) {
        return isActive() && (!reserved || shard.dedicated());
    }

    /** Returns the zone that the operator has named, or {@link NodeZones#UNNAMED}. */
    public String getNamedZone() {
        return zone.equals(machine) ? NodeZones.UNNAMED : zone;
    }

    public NodeRecord withState(State newState) {
        return new NodeRecord(nodeId, address, httpUrl, machine, zone, reserved, newState);
    }
}
