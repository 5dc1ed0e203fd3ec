package io.hotshard.server.http;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class DeadPeerDetectorTest {
    @Test
    void closesTheConnectionOnlyOnceItsPeerIsDead() {
        EmbeddedChannel channel = new EmbeddedChannel();
        AtomicBoolean isPeerDead = new AtomicBoolean();
        DeadPeerDetector.monitorChannel(channel, isPeerDead::get);

        runCheck(channel);
        assertTrue(channel.isOpen());

        isPeerDead.set(true);
        runCheck(channel);
        assertFalse(channel.isOpen());
    }

    @Test
    void toleratesAPausedReaderAndABriefLossOfPackets() {
        assertFalse(DeadPeerDetector.isPeerDead(120_000, 1));
        assertFalse(DeadPeerDetector.isPeerDead(10_000, 5));
        assertTrue(DeadPeerDetector.isPeerDead(20_000, 6));
    }

    private static void runCheck(EmbeddedChannel channel) {
        channel.advanceTimeBy(DeadPeerDetector.CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
    }
}
