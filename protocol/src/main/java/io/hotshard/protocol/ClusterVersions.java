package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * The cluster versions that a process supports, and the one that it uses. A cluster version selects the formats of
 * files and frames, and the rules of the protocols. See journal/design/rolling-upgrades.md.
 *
 * @param active the highest version to which the process knows the cluster to be finalized. It never decreases. It is
 *     below oldest on a node that has yet to learn it from a peer.
 */
public record ClusterVersions(int oldest, int latest, int active) {
    /** Also the version of all data from before release 0.4.0. */
    public static final int V1 = 1;

    /** Nodes compress the complete cluster state, in their caches and for each other. */
    public static final int V2 = 2;

    /** The formats and protocol rules of release 0.5.0, which journal/design/rolling-upgrades.md lists. */
    public static final int V3 = 3;

    /** This release, before it has learned any cluster's version. RollingUpgradeTest derives other releases from this line. */
    public static final ClusterVersions SUPPORTED = new ClusterVersions(V1, V3, V1);

    public ClusterVersions withActive(int version) {
        return new ClusterVersions(oldest, latest, version);
    }

    public boolean supportsVersion(int version) {
        return oldest <= version && version <= latest;
    }

    /** Two nodes use the higher of their active versions. */
    public boolean isCompatibleWithPeer(ClusterVersions peer) {
        int version = Math.max(active, peer.active);
        return supportsVersion(version) && peer.supportsVersion(version);
    }

    /** A client stores nothing, so a node serves it in any common version, whichever is active. */
    public boolean isCompatibleWithClient(ClusterVersions client) {
        return client.oldest <= latest && oldest <= client.latest;
    }

    public String formatRange() {
        return oldest == latest ? "cluster version " + latest : "cluster versions " + oldest + " to " + latest;
    }

    public void encode(ByteWriter writer) {
        writer.writeInt(oldest);
        writer.writeInt(latest);
        writer.writeInt(active);
    }

    public static ClusterVersions decode(ByteReader reader) {
        return new ClusterVersions(reader.readInt(), reader.readInt(), reader.readInt());
    }
}
