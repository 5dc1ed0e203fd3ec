package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.Addresses;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** A blocking connection that sends arbitrary frames to node 0. */
final class FrameSocket implements AutoCloseable {
    private static final NodeIdentity TARGET = new NodeIdentity(null, 0);

    final Socket socket;
    private final DataInputStream input;

    FrameSocket(ClusterFile cluster) throws IOException {
        this(connectSocket(Addresses.parseAddress(cluster.getNode(0).address())));
    }

    FrameSocket(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
    }

    private static Socket connectSocket(InetSocketAddress address) throws IOException {
        return new Socket(address.getHostString(), address.getPort());
    }

    static FrameSocket connectClient(ClusterFile cluster, String token) throws IOException {
        FrameSocket client = new FrameSocket(cluster);
        client.sendFrame(createClientHello(token));
        assertEquals(FrameType.DIRECTORY, Frames.getType(client.receiveFrame()));
        return client;
    }

    static byte[] createClientHello(String token) {
        return Hello.createForClient(TARGET, token).encodeFrame();
    }

    static byte[] createPeerHello(int nodeId, String nodeSecret) {
        return new Hello(TARGET, nodeId, 1, false, nodeSecret).encodeFrame();
    }

    static byte[] createEmptyFrame(FrameType type, int shardId) {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, type, shardId);
        return writer.toByteArray();
    }

    void sendFrame(byte[] frame) throws IOException {
        sendBytes(frame.length, frame);
    }

    void sendBytes(int declaredLength, byte[] content) throws IOException {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(declaredLength);
        writer.writeBytes(content);
        socket.getOutputStream().write(writer.toByteArray());
    }

    byte[] receiveFrame() throws IOException {
        byte[] frame = new byte[Integer.reverseBytes(input.readInt())];
        input.readFully(frame);
        return frame;
    }

    /** Ignores redirects to relays, as a client that does not cooperate would. */
    ReplyFrame receiveReplies() throws IOException {
        byte[] frame = receiveFrame();
        while (Frames.getType(frame) == FrameType.RELAY) {
            assertEquals(RelayFrame.Kind.REDIRECT, RelayFrame.decodeFrame(frame).kind());
            frame = receiveFrame();
        }
        assertEquals(FrameType.REPLIES, Frames.getType(frame));
        return new ReplyFrame(frame);
    }

    /** Returns the error that answers the one call of the last frame. */
    CallError receiveCallError() throws IOException {
        ReplyFrame replies = receiveReplies();
        replies.readNextReply();
        assertNotNull(replies.getError());
        return replies.getError();
    }

    void assertClosedWithError(ErrorCode expectedCode, String expectedText) throws IOException {
        byte[] frame = receiveFrame();
        assertEquals(FrameType.CONNECTION_ERROR, Frames.getType(frame));
        CallError error = CallError.decode(Frames.readBody(frame));
        assertEquals(expectedCode, error.code(), error.message());
        assertTrue(error.message().contains(expectedText), error.message());
        assertEquals(-1, input.read(), "end of stream after CONNECTION_ERROR");
    }

    /** Ends the output, and discards input until the node closes the connection. */
    void finishConversation() throws IOException {
        socket.shutdownOutput();
        input.readAllBytes();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
