package io.hotshard.client.core;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.transport.ReplicaNode;
import io.hotshard.transport.ResponseDeadline;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The successive connections to one node: closed, then open, then ready once the node has answered HELLO. Calls are
 * sent only when it is ready, so a node that is down or refuses the token never makes an outcome unknown.
 */
final class NodeConnection implements ReplicaNode {

    /** The longest pause within a frame on a link that is only slow. It allows for a retransmission. */
    private static final long MAX_FRAME_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

    // The allowed pause grows with the time for which a frame has been arriving, so that it is short on a fast link.
    private static final long MIN_FRAME_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int PAUSE_TO_FRAME_AGE_RATIO = 50;

    final SharedBursts sharedBursts = new SharedBursts();

    private final ConnectionPool pool;
    private final int nodeId;
    private Connector.@Nullable Connection connection;
    private Connector.@Nullable Listener listener;
    private CallTable calls = new CallTable();

    /** Whether the first connection waits for others to complete. It counts as open, but has no timeout yet. */
    private boolean queued;

    private boolean ready;
    private boolean failedToConnect;
    private boolean directoryRequested;
    private long lastDirectoryNs = Long.MIN_VALUE;
    private int failureCount;
    private @Nullable String lastFailure;
    private long reconnectTimeNs;
    private final ResponseDeadline responseDeadline = new ResponseDeadline();
    private long relayRetryTimeNs = Long.MIN_VALUE;
    private long receivingUntilNs = Long.MIN_VALUE;
    /** The time of the first read of the incomplete frame, or Long.MAX_VALUE. */
    private long frameStartNs = Long.MAX_VALUE;

    private int maxDeclinedLoad;

    NodeConnection(ConnectionPool pool, int nodeId) {
        this.pool = pool;
        this.nodeId = nodeId;
    }

    @Override
    public int getNodeId() {
        return nodeId;
    }

    @Override
    public boolean isOpen() {
        return connection != null || queued;
    }

    @Override
    public boolean isReady() {
        return ready;
    }

    /** Returns whether the first connection has neither succeeded nor failed yet. */
    boolean isConnecting() {
        return isOpen() && !ready && lastFailure == null;
    }

    /** Returns whether the last connection ended before the node had answered HELLO. */
    boolean hasFailedToConnect() {
        return failedToConnect;
    }

    boolean isWritable() {
        return ready && Objects.requireNonNull(connection).isWritable();
    }

    /** Returns whether part of a frame has arrived recently, so that replies can be waiting for a slow link. */
    boolean isReceivingFrame(long nowNs) {
        return nowNs < receivingUntilNs;
    }

    CallTable getCalls() {
        return calls;
    }

    /** Returns why the last connection ended, or null if there was none or the node has been ready since. */
    @Nullable
    String getLastFailure() {
        return lastFailure;
    }

    @Override
    public long ensureOpen(long nowNs) {
        if (isOpen()) {
            return Long.MAX_VALUE;
        }
        if (nowNs < reconnectTimeNs) {
            return reconnectTimeNs;
        }
        if (lastFailure == null) {
            queued = true;
            pool.queueFirstConnection(this, nowNs);
        } else {
            openConnection(nowNs);
        }
        return Long.MAX_VALUE;
    }

    void openConnection(long nowNs) {
        queued = false;
        listener = new ConnectionListener();
        connection = pool.openConnection(nodeId, listener);
        expectResponse(nowNs);
    }

    void sendFrame(byte[] frame) {
        Objects.requireNonNull(connection).sendFrame(frame);
    }

    boolean canRelay(int leaderLoad, long nowNs) {
        return (nowNs >= relayRetryTimeNs || leaderLoad > maxDeclinedLoad) && (isOpen() || nowNs >= reconnectTimeNs);
    }

    /** Excludes this node as a relay until timeNs, for leaders whose load is at most maxLoad. */
    void avoidAsRelay(int maxLoad, long timeNs) {
        maxDeclinedLoad = maxLoad;
        relayRetryTimeNs = timeNs;
    }

    @Override
    public void sendProbe(int shardId, long nowNs) {
        sendRequest(CallFrame.encodeProbe(shardId, ProbeTiming.createCallId(nowNs)), nowNs);
    }

    /** Sends a frame that the node answers or acknowledges promptly. */
    void sendRequest(byte[] frame, long nowNs) {
        sendFrame(frame);
        expectResponse(nowNs);
    }

    void requestDirectory(long nowNs) {
        if (ready && !directoryRequested) {
            directoryRequested = true;
            ByteWriter writer = new ByteWriter();
            Frames.writeHeader(writer, FrameType.DIRECTORY_REQUEST, Frames.NO_SHARD);
            sendRequest(writer.toByteArray(), nowNs);
        }
    }

    boolean hasReceivedDirectorySince(long timeNs) {
        return lastDirectoryNs >= timeNs;
    }

    /** Closes the connection if a response is overdue. Returns when to check again. */
    long checkResponseDeadline(long nowNs) {
        if (responseDeadline.hasExpired(nowNs)) {
            closeConnection(ResponseDeadline.EXPIRY_REASON);
        }
        return responseDeadline.getDeadlineNs();
    }

    void closeConnection(String reason) {
        if (connection == null) {
            return;
        }
        connection.close();
        connection = null;
        listener = null;
        failedToConnect = !ready;
        receivingUntilNs = Long.MIN_VALUE;
        frameStartNs = Long.MAX_VALUE;
        ready = false;
        directoryRequested = false;
        responseDeadline.endWait();
        lastFailure = reason;
        reconnectTimeNs = pool.drawReconnectTimeNs(++failureCount);
        CallTable lostCalls = calls;
        calls = new CallTable();
        pool.handleDisconnect(this, lostCalls.removeCalls(call -> true));
    }

    private void expectResponse(long nowNs) {
        responseDeadline.expectResponse(nowNs);
        pool.scheduleCheck(responseDeadline.getDeadlineNs());
    }

    private void extendReceiving(long nowNs) {
        long pauseNs = MIN_FRAME_PAUSE_NS + PAUSE_TO_FRAME_AGE_RATIO * (nowNs - frameStartNs);
        receivingUntilNs = Math.max(receivingUntilNs, nowNs + Math.min(pauseNs, MAX_FRAME_PAUSE_NS));
    }

    private void handleFrame(byte[] frame) {
        responseDeadline.endWait();
        if (frameStartNs != Long.MAX_VALUE) {
            extendReceiving(pool.getMonotonicNs());
            frameStartNs = Long.MAX_VALUE;
        }
        FrameType type = Frames.getType(frame);
        if ((type == FrameType.REPLIES || type == FrameType.CHANGES) && ready) {
            failureCount = 0;
            sharedBursts.recordAnswer();
            pool.handleReplies(this, frame);
        } else if (type == FrameType.RELAY && ready) {
            pool.handleRelayNotice(this, RelayFrame.decodeFrame(frame));
        } else if (type == FrameType.DIRECTORY) {
            Directory directory = Directory.decodeFrame(frame);
            ready = true;
            directoryRequested = false;
            lastDirectoryNs = pool.getMonotonicNs();
            lastFailure = null;
            pool.handleDirectory(directory);
        } else if (type == FrameType.CONNECTION_ERROR) {
            CallError error = CallError.decode(Frames.readBody(frame));
            boolean helloRefused = !ready;
            closeConnection(error.code() + ": " + error.message());
            if (helloRefused) {
                pool.handleRefusedHello(this, error);
            }
        } else {
            throw new MalformedDataException("unexpected frame type=" + type);
        }
    }

    /** Ignores the events of a connection that has been replaced. */
    private final class ConnectionListener implements Connector.Listener {
        @Override
        public void receiveFrame(byte[] frame) {
            if (listener != this) {
                return;
            }
            try {
                handleFrame(frame);
            } catch (MalformedDataException e) {
                closeConnection("malformed frame: " + e.getMessage());
            }
        }

        @Override
        public void recordPartialFrame() {
            if (listener == this && ready) {
                long nowNs = pool.getMonotonicNs();
                frameStartNs = Math.min(frameStartNs, nowNs);
                extendReceiving(nowNs);
                responseDeadline.recordPartialFrame(nowNs);
            }
        }

        @Override
        public void handleClose(String reason) {
            if (listener == this) {
                closeConnection(reason);
            }
        }
    }
}
