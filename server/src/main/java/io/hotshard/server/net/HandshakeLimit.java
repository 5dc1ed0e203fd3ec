package io.hotshard.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of one event loop's TLS handshakes that no authentication follows. Each handshake takes a permit, and its
 * authentication returns it, so clients with a token have no rate limit. Handshakes without a permit wait, and their source
 * addresses are served round-robin. Only that loop may use it.
 */
public final class HandshakeLimit {
    /** The permits that accumulate. So many handshakes can await their authentication without a delay. */
    public static final int MAX_PERMIT_COUNT = 10_000;

    /** One permit accrues in this time. A handshake with the certificates of init takes about a quarter of it. */
    public static final long PERMIT_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(250);

    /** Bounds the time for which waiting handshakes keep the loop from its other sockets. */
    private static final int MAX_RESUMED_COUNT_PER_TASK = 16;

    private final EventExecutor loop;
    /** The first address is served next. Its gates are oldest first. */
    private final SequencedMap<Object, SequencedSet<Gate>> waitingGatesByAddress = new LinkedHashMap<>();

    /** The time from which permits have accrued. */
    private long accrualStartNs = Long.MIN_VALUE;

    private boolean isResumptionScheduled;

    public HandshakeLimit(EventExecutor loop) {
        this.loop = loop;
    }

    /** Returns a handler that precedes the TLS handler of a new connection until its handshake starts. */
    public ChannelHandler createGate() {
        return new Gate();
    }

    /** Follows the authentication of a connection. */
    public void returnPermit() {
        accrualStartNs -= PERMIT_INTERVAL_NS;
    }

    private boolean tryAcquirePermit() {
        long nowNs = loop.ticker().nanoTime();
        accrualStartNs = Math.max(accrualStartNs, nowNs - MAX_PERMIT_COUNT * PERMIT_INTERVAL_NS);
        if (nowNs - accrualStartNs < PERMIT_INTERVAL_NS) {
            return false;
        }
        accrualStartNs += PERMIT_INTERVAL_NS;
        return true;
    }

    private void scheduleResumption() {
        if (!isResumptionScheduled && !waitingGatesByAddress.isEmpty()) {
            isResumptionScheduled = true;
            var _ = loop.schedule(this::resumeHandshakes, PERMIT_INTERVAL_NS, TimeUnit.NANOSECONDS);
        }
    }

    private void resumeHandshakes() {
        for (int count = 0;
                count < MAX_RESUMED_COUNT_PER_TASK && !waitingGatesByAddress.isEmpty() && tryAcquirePermit();
                count++) {
            Map.Entry<Object, SequencedSet<Gate>> first = waitingGatesByAddress.firstEntry();
            waitingGatesByAddress.putLast(first.getKey(), first.getValue());
            first.getValue().getFirst().resumeHandshake();
        }
        isResumptionScheduled = false;
        scheduleResumption();
    }

    /** Continues to read, so that a connection which closes while it waits costs no handshake. {@link TlsInputMeter} bounds the input. */
    private final class Gate extends ChannelInboundHandlerAdapter {
        private record WaitingHandshake(ChannelHandlerContext context, Object address, ByteBuf input) {}

        private @Nullable WaitingHandshake waiting;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (waiting == null && waitingGatesByAddress.isEmpty() && tryAcquirePermit()) {
                context.pipeline().remove(this);
                context.fireChannelRead(message);
                return;
            }
            if (waiting == null) {
                Object address = context.channel().remoteAddress() instanceof InetSocketAddress socketAddress
                        ? socketAddress.getAddress()
                        : context.channel();
                waiting = new WaitingHandshake(context, address, Unpooled.buffer(0));
                waitingGatesByAddress
                        .computeIfAbsent(address, _ -> new LinkedHashSet<>())
                        .add(this);
                scheduleResumption();
            }
            // A read buffer can be far larger than its bytes.
            ByteBuf bytes = (ByteBuf) message;
            waiting.input().writeBytes(bytes);
            bytes.release();
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            if (waiting != null) {
                waitingGatesByAddress.computeIfPresent(waiting.address(), (_, gates) -> {
                    gates.remove(this);
                    return gates.isEmpty() ? null : gates;
                });
            }
        }

        void resumeHandshake() {
            WaitingHandshake handshake = Objects.requireNonNull(waiting);
            handshake.context().pipeline().remove(this);
            handshake.context().fireChannelRead(handshake.input()).fireChannelReadComplete();
        }
    }
}
