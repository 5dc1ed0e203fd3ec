package io.hotshard.server.node;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.server.net.UnsentByteLimit;
import io.hotshard.transport.KeepAliveMonitor;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sending side of a client's or a peer's socket. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and its handler sees that.
final class Connection implements ClientConnection {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    /** Replies to calls that were already accepted can pass the channel's water mark, by at most this much. */
    private static final long MAX_EXCESS_BYTES = 2L * Frames.MAX_NODE_FRAME_BYTES;
    /** Closing with unread input resets the connection, which could discard the error before it is read. */
    private static final long LINGER_MS = 1_000;

    private final SocketChannel channel;
    private final NodeLoop loop;
    private final ChannelFutureListener failureListener = this::handleWriteEnd;
    private final KeepAliveMonitor keepAlive = new KeepAliveMonitor();
    private boolean flushScheduled;
    private final AtomicBoolean readingPaused = new AtomicBoolean();
    /** Null until the other side has authenticated as a client. */
    private volatile UnsentByteLimit.@Nullable Account account;

    private volatile boolean closing;
    private volatile boolean administrator;
    private volatile LongSupplier lastRevocationNs = () -> Long.MIN_VALUE;

    Connection(SocketChannel channel, NodeLoop loop) {
        this.channel = channel;
        this.loop = loop;
    }

    SocketChannel getChannel() {
        return channel;
    }

    /** Used only for a peer. Loop thread only. */
    KeepAliveMonitor getKeepAlive() {
        return keepAlive;
    }

    /** Charges every later frame to limit. */
    void joinLimit(UnsentByteLimit limit) {
        account = limit.openAccount(channel);
    }

    @Override
    public void sendFrame(byte[] frame) {
        UnsentByteLimit.Account chargedAccount = account;
        if (chargedAccount != null) {
            chargedAccount.addBytes(frame.length);
        }
        if (loop.isCurrentThread()) {
            writeChargedFrame(frame, chargedAccount);
        } else {
            loop.execute(() -> writeChargedFrame(frame, chargedAccount));
        }
    }

    @Override
    public boolean isWritable() {
        return !closing && channel.isWritable() && !(isLimitExceeded() && getUnsentBytes() > 0);
    }

    @Override
    public boolean tryReserveBytes(int byteCount) {
        UnsentByteLimit.Account current = account;
        if (current == null || !current.canHoldLargeResult() || current.getUnsentBytes() >= MAX_EXCESS_BYTES / 2) {
            return false;
        }
        current.addBytes(byteCount);
        return true;
    }

    @Override
    public void releaseReservedBytes(long byteCount) {
        Objects.requireNonNull(account).addBytes(-byteCount);
    }

    @Override
    public long getUnsentBytes() {
        UnsentByteLimit.Account current = account;
        return current == null ? 0 : current.getUnsentBytes();
    }

    @Override
    public boolean canUseRelay() {
        return true;
    }

    @Override
    public boolean isAdministrator() {
        return administrator;
    }

    @Override
    public void pauseReading(long durationNs) {
        if (!readingPaused.getAndSet(true)) {
            loop.execute(this::updateReading);
            loop.getEventLoop().schedule(this::resumeReading, durationNs, TimeUnit.NANOSECONDS);
        }
    }

    /** A client that exceeds its credit, or does not read its replies, gets no more calls accepted. Loop thread only. */
    void updateReading() {
        channel.config().setAutoRead(channel.isWritable() && !readingPaused.get());
    }

    void watchRevocations(LongSupplier source) {
        lastRevocationNs = source;
    }

    @Override
    public long getLastRevocationNs() {
        return lastRevocationNs.getAsLong();
    }

    void setAdministrator(boolean value) {
        administrator = value;
    }

    /** Returns whether input is to be ignored, because an error has ended the conversation. */
    boolean isClosing() {
        return closing;
    }

    /** Loop thread only. */
    void flushFrames() {
        flushScheduled = false;
        channel.flush();
    }

    void closeNow() {
        closing = true;
        channel.close();
    }

    /** Sends CONNECTION_ERROR after the frames that are already queued, and closes the connection. */
    void closeWithError(ErrorCode code, String message) {
        if (!loop.isCurrentThread()) {
            loop.execute(() -> closeWithError(code, message));
        } else if (!closing) {
            closing = true;
            LOGGER.debug("Closing the connection of {}: {}", channel.remoteAddress(), message);
            ByteWriter frame = new ByteWriter();
            Frames.writeHeader(frame, FrameType.CONNECTION_ERROR, Frames.NO_SHARD);
            new CallError(code, Outcome.NOT_APPLIED, message).encode(frame);
            channel.writeAndFlush(frame.toByteArray()).addListener(_ -> channel.shutdownOutput());
            Sockets.discardInput(channel);
            Future<?> lingerTimer = channel.eventLoop().schedule(this::closeNow, LINGER_MS, TimeUnit.MILLISECONDS);
            channel.closeFuture().addListener(_ -> lingerTimer.cancel(false));
        }
    }

    /** Closes the connection, and tells the other side if its input was the cause. */
    void closeForException(Throwable cause) {
        FatalFailures.reportIfOutOfMemory(cause);
        switch (cause) {
            case TooLongFrameException e -> closeWithError(ErrorCode.TOO_LARGE, String.valueOf(e.getMessage()));
            case MalformedDataException e ->
                closeWithError(ErrorCode.INVALID_ARGUMENT, "malformed frame: " + e.getMessage());
            case IOException _, DecoderException _ -> {
                LOGGER.debug("The connection of {} failed", channel.remoteAddress(), cause);
                closeNow();
            }
            default -> {
                LOGGER.error("Unexpected failure on the connection of {}", channel.remoteAddress(), cause);
                closeNow();
            }
        }
    }

    private void resumeReading() {
        readingPaused.set(false);
        updateReading();
    }

    private boolean isLimitExceeded() {
        UnsentByteLimit.Account current = account;
        return current != null && current.isLimitExceeded();
    }

    /** The account of a connection that drops the frame closes with the channel. */
    private void writeChargedFrame(byte[] frame, UnsentByteLimit.@Nullable Account chargedAccount) {
        if (!closing && channel.isActive()) {
            ChannelFuture write = channel.write(frame).addListener(failureListener);
            if (chargedAccount != null) {
                chargedAccount.releaseAfterWrite(write, frame.length);
                chargedAccount.admitIfOversized(write, frame.length);
            }
            scheduleFlush();
        }
    }

    /** Sends the concatenation of parts as one frame, and charges it until the write ends. Loop thread only. */
    void writePeerFrame(byte[][] parts, PeerSendLimit.Account peerAccount) {
        if (!closing && channel.isActive()) {
            int frameBytes = Frames.countBytes(parts);
            peerAccount.addBytes(frameBytes);
            keepAlive.recordSentFrame();
            channel.write(parts).addListener((ChannelFutureListener) write -> {
                peerAccount.addBytes(-frameBytes);
                handleWriteEnd(write);
            });
            scheduleFlush();
        }
    }

    private void handleWriteEnd(ChannelFuture write) {
        if (!write.isSuccess() && channel.isActive()) {
            closeForException(write.cause());
        }
    }

    private void scheduleFlush() {
        if (!channel.isWritable()) {
            relieveBacklog();
        } else if (!flushScheduled) {
            flushScheduled = true;
            loop.scheduleFlush(this);
        }
    }

    /** Flushes early, so that a large burst is not mistaken for a receiver that has stopped reading. */
    private void relieveBacklog() {
        channel.flush();
        UnsentByteLimit.Account current = account;
        long excessBytes = channel.bytesBeforeWritable() - (current == null ? 0 : current.getOversizedFrameBytes());
        if (excessBytes > (isLimitExceeded() ? 0 : MAX_EXCESS_BYTES)) {
            closeNow();
        }
    }
}
