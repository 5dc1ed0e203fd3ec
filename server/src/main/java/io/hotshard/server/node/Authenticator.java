package io.hotshard.server.node;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.client.net.FrameDecoder;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.SocketPool;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.ReleaseName;
import io.hotshard.server.access.AuditLog;
import io.hotshard.server.access.FrameFilter;
import io.hotshard.server.access.Token;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.server.net.ConnectionLimit;
import io.hotshard.server.net.ConnectionLimit.Exemption;
import io.hotshard.server.net.PartialFrameLimit;
import io.hotshard.server.net.TlsInputMeter;
import io.hotshard.server.net.UnsentByteLimit;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides from its HELLO whether an accepted connection is a client's or a peer's. Thread-safe.
 */
final class Authenticator {
    private final PartialFrameLimit partialFrameLimit;
    private final NodeIdentity identity;
    private final Credentials credentials;
    private final TokenAuthority tokens;
    private final Supplier<Catalog> catalogSupplier;
    private final SecretProof secretProof;
    private final AuditLog auditLog = new AuditLog();
    private final long helloTimeoutMs;

    private final FrameDispatcher dispatcher;
    private final DirectoryPublisher directoryPublisher;
    private final PeerLinks peers;
    private final InjectedFaults faults;
    private final ConnectionLimit clientLimit;
    private final UnsentByteLimit unsentByteLimit;

    Authenticator(NodeConfig config, ServerPlatform platform) {
        this.identity = config.getIdentity();
        this.credentials = config.credentials();
        this.tokens = platform.getTokens();
        this.catalogSupplier = platform.getRuntime()::getCatalog;
        this.secretProof = new SecretProof(config);
        this.helloTimeoutMs = config.getSetting(Setting.HELLO_TIMEOUT_MS);

        this.dispatcher = platform.getRuntime().getDispatcher();
        this.directoryPublisher = platform.getDirectoryPublisher();
        this.peers = platform.getPeers();
        this.faults = platform.getFaults();
        MemoryBudget budget = platform.getRuntime().getMemoryBudget();
        this.partialFrameLimit = new PartialFrameLimit(() -> budget.getLimitBytes(SocketPool.PARTIAL_FRAMES));
        // An unsent frame is on the heap until its socket's loop copies it to direct memory.
        this.unsentByteLimit = new UnsentByteLimit(() -> Math.min(
                budget.getLimitBytes(HeapPool.CLIENT_REPLIES), budget.getLimitBytes(SocketPool.CLIENT_REPLIES)));
        this.clientLimit = new ConnectionLimit(config.getIntSetting(Setting.MAX_CLIENT_CONNECTIONS));
    }

    int getClientCount() {
        return clientLimit.getClientCount();
    }

    void acceptChannel(SocketChannel channel, NodeLoop loop) {
        Connection connection = new Connection(channel, loop);
        Sockets.installFrameCodec(channel);
        channel.pipeline().addLast(new HelloHandler(connection));
        clientLimit.addPendingChannel(channel);
    }

    private final class HelloHandler extends FrameHandler {
        private final Future<?> timeoutTimer;
        private boolean helloReceived;

        HelloHandler(Connection connection) {
            super(connection);
            Runnable expireHello = () -> connection.closeWithError(
                    ErrorCode.TIMEOUT, "no HELLO arrived within helloTimeoutMs=" + helloTimeoutMs);
            timeoutTimer =
                    connection.getChannel().eventLoop().schedule(expireHello, helloTimeoutMs, TimeUnit.MILLISECONDS);
        }

        @Override
        void handleFrame(FrameType type, byte[] frame) {
            if (type != FrameType.HELLO || helloReceived) {
                throw createTypeError(type, "expected; a connection starts with one HELLO");
            }
            helloReceived = true;
            Hello hello = Hello.decodeFrame(frame);
            if (!identity.matchesTarget(hello.target())) {
                connection.closeWithError(ErrorCode.UNAVAILABLE, identity.describeMismatch(hello.target()));
            } else if (hello.nodeId() == Frames.NO_NODE) {
                admitClient(hello);
            } else {
                admitPeer(hello);
            }
        }

        /** Follows authentication, or the closing of the channel. */
        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            timeoutTimer.cancel(false);
            clientLimit.removePendingChannel(connection.getChannel());
        }

        private void admitClient(Hello hello) {
            ClusterVersions versions = peers.getProcess().getVersions();
            if (!versions.isCompatibleWithClient(hello.versions())) {
                connection.closeWithError(
                        ErrorCode.INVALID_ARGUMENT,
                        "the client supports " + hello.versions().formatRange() + ", but the node's release "
                                + ReleaseName.CURRENT + " supports " + versions.formatRange()
                                + "; use a client of that release, or of the one before or after it");
                return;
            }
            SocketChannel channel = connection.getChannel();
            Token token;
            try {
                token = tokens.authenticateChannel(channel, hello.token(), hello.tokenListVersion());
            } catch (HotshardException refusal) {
                connection.closeWithError(refusal.getErrorCode(), String.valueOf(refusal.getMessage()));
                return;
            }
            if (!tryAdmitChannel(channel, token)) {
                connection.closeWithError(ErrorCode.OVERLOADED, clientLimit.describeRefusal());
            } else {
                TlsInputMeter.removeFromChannel(channel);
                Sockets.configureClientConnection(channel);
                connection.joinLimit(unsentByteLimit);
                // The filter denies the bulk calls of an export token.
                connection.setAdministrator(token.allowsExports());
                connection.watchRevocations(dispatcher::getLastRevocationNs);
                FrameFilter filter =
                        token.allowsAllCalls() ? null : new FrameFilter(token, catalogSupplier, connection::sendFrame);
                Consumer<byte[]> auditor = token.allowsExports()
                        ? frame -> auditLog.logFrame(channel, token, frame, catalogSupplier.get())
                        : _ -> {};
                directoryPublisher.addSubscriber(connection);
                channel.pipeline()
                        .replace(this, null, new ClientHandler(connection, filter, auditor, dispatcher, faults));
                FrameDecoder decoder = channel.pipeline().get(FrameDecoder.class);
                channel.pipeline().addLast(partialFrameLimit.createHandler(decoder::getBufferedBytes));
            }
        }

        private boolean tryAdmitChannel(SocketChannel channel, Token token) {
            if (token.isNodeToken()) {
                return clientLimit.admitExemptChannel(channel, Exemption.NODE);
            }
            return switch (token.scope()) {
                case ADMIN -> clientLimit.admitExemptChannel(channel, Exemption.ADMIN);
                case EXPORT -> clientLimit.admitExemptChannel(channel, Exemption.EXPORT);
                case MONITOR, READ, WRITE -> clientLimit.admitClient(channel);
            };
        }

        private void admitPeer(Hello hello) {
            Hello proof = secretProof.answerRequest(hello, peers.getProcess().getVersions());
            if (proof != null) {
                connection.sendFrame(proof.encodeFrame());
            } else if (!credentials.isNodeSecret(hello.token())) {
                connection.closeWithError(ErrorCode.UNAUTHENTICATED, "the node secret is not that of this cluster");
            } else if (hello.probe()) {
                connection.sendFrame(
                        peers.getProcess().createHello(hello.nodeId(), true).encodeFrame());
            } else if (!peers.isPeerNodeId(hello.nodeId())) {
                connection.closeWithError(ErrorCode.INVALID_ARGUMENT, "nodeId=" + hello.nodeId() + " is not a peer");
            } else {
                // The timer must not fire on this loop after the channel has left it. A probe has its own timeout.
                timeoutTimer.cancel(false);
                TlsInputMeter.removeFromChannel(connection.getChannel());
                peers.adoptChannel(hello, connection.getChannel());
            }
        }
    }
}
