package io.hotshard.server.node;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.tree.ControlMessage;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.access.TokenList;
import java.util.function.Consumer;

/**
 * The TOKEN_LIST frames of one connection to a peer. Each side sends one before any other frame, and after each change.
 * It states that all later requests are authorized by that version of the list, and gives the list to an outdated peer.
 * Peer loop only.
 */
final class TokenListExchange {
    private final TokenAuthority tokens;
    private final Consumer<byte[]> frameSender;
    private long sentVersion = TokenList.INITIAL_VERSION;
    private long peerVersion;

    TokenListExchange(TokenAuthority tokens, ClusterVersions peerVersions, Consumer<byte[]> frameSender) {
        this.tokens = tokens;
        this.frameSender = frameSender;
        this.peerVersion =
                peerVersions.latest() >= ClusterVersions.V3 ? TokenList.INITIAL_VERSION : Hello.NO_TOKEN_LIST_VERSION;
    }

    /** Sends this node's enforced list, unless it has been sent or the peer's release cannot read the frame. */
    void announceList() {
        TokenAuthority.EncodedList list = tokens.getEnforcedList();
        if (peerVersion != Hello.NO_TOKEN_LIST_VERSION && list.version() > sentVersion) {
            sentVersion = list.version();
            ByteWriter frame = new ByteWriter();
            Frames.writeHeader(frame, FrameType.TOKEN_LIST, Frames.NO_SHARD);
            frame.writeLong(list.version());
            if (peerVersion < list.version()) {
                frame.writeBytes(list.json());
            }
            frameSender.accept(frame.toByteArray());
        }
    }

    void receiveList(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        peerVersion = reader.readLong();
        tokens.applyPeerList(new TokenAuthority.EncodedList(peerVersion, reader.readBytes(reader.getRemainingBytes())));
    }

    /** Returns whether frame is a request that the peer can have authorized with a revoked secret. Its sender repeats it. */
    boolean isOutdatedRequest(FrameType type, byte[] frame) {
        return tokens.isOutdated(peerVersion)
                && switch (type) {
                    case RELAY -> isRelayedRequest(RelayFrame.decodeFrame(frame).kind());
                    case CONTROL -> ControlMessage.decodeFrame(frame) instanceof ControlMessage.CommandRequest;
                    default -> false;
                };
    }

    private static boolean isRelayedRequest(RelayFrame.Kind kind) {
        return kind == RelayFrame.Kind.CALLS || kind == RelayFrame.Kind.ADMIN_CALLS;
    }
}
