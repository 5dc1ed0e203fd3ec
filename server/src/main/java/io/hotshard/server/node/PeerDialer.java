package io.hotshard.server.node;

import io.hotshard.client.net.Transports;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.protocol.Hello;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to nodes. Peer loop only. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches a callback.
final class PeerDialer {
    /** A dial ends in one of these. onConnected also receives the answer to HELLO. */
    record Callbacks(BiConsumer<Connection, Hello> onConnected, Consumer<String> onFailure) {}

    /** Returns all addresses of a host. It blocks. */
    @FunctionalInterface
    interface HostResolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    private record Dial(
            NodeAddress address,
            Hello hello,
            DialHandler.AnswerCheck answerCheck,
            Runnable onDuplicate,
            Callbacks callbacks) {}

    /** Below the kernel's first SYN retransmission, so that a healed partition is noticed sooner. */
    private static final int CONNECT_TIMEOUT_MS = 900;

    private final NodeConfig config;
    private final @Nullable NodeTls tls;
    private final NodeLoop loop;
    private final LocalProcess process;
    private final HostResolver hostResolver;
    private final Bootstrap bootstrap;
    private final DuplicateDetector duplicateDetector = new DuplicateDetector();
    /** Name resolution blocks. */
    private final ExecutorService resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    PeerDialer(
            NodeConfig config, @Nullable NodeTls tls, NodeLoop loop, LocalProcess process, HostResolver hostResolver) {
        this.hostResolver = hostResolver;
        this.config = config;
        this.tls = tls;
        this.loop = loop;
        this.process = process;
        this.bootstrap = new Bootstrap()
                .group(loop.getEventLoop())
                .channel(Transports.getSocketChannelType())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .disableResolver();
    }

    void dialPeer(NodeRecord peer, Callbacks callbacks) {
        NodeAddress address = NodeAddress.parseAddress(peer.address());
        BiConsumer<Connection, Hello> onAccepted = (_, _) -> duplicateDetector.recordAcceptance(peer.nodeId());
        Consumer<String> onFailed = _ -> duplicateDetector.recordFailedDial(peer.nodeId());
        Callbacks recordingCallbacks =
                new Callbacks(onAccepted.andThen(callbacks.onConnected()), onFailed.andThen(callbacks.onFailure()));
        Runnable dialTask = () -> startDial(createDial(peer.nodeId(), address, false, recordingCallbacks));
        if (peer.isRemoved()) {
            proveSecret(peer.nodeId(), address, _ -> dialTask.run(), callbacks.onFailure());
        } else {
            dialTask.run();
        }
    }

    /**
     * Gives onProven the answer of nodeId, if it has the node secret. A removed node's address can have another owner,
     * who must neither get the node secret nor stop this process.
     */
    void proveSecret(int nodeId, NodeAddress address, Consumer<Hello> onProven, Consumer<String> onFailure) {
        SecretProof proof = new SecretProof(config);
        Hello request = proof.createRequest(nodeId, process.getVersions());
        startDial(new Dial(
                address,
                request,
                answer -> proof.isValidResponse(answer, request) ? null : describeUnexpectedPeer(answer),
                () -> {},
                createProbeCallbacks(onProven, onFailure)));
    }

    /** Asks which process of nodeId answers at address, without affecting its links. */
    void probeAddress(int nodeId, NodeAddress address, LongConsumer onProcessId, Consumer<String> onFailure) {
        Callbacks callbacks = createProbeCallbacks(answer -> onProcessId.accept(answer.processId()), onFailure);
        startDial(createDial(nodeId, address, true, callbacks));
    }

    /** Fails this process if another one answers at its address. A node need not be able to reach its own address. */
    void probeOwnAddress() {
        LongConsumer checkProcessId = processId -> {
            if (processId != process.getProcessId()) {
                process.failAsDuplicate();
            }
        };
        probeAddress(config.nodeId(), config.getAddress(), checkProcessId, _ -> {});
    }

    private void handleDuplicateRefusal(int peerNodeId) {
        if (duplicateDetector.recordRefusal(peerNodeId, System.nanoTime())) {
            process.failAsDuplicate();
        } else if (peerNodeId != config.nodeId()) {
            probeOwnAddress();
        }
    }

    private static Callbacks createProbeCallbacks(Consumer<Hello> onAnswer, Consumer<String> onFailure) {
        BiConsumer<Connection, Hello> onConnected = (connection, answer) -> {
            connection.closeNow();
            onAnswer.accept(answer);
        };
        return new Callbacks(onConnected, onFailure);
    }

    private Dial createDial(int nodeId, NodeAddress address, boolean probe, Callbacks callbacks) {
        Hello hello = process.createHello(nodeId, probe);
        return new Dial(
                address, hello, answer -> findProblem(hello, answer), () -> handleDuplicateRefusal(nodeId), callbacks);
    }

    private @Nullable String findProblem(Hello sent, Hello answer) {
        if (answer.nodeId() != sent.target().nodeId() || !config.credentials().isNodeSecret(answer.token())) {
            return describeUnexpectedPeer(answer);
        }
        if (sent.probe()) {
            return null;
        }
        // A version is announced only on established connections.
        if (process.getVersions().active()
                > Math.max(sent.versions().active(), answer.versions().active())) {
            return "the cluster version changed during the handshake";
        }
        return process.getActiveVersion().tryAdoptPeerVersion(answer.nodeId(), answer.versions());
    }

    private static String describeUnexpectedPeer(Hello answer) {
        return "nodeId=" + answer.nodeId() + " answered at this address, or its node secret is wrong";
    }

    DuplicateDetector getDuplicateDetector() {
        return duplicateDetector;
    }

    LocalProcess getProcess() {
        return process;
    }

    void stopDialing() {
        resolver.shutdown();
    }

    boolean isStopped() {
        return resolver.isShutdown();
    }

    private void startDial(Dial dial) {
        if (!isStopped()) {
            CompletableFuture.supplyAsync(() -> resolveHost(dial.address().host()), resolver)
                    .thenAcceptAsync(resolved -> connectSocket(dial, resolved), loop)
                    .exceptionallyAsync(failure -> failDial(dial, failure), loop);
        }
    }

    /** Without a callback, the peer would never be dialed again. */
    private static @Nullable Void failDial(Dial dial, Throwable failure) {
        FatalFailures.reportIfOutOfMemory(failure);
        dial.callbacks().onFailure().accept(String.valueOf(failure));
        return null;
    }

    private List<InetAddress> resolveHost(String host) {
        try {
            return List.of(hostResolver.resolveHost(host));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }

    /** Tries the addresses in order, since a node can listen on only some of them. */
    private void connectSocket(Dial dial, List<InetAddress> resolved) {
        if (resolved.isEmpty()) {
            dial.callbacks().onFailure().accept("host " + dial.address().host() + " cannot be resolved");
            return;
        }
        ChannelFuture connecting = bootstrap
                .clone()
                .handler(new ChannelInboundHandlerAdapter())
                .connect(resolved.getFirst(), dial.address().port());
        connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                try {
                    startHandshake(dial, (SocketChannel) connecting.channel());
                } catch (RuntimeException | Error e) {
                    connecting.channel().close();
                    failDial(dial, e);
                }
            } else if (resolved.size() > 1 && !isStopped()) {
                connectSocket(dial, resolved.subList(1, resolved.size()));
            } else {
                dial.callbacks()
                        .onFailure()
                        .accept(String.valueOf(connecting.cause().getMessage()));
            }
        });
    }

    private void startHandshake(Dial dial, SocketChannel channel) {
        if (tls != null) {
            channel.pipeline().addLast(tls.createClientHandler(channel, dial.address()));
        }
        Connection connection = new Connection(channel, loop);
        DialHandler handler = new DialHandler(connection, dial.onDuplicate(), dial.answerCheck(), dial.callbacks());
        Sockets.installFrameCodec(channel);
        channel.pipeline().addLast(handler);
        connection.sendFrame(dial.hello().encodeFrame());
        channel.eventLoop()
                .schedule(
                        () -> handler.failHandshake("HELLO was not answered in time"),
                        config.getSetting(Setting.HELLO_TIMEOUT_MS),
                        TimeUnit.MILLISECONDS);
    }
}
