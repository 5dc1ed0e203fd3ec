package io.hotshard.server.http;

import io.hotshard.server.net.ChannelCloser;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds the large response bodies that connections without a token have yet to read. Public routes give concurrent requests
 * the same array, which is charged once. Above the limit, the readers of the oldest body close, so that they cannot exclude a
 * new one. The largest body is exempt, since it can exceed the limit alone. Thread-safe.
 */
final class SharedBodies {
    private final LongSupplier limitBytes;

    /** Oldest first. The keys are compared by identity. */
    @SuppressWarnings("ArrayAsKeyOfSetOrMap")
    private final SequencedMap<byte[], Set<Channel>> readersByBody = new LinkedHashMap<>();

    private long usedBytes;
    private int largestBodyBytes;

    SharedBodies(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Can close other channels. {@link #removeReader} must follow. */
    void addReader(byte[] body, Channel channel) {
        chargeBody(body, channel).forEach(ChannelCloser::abortChannel);
    }

    synchronized void removeReader(byte[] body, Channel channel) {
        Set<Channel> readers = readersByBody.get(body);
        if (readers != null && readers.remove(channel) && readers.isEmpty()) {
            readersByBody.remove(body);
            releaseBody(body);
        }
    }

    synchronized boolean isHalfFull() {
        return usedBytes > limitBytes.getAsLong() / 2;
    }

    /** Returns the channels that must close. */
    private synchronized List<Channel> chargeBody(byte[] body, Channel channel) {
        if (!readersByBody.containsKey(body)) {
            usedBytes += body.length;
            largestBodyBytes = Math.max(largestBodyBytes, body.length);
        }
        readersByBody.computeIfAbsent(body, _ -> new HashSet<>()).add(channel);
        List<Channel> evictedChannels = new ArrayList<>();
        while (usedBytes - largestBodyBytes > limitBytes.getAsLong()) {
            var oldest = readersByBody.pollFirstEntry();
            evictedChannels.addAll(oldest.getValue());
            releaseBody(oldest.getKey());
        }
        return evictedChannels;
    }

    private void releaseBody(byte[] body) {
        usedBytes -= body.length;
        if (body.length == largestBodyBytes) {
            largestBodyBytes = readersByBody.keySet().stream()
                    .mapToInt(other -> other.length)
                    .max()
                    .orElse(0);
        }
    }
}
