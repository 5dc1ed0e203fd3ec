package io.hotshard.server.node;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.transport.KeepAliveMonitor;
import io.hotshard.transport.ResponseDeadline;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Receives the frames of one authenticated connection to a peer, and closes it if the peer stops responding. */
final class PeerHandler extends FrameHandler {
    private final PeerLink link;
    private final FrameDispatcher dispatcher;
    private final TokenListExchange tokenExchange;
    /** Null unless a probe awaits an answer. */
    private @Nullable CompletableFuture<@Nullable Void> probe;

    private boolean hasReadFrame;
    private String closeReason = "the connection closed";

    PeerHandler(Connection connection, PeerLink link, FrameDispatcher dispatcher, TokenListExchange tokenExchange) {
        super(connection);
        this.link = link;
        this.dispatcher = dispatcher;
        this.tokenExchange = tokenExchange;
    }

    void announceTokenList() {
        tokenExchange.announceList();
    }

    @Override
    long getInjectedDelayNs() {
        return link.getInjectedDelayNs();
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        hasReadFrame = true;
        if (type == FrameType.ACKNOWLEDGEMENT || type == FrameType.KEEP_ALIVE) {
            connection.getKeepAlive().recordAcknowledgement();
            if (type == FrameType.KEEP_ALIVE) {
                sendEmptyFrame(FrameType.ACKNOWLEDGEMENT);
            }
            return;
        }
        connection.getKeepAlive().recordReceivedFrame();
        if (type == FrameType.CLUSTER_VERSION) {
            adoptVersion(ClusterVersions.decode(Frames.readBody(frame)));
        } else if (type == FrameType.TOKEN_LIST) {
            tokenExchange.receiveList(frame);
        } else if (!tokenExchange.isOutdatedRequest(type, frame)) {
            dispatchFrame(type, frame);
        }
    }

    private void adoptVersion(ClusterVersions versions) {
        String problem = link.tryAdoptVersion(versions);
        if (problem != null) {
            closeReason = problem;
            connection.closeNow();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!hasReadFrame) {
            connection.getKeepAlive().recordPartialFrame();
        }
        hasReadFrame = false;
        endProbe();
    }

    /** The result completes when the peer has sent any byte, the connection has closed, or the link is marked as overdue. */
    CompletableFuture<?> sendProbe() {
        if (probe != null) {
            return probe;
        }
        CompletableFuture<@Nullable Void> started = new CompletableFuture<>();
        probe = started;
        connection.getKeepAlive().recordSentFrame();
        sendEmptyFrame(FrameType.KEEP_ALIVE);
        Runnable expireProbe = () -> {
            if (!started.isDone()) {
                link.setOverdueProbe(true);
                started.complete(null);
            }
        };
        var _ = connection
                .getChannel()
                .eventLoop()
                .schedule(expireProbe, AdminPaths.PROBE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        return started;
    }

    private void endProbe() {
        if (probe != null) {
            link.setOverdueProbe(false);
            probe.complete(null);
            probe = null;
        }
    }

    /** See {@link KeepAliveMonitor#checkConnection}. */
    void checkConnection() {
        switch (connection.getKeepAlive().checkConnection()) {
            case NONE -> {}
            case SEND_ACKNOWLEDGEMENT -> sendEmptyFrame(FrameType.ACKNOWLEDGEMENT);
            case SEND_PROBE -> sendEmptyFrame(FrameType.KEEP_ALIVE);
            case CLOSE -> {
                closeReason = ResponseDeadline.EXPIRY_REASON;
                connection.closeNow();
            }
        }
    }

    private void sendEmptyFrame(FrameType type) {
        ByteWriter frame = new ByteWriter();
        Frames.writeHeader(frame, type, Frames.NO_SHARD);
        connection.sendFrame(frame.toByteArray());
    }

    private void dispatchFrame(FrameType type, byte[] frame) {
        link.countFrame();
        if (link.isPartitioned()) {
            return;
        }
        if (type == FrameType.CONNECTION_ERROR) {
            closeReason = CallError.decode(Frames.readBody(frame)).message();
            connection.closeNow();
        } else {
            dispatcher.receivePeerFrame(link.getPeerNodeId(), connection, frame);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        FatalFailures.reportIfOutOfMemory(cause);
        closeReason = ConnectionFailures.describeFailure(cause);
        // A peer's failure must be known at once, so the connection does not linger.
        connection.closeForException(cause);
        connection.closeNow();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        link.removeConnection(connection, closeReason);
        endProbe();
    }
}
