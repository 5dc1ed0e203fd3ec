package io.hotshard.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes that wait for the sockets of one port's clients. From half of the limit on, it refuses large results,
 * and closes the connections that do not read. Thread-safe.
 */
public final class UnsentByteLimit {
    private static final long STALL_CHECK_INTERVAL_MS = 500;
    /** A receiver opens its window in steps, so a slow reader can miss a few checks. */
    private static final int MAX_STALLED_CHECK_COUNT = 4;

    private static final int OVERSIZED_FRAME_DIVISOR = 8;

    private final LongSupplier limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicBoolean hasOversizedFrames = new AtomicBoolean();

    public UnsentByteLimit(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    public boolean isExceeded() {
        return usedBytes.get() >= limitBytes.getAsLong();
    }

    /** The account releases its bytes when channel closes. */
    public Account openAccount(Channel channel) {
        Account account = new Account(channel);
        var _ = channel.closeFuture().addListener(_ -> account.close());
        return account;
    }

    /** Changes whenever the socket accepts bytes. With TLS, one write has many buffers. */
    private record WritePosition(long completedWriteCount, int bufferIdentity, long bufferOffset) {}

    /** The unsent bytes of one connection. */
    public final class Account {
        private final Channel channel;
        private volatile long unsentBytes;
        private volatile boolean closed;

        // These belong to the channel's loop.
        private long startedWriteCount;
        private long completedWriteCount;
        private boolean checkScheduled;
        private long oversizedFrameBytes;

        private Account(Channel channel) {
            this.channel = channel;
        }

        public long getUnsentBytes() {
            return unsentBytes;
        }

        public boolean isLimitExceeded() {
            return isExceeded();
        }

        /**
         * A connection with unsent bytes can use half of the limit, and any other three quarters. So slow readers leave
         * capacity for other connections, and large results leave capacity for small ones.
         */
        public boolean canHoldLargeResult() {
            return !closed && usedBytes.get() < limitBytes.getAsLong() / 4 * (unsentBytes > 0 ? 2 : 3);
        }

        /** Charges deltaBytes, also above the limit, or releases them if negative. */
        public synchronized void addBytes(long deltaBytes) {
            if (!closed) {
                unsentBytes += deltaBytes;
                usedBytes.addAndGet(deltaBytes);
            }
        }

        /** Releases byteCount charged bytes once write has ended. Loop thread only. */
        public void releaseAfterWrite(ChannelFuture write, int byteCount) {
            startedWriteCount++;
            var _ = write.addListener(_ -> {
                completedWriteCount++;
                addBytes(-byteCount);
            });
            if (!checkScheduled) {
                scheduleStallCheck(getWritePosition(), 0);
            }
        }

        /**
         * Exempts a large frame of write from closing this connection, unless another connection has such frames. A page of the
         * change feed holds whole log entries, so no limit may refuse it for ever. Loop thread only.
         */
        public void admitIfOversized(ChannelFuture write, int frameBytes) {
            if (frameBytes > limitBytes.getAsLong() / OVERSIZED_FRAME_DIVISOR
                    && (oversizedFrameBytes > 0 || hasOversizedFrames.compareAndSet(false, true))) {
                oversizedFrameBytes += frameBytes;
                var _ = write.addListener(_ -> {
                    oversizedFrameBytes -= frameBytes;
                    if (oversizedFrameBytes == 0) {
                        hasOversizedFrames.set(false);
                    }
                });
            }
        }

        /** Returns the size of the unsent frames that {@link #admitIfOversized} has admitted. Loop thread only. */
        public long getOversizedFrameBytes() {
            return oversizedFrameBytes;
        }

        private void scheduleStallCheck(WritePosition position, int stalledCheckCount) {
            checkScheduled = !closed && completedWriteCount < startedWriteCount;
            if (checkScheduled) {
                Runnable check = () -> closeIfStalled(position, stalledCheckCount);
                var _ = channel.eventLoop().schedule(check, STALL_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
            }
        }

        /** Counts checks and not time, so a pause of this process closes no connection. */
        private void closeIfStalled(WritePosition previousPosition, int previousCheckCount) {
            WritePosition position = getWritePosition();
            int stalledCheckCount =
                    position.equals(previousPosition) && !hasKernelSentData() ? previousCheckCount + 1 : 0;
            if (stalledCheckCount >= MAX_STALLED_CHECK_COUNT && usedBytes.get() >= limitBytes.getAsLong() / 2) {
                ChannelCloser.abortChannel(channel);
            } else {
                scheduleStallCheck(position, stalledCheckCount);
            }
        }

        /** The kernel accepts more bytes only once a third of its buffer is free, which takes a slow reader many seconds. */
        private boolean hasKernelSentData() {
            return channel instanceof EpollSocketChannel socket
                    && socket.isActive()
                    && socket.tcpInfo().lastDataSent() < STALL_CHECK_INTERVAL_MS;
        }

        private WritePosition getWritePosition() {
            ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
            return buffer == null
                    ? new WritePosition(completedWriteCount, 0, 0)
                    : new WritePosition(
                            completedWriteCount, System.identityHashCode(buffer.current()), buffer.currentProgress());
        }

        private synchronized void close() {
            addBytes(-unsentBytes);
            closed = true;
        }
    }
}
