package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.util.List;

/**
 * A frame to or from a relay, or a notice about relays.
 *
 * <pre>
 * header kind:1 argument:8 fanInLoad:4 payload
 * </pre>
 *
 * @param fanInLoad 0 unless the sender has high fan-in. From a busy node, its load. In DECLINE, the least load of a node for which the relay still works.
 */
@SuppressWarnings("ArrayRecordComponent") // payload is immutable once sent, and frames are not compared.
public record RelayFrame(Kind kind, int shardId, long argument, int fanInLoad, byte[] payload) {
    private static final Kind[] KINDS = Kind.values();
    private static final int HEADER_BYTES = Frames.HEADER_BYTES + 1 + Long.BYTES + Integer.BYTES;

    public enum Kind {
        /** Leader to client: send the shard's calls through a relay. */
        REDIRECT,
        /** Relay to client: send the shard's calls to its leader again. */
        RELEASE,
        /** Relay to client or node: use other relays for argument milliseconds. It still forwards what it has got. */
        DECLINE,
        /** Client to relay. argument is the node that the client believes to lead, or NO_NODE. */
        CLIENT_CALLS(FrameType.CALLS, FrameType.EXPORT),
        /** Relay to replica. argument is the relay's session ID, within which it never reuses a call ID. */
        CALLS(FrameType.CALLS, FrameType.EXPORT),
        /** Replica to relay. argument is the session ID of the calls. */
        REPLIES(FrameType.REPLIES),
        /** Node to node. payload holds LOANS frames with their source and target nodes. */
        LINKS,
        /** Node to node: answer with PONG. Neither is forwarded, so they test the direct connection. */
        PING,
        PONG,
        /** Follower to a client that probes it: the shard has a leader, to which this node can relay calls. argument is the probe's call ID. */
        OFFER,
        /** Like CALLS, in a session whose clients have all authenticated with the admin token. */
        ADMIN_CALLS(FrameType.CALLS, FrameType.EXPORT),
        /** Replica to relay: decline the shard's clients, because only this relay is slow or pauses repeatedly. */
        DISMISS;

        /** Empty if the payload is no frame. */
        @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
        private final List<FrameType> payloadTypes;

        Kind(FrameType... payloadTypes) {
            this.payloadTypes = List.of(payloadTypes);
        }
    }

    /** Returns a frame without a payload. */
    public static byte[] encodeNotice(Kind kind, int shardId, long argument) {
        return new RelayFrame(kind, shardId, argument, 0, new byte[0]).encodeFrame();
    }

    public byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter(HEADER_BYTES + payload.length);
        Frames.writeHeader(writer, FrameType.RELAY, shardId);
        writer.writeByte(kind.ordinal());
        writer.writeLong(argument);
        writer.writeInt(fanInLoad);
        writer.writeBytes(payload);
        return writer.getArray();
    }

    public static RelayFrame decodeFrame(byte[] frame) {
        int shardId = Frames.getShardId(frame);
        ByteReader reader = Frames.readBody(frame);
        Kind kind = reader.readEnum(KINDS);
        long argument = reader.readLong();
        int fanInLoad = reader.readInt();
        byte[] payload = reader.readBytes(reader.getRemainingBytes());
        if (!kind.payloadTypes.isEmpty()
                && (!kind.payloadTypes.contains(Frames.getType(payload)) || Frames.getShardId(payload) != shardId)) {
            throw new MalformedDataException("the payload of kind=" + kind + " is not a frame of type="
                    + kind.payloadTypes + " for shardId=" + shardId);
        }
        return new RelayFrame(kind, shardId, argument, fanInLoad, payload);
    }
}
