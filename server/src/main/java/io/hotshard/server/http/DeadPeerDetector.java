package io.hotshard.server.http;

import io.hotshard.server.net.ChannelCloser;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Closes the connection of a stream whose peer's host no longer answers, for which the kernel takes 15 minutes.
 * TCP_USER_TIMEOUT would also close that of a live reader that pauses.
 */
final class DeadPeerDetector {
    static final long CHECK_INTERVAL_MS = 2_000;
    private static final long TIMEOUT_MS = 20_000;

    /** An idle connection or a full receive window also has no recent acknowledgement. */
    private static final int MIN_UNANSWERED_COUNT = 3;

    private DeadPeerDetector() {}

    /** Checks channel until it closes. Without epoll, only the kernel's limit applies. */
    static void monitorChannel(Channel channel) {
        if (channel instanceof EpollSocketChannel socket) {
            monitorChannel(channel, () -> {
                EpollTcpInfo info = socket.tcpInfo();
                return isPeerDead(info.lastAckRecv(), Math.max(info.retransmits(), info.probes()));
            });
        }
    }

    static void monitorChannel(Channel channel, BooleanSupplier isPeerDead) {
        Runnable check = () -> {
            if (channel.isActive() && isPeerDead.getAsBoolean()) {
                ChannelCloser.abortChannel(channel);
            }
        };
        Future<?> checks = channel.eventLoop()
                .scheduleWithFixedDelay(check, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        var _ = channel.closeFuture().addListener(_ -> checks.cancel(false));
    }

    /** unansweredCount counts the retransmissions or window probes since the last acknowledgement. */
    static boolean isPeerDead(long acknowledgementAgeMs, int unansweredCount) {
        return acknowledgementAgeMs >= TIMEOUT_MS && unansweredCount >= MIN_UNANSWERED_COUNT;
    }
}
