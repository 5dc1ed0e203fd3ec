package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;

/**
 * The first frame of a connection, and a node's answer to that of a peer. All later releases must decode it, and can
 * only append fields, which earlier ones ignore.
 *
 * @param target the node that the sender intends to reach; any other node refuses the connection
 * @param nodeId the sender, or {@link Frames#NO_NODE} for a client
 * @param processId a random number that the sending node drew at its start
 * @param probe whether the sender only asks for the receiver's processId, and then closes the connection
 * @param tokenListVersion from a node that forwards requests as a client, the version of the token list that authorizes
 *     them. The frame omits {@link #NO_TOKEN_LIST_VERSION}.
 */
public record Hello(
        NodeIdentity target,
        int nodeId,
        long processId,
        boolean probe,
        String token,
        ClusterVersions versions,
        long tokenListVersion) {
    public static final long NO_PROCESS = 0;

    /** Of an application, a peer, or a node of release 0.4.0. No token list is newer. */
    public static final long NO_TOKEN_LIST_VERSION = Long.MAX_VALUE;

    public Hello(
            NodeIdentity target, int nodeId, long processId, boolean probe, String token, ClusterVersions versions) {
        this(target, nodeId, processId, probe, token, versions, NO_TOKEN_LIST_VERSION);
    }

    /** For a sender that does not know the cluster's version. */
    public Hello(NodeIdentity target, int nodeId, long processId, boolean probe, String token) {
        this(target, nodeId, processId, probe, token, ClusterVersions.SUPPORTED);
    }

    public static Hello createForClient(NodeIdentity target, String token) {
        return new Hello(target, Frames.NO_NODE, NO_PROCESS, false, token);
    }

    public Hello withTokenListVersion(long version) {
        return new Hello(target, nodeId, processId, probe, token, versions, version);
    }

    public byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.HELLO, Frames.NO_SHARD);
        writer.writeInt(Frames.PROTOCOL_VERSION);
        target.encode(writer);
        writer.writeInt(nodeId);
        writer.writeLong(processId);
        writer.writeBoolean(probe);
        writer.writeString(token);
        versions.encode(writer);
        if (tokenListVersion != NO_TOKEN_LIST_VERSION) {
            writer.writeLong(tokenListVersion);
        }
        return writer.toByteArray();
    }

    public static Hello decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        int version = reader.readInt();
        if (version != Frames.PROTOCOL_VERSION) {
            throw new MalformedDataException("protocol version=" + version + " is not the supported version="
                    + Frames.PROTOCOL_VERSION + "; use release 0.4.0 or later for all nodes and Java clients");
        }
        return new Hello(
                NodeIdentity.decode(reader),
                reader.readInt(),
                reader.readLong(),
                reader.readBoolean(),
                reader.readString(),
                ClusterVersions.decode(reader),
                reader.getRemainingBytes() < Long.BYTES ? NO_TOKEN_LIST_VERSION : reader.readLong());
    }

    @Override
    public String toString() {
        return "Hello[nodeId=" + nodeId + "]";
    }
}
