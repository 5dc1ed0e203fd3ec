package io.hotshard.server.node;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts open connections up to a limit. Thread-safe. */
final class ConnectionLimit {
    private final int maxCount;
    private final AtomicInteger openCount = new AtomicInteger();

    ConnectionLimit(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Counts channel until it closes, or returns false if the limit is reached. */
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
    boolean admitChannel(Channel channel) {
        if (openCount.getAndUpdate(count -> Math.min(count + 1, maxCount)) == maxCount) {
            return false;
        }
        channel.closeFuture().addListener(_ -> openCount.decrementAndGet());
        return true;
    }

    int getMaxCount() {
        return maxCount;
    }

    int getOpenCount() {
        return openCount.get();
    }
}
