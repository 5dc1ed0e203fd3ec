package io.hotshard.server.node;

import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.node.DoublingDelay;
import io.hotshard.cluster.node.DroppedFrames.Reason;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.config.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * This node's connection to one peer. Either side can dial. If both did, both send on the connection that the lower
 * node ID dialed, so that TCP acknowledgements travel with data. Peer loop only.
 */
final class PeerLink {
    private static final int MAX_PENDING_BYTES = 1024 * 1024;

    static final long IDLE_CHECK_INTERVAL_MS = 600_000;

    /**
     * A link that is not eager closes a connection with fewer frames than this between two checks. Its keep-alive probes
     * then outnumber its frames, which in an idle cluster are the periodic comparisons of histories.
     */
    private static final int MIN_FRAMES_PER_IDLE_CHECK = 60;

    private final int peerNodeId;

    private final boolean prefersDialed;
    private final NodeLoop loop;
    private final PeerDialer dialer;
    private final FrameDispatcher dispatcher;
    private final PeerSendLimit.Account account;
    private final TokenAuthority tokens;
    private final InjectedFaults faults;
    private final long idleCheckIntervalMs;
    private final Logger logger;
    private final DoublingDelay dialBackoff = new DoublingDelay(5, 250);
    /** The frames that wait for a connection. */
    private final List<byte[][]> pendingFrames = new ArrayList<>();

    private @Nullable NodeRecord peer;
    private boolean eager;
    /** The process at the other end of both connections. */
    private long peerProcessId = Hello.NO_PROCESS;

    private final AtomicLong pendingBytes = new AtomicLong();
    private volatile @Nullable Connection dialed;
    private volatile @Nullable Connection accepted;
    /** Whether a dial is in progress, or waits for its backoff. */
    private boolean dialing;

    private volatile boolean hasOverdueProbe;
    private long frameCount;
    private String loggedFailure = "";

    PeerLink(
            int nodeId,
            int peerNodeId,
            NodeLoop loop,
            PeerDialer dialer,
            FrameDispatcher dispatcher,
            PeerSendLimit sendLimit,
            TokenAuthority tokens,
            InjectedFaults faults,
            long idleCheckIntervalMs,
            Logger logger) {
        this.idleCheckIntervalMs = idleCheckIntervalMs;
        this.logger = logger;
        this.peerNodeId = peerNodeId;

        this.prefersDialed = nodeId < peerNodeId;
        this.loop = loop;
        this.dialer = dialer;
        this.dispatcher = dispatcher;
        this.account = sendLimit.openAccount();
        this.tokens = tokens;
        this.faults = faults;
    }

    int getPeerNodeId() {
        return peerNodeId;
    }

    /** An eager link reconnects by itself; any other, when it has a frame to send. */
    void configureLink(NodeRecord newPeer, boolean newEager) {
        peer = newPeer;
        eager = newEager;
        dialIfNeeded();
    }

    /**
     * Returns the address at which processId must answer before its connection is accepted, or null if it need not. The
     * first process of a lazy link displaces nothing and shares no shard with this node, so a first loan waits for no probe.
     */
    @Nullable
    NodeAddress findAddressToProbe(long processId) {
        if (peer == null || processId == peerProcessId || (!eager && peerProcessId == Hello.NO_PROCESS)) {
            return null;
        }
        return NodeAddress.parseAddress(peer.address());
    }

    long getInjectedDelayNs() {
        return faults.getPeerDelayNs(peerNodeId);
    }

    boolean isPartitioned() {
        return faults.isPartitioned();
    }

    /** Returns whether so many bytes wait that a frame of frameBytes would be dropped. Any thread. */
    boolean isCongested(int frameBytes) {
        if (!account.canHoldFrame(frameBytes)) {
            return true;
        }
        Connection connection = findActiveConnection();
        return connection == null ? pendingBytes.get() >= MAX_PENDING_BYTES : !connection.isWritable();
    }

    /** Any thread. */
    boolean isResponsive() {
        return (dialed != null || accepted != null) && !hasOverdueProbe;
    }

    /** See {@link PeerHandler#sendProbe}. */
    CompletableFuture<?> probeConnection() {
        PeerHandler handler = findHandler(findActiveConnection());
        return handler == null ? CompletableFuture.completedFuture(null) : handler.sendProbe();
    }

    void setOverdueProbe(boolean isOverdue) {
        hasOverdueProbe = isOverdue;
    }

    void checkConnections() {
        visitHandler(dialed, PeerHandler::checkConnection);
        visitHandler(accepted, PeerHandler::checkConnection);
    }

    void announceTokenList() {
        visitHandler(dialed, PeerHandler::announceTokenList);
        visitHandler(accepted, PeerHandler::announceTokenList);
    }

    private static void visitHandler(@Nullable Connection connection, Consumer<PeerHandler> action) {
        PeerHandler handler = findHandler(connection);
        if (handler != null) {
            action.accept(handler);
        }
    }

    private static @Nullable PeerHandler findHandler(@Nullable Connection connection) {
        return connection != null && connection.getChannel().pipeline().last() instanceof PeerHandler handler
                ? handler
                : null;
    }

    /** Sends a CLUSTER_VERSION frame on both connections. Unlike other frames, it is lost only with its connection. */
    void announceVersion(byte[] frame) {
        Stream.of(dialed, accepted).filter(Objects::nonNull).forEach(connection -> connection.sendFrame(frame));
    }

    /** See {@link ActiveVersion#tryAdoptPeerVersion}. */
    @Nullable
    String tryAdoptVersion(ClusterVersions versions) {
        return dialer.getProcess().getActiveVersion().tryAdoptPeerVersion(peerNodeId, versions);
    }

    /** Counts a frame in either direction. */
    void countFrame() {
        frameCount++;
    }

    void sendFrame(byte[][] parts) {
        countFrame();
        int frameBytes = Frames.countBytes(parts);
        Connection connection = findActiveConnection();
        if (isPartitioned()) {
            dispatcher.getDroppedFrames().countFrames(Reason.NO_CONNECTION, 1);
        } else if (isCongested(frameBytes)) {
            dispatcher.getDroppedFrames().countFrames(Reason.SEND_QUEUE_FULL, 1);
        } else if (connection == null) {
            pendingFrames.add(parts);
            pendingBytes.addAndGet(frameBytes);
            account.addBytes(frameBytes);
            dialIfNeeded();
        } else {
            connection.writePeerFrame(parts, account);
        }
    }

    private void dialIfNeeded() {
        if (!dialing && findActiveConnection() == null && (eager || !pendingFrames.isEmpty())) {
            dialing = true;
            if (peer == null) {
                handleDialFailure("the cached directory has no address for it");
            } else {
                dialer.dialPeer(peer, new PeerDialer.Callbacks(this::addDialedConnection, this::handleDialFailure));
            }
        }
    }

    private void addDialedConnection(Connection connection, Hello answer) {
        switchToProcess(answer.processId());
        dialing = false;
        dialed = connection;
        startUsing(connection, answer.versions());
    }

    void addAcceptedConnection(Connection connection, long processId, ClusterVersions peerVersions) {
        switchToProcess(processId);
        if (accepted != null) {
            // The peer dials only when it has no connection, so the old one is half-open.
            accepted.closeNow();
            dispatcher.handlePeerDisconnect(peerNodeId);
        }
        accepted = connection;
        startUsing(connection, peerVersions);
    }

    void removeConnection(Connection connection, String reason) {
        boolean wasActive = connection == findActiveConnection();
        if (connection == dialed) {
            dialed = null;
        } else if (connection == accepted) {
            accepted = null;
        }
        if (wasActive) {
            reportFailure(reason);
            if (!dialing) {
                scheduleDial();
            }
        }
    }

    private void handleDialFailure(String reason) {
        if (findActiveConnection() == null) {
            // The probes of a removed node normally fail.
            if (peer == null || !peer.isRemoved()) {
                dispatcher.getDroppedFrames().countFrames(Reason.NO_CONNECTION, pendingFrames.size());
            }
            clearPendingFrames();
            reportFailure(reason);
        }
        scheduleDial();
    }

    /** Closes the connections of any other process. If that one still runs, it dials again and fails its probe. */
    private void switchToProcess(long processId) {
        if (processId != peerProcessId && findActiveConnection() != null) {
            List<Connection> staleConnections =
                    Stream.of(dialed, accepted).filter(Objects::nonNull).toList();
            dialed = null;
            accepted = null;
            staleConnections.forEach(Connection::closeNow);
            reportFailure("another process answers at its address");
        }
        peerProcessId = processId;
    }

    private void startUsing(Connection connection, ClusterVersions peerVersions) {
        TokenListExchange tokenExchange = new TokenListExchange(tokens, peerVersions, connection::sendFrame);
        connection
                .getChannel()
                .pipeline()
                .replace(FrameHandler.class, null, new PeerHandler(connection, this, dispatcher, tokenExchange));
        connection
                .getChannel()
                .pipeline()
                .addFirst(new RetransmissionMeter(peerNodeId, dispatcher.getRetransmissionRates()));
        Sockets.configurePeerConnection(connection.getChannel());
        dialBackoff.resetDelay();
        if (!loggedFailure.isEmpty()) {
            logger.info("Connected to nodeId={}", peerNodeId);
            loggedFailure = "";
        }
        tokenExchange.announceList();
        pendingFrames.forEach(parts -> connection.writePeerFrame(parts, account));
        clearPendingFrames();
        dispatcher.handlePeerConnect(peerNodeId);
        scheduleIdleCheck(connection);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The checks end with the connection.
    private void scheduleIdleCheck(Connection connection) {
        long startFrameCount = frameCount;
        Runnable check = () -> {
            if (!eager && frameCount - startFrameCount < MIN_FRAMES_PER_IDLE_CHECK) {
                connection.closeNow();
            } else if (connection.getChannel().isActive()) {
                scheduleIdleCheck(connection);
            }
        };
        loop.getEventLoop().schedule(check, idleCheckIntervalMs, TimeUnit.MILLISECONDS);
    }

    private void reportFailure(String reason) {
        if (dialer.isStopped()) {
            return;
        }
        dispatcher.handlePeerDisconnect(peerNodeId);
        if (!reason.equals(loggedFailure)) {
            loggedFailure = reason;
            logger.info("No connection to nodeId={}: {}", peerNodeId, reason);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled; the task checks the state.
    private void scheduleDial() {
        dialing = true;
        Runnable dialTask = () -> {
            dialing = false;
            dialIfNeeded();
        };
        if (!dialer.isStopped()) {
            loop.getEventLoop().schedule(dialTask, dialBackoff.advanceDelayMs(), TimeUnit.MILLISECONDS);
        }
    }

    void clearPendingFrames() {
        pendingFrames.clear();
        account.addBytes(-pendingBytes.getAndSet(0));
    }

    private @Nullable Connection findActiveConnection() {
        return dialed != null && (prefersDialed || accepted == null) ? dialed : accepted;
    }
}
