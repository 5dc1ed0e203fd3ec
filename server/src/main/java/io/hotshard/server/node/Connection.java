package io.hotshard.server.node;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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
    private boolean flushScheduled;
    private final AtomicBoolean readingPaused = new AtomicBoolean();
    /** The frames that other threads have passed to the loop, and that it has not written yet. */
    private final AtomicLong handedOffBytes = new AtomicLong();

    private volatile boolean closing;
    private volatile boolean administrator;

    Connection(SocketChannel channel, NodeLoop loop) {
        this.channel = channel;
        this.loop = loop;
    }

    SocketChannel getChannel() {
        return channel;
    }

    @Override
    public void sendFrame(byte[] frame) {
        if (loop.isCurrentThread()) {
            writeFrame(frame);
        } else {
            handedOffBytes.addAndGet(frame.length);
            loop.execute(() -> {
                writeFrame(frame);
                handedOffBytes.addAndGet(-frame.length);
            });
        }
    }

    @Override
    public boolean isWritable() {
        return !closing && channel.isWritable();
    }

    @Override
    public long getUnsentBytes() {
        long byteCount = handedOffBytes.get();
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        return buffer == null ? byteCount : byteCount + buffer.totalPendingWriteBytes();
    }

    @Override
    public boolean canUseRelay() {
        return !administrator;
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
            channel.eventLoop().schedule(this::closeNow, LINGER_MS, TimeUnit.MILLISECONDS);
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

    /** Sends the concatenation of parts as one frame. Loop thread only. */
    void writeFrame(byte[]... parts) {
        if (closing || !channel.isActive()) {
            return;
        }
        channel.write(parts, channel.voidPromise());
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
        if (channel.bytesBeforeWritable() > MAX_EXCESS_BYTES) {
            closeNow();
        }
    }
}
