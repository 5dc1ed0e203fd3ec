package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names a node independently of its address, which can pass to another node.
 *
 * @param clusterId null for a client whose cluster file has none, so that only its token identifies the cluster
 */
public record NodeIdentity(@Nullable UUID clusterId, int nodeId) {
    /** The optional HTTP request header that names the intended node. See {@link #formatHeader}. */
    public static final String HTTP_HEADER = "Hotshard-Node";

    /** Returns whether this is the node that a sender intends with target. */
    public boolean matchesTarget(NodeIdentity target) {
        return target.nodeId == nodeId && (target.clusterId == null || target.clusterId.equals(clusterId));
    }

    /** The text omits this node's clusterId, since the sender has not authenticated. */
    public String describeMismatch(NodeIdentity target) {
        return target.clusterId == null || target.clusterId.equals(clusterId)
                ? "nodeId=" + nodeId + " answers at the address of nodeId=" + target.nodeId
                : "a node of another cluster answers at the address of nodeId=" + target.nodeId;
    }

    /** Returns {@code NODE_ID[@CLUSTER_ID]}. */
    public String formatHeader() {
        return nodeId + (clusterId == null ? "" : "@" + clusterId);
    }

    /** Parses the result of {@link #formatHeader}, or throws IllegalArgumentException. */
    public static NodeIdentity parseHeader(String value) {
        String[] parts = value.split("@", 2);
        return new NodeIdentity(parts.length == 1 ? null : UUID.fromString(parts[1]), Integer.parseInt(parts[0]));
    }

    void encode(ByteWriter writer) {
        writer.writeBoolean(clusterId != null);
        if (clusterId != null) {
            writer.writeLong(clusterId.getMostSignificantBits());
            writer.writeLong(clusterId.getLeastSignificantBits());
        }
        writer.writeInt(nodeId);
    }

    static NodeIdentity decode(ByteReader reader) {
        UUID clusterId = reader.readBoolean() ? new UUID(reader.readLong(), reader.readLong()) : null;
        return new NodeIdentity(clusterId, reader.readInt());
    }
}
