package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.Frames;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerSendLimitTest {
    private static final int MIB = 1 << 20;

    static final long MAX_TOTAL_BYTES = 128 * MIB;

    private long nowNs;
    private final PeerSendLimit limit = new PeerSendLimit(() -> MAX_TOTAL_BYTES, () -> nowNs);

    @ParameterizedTest(name = "frameBytes={0}")
    @ValueSource(ints = {1024, MIB, Frames.MAX_NODE_FRAME_BYTES})
    void boundsTotalAndKeepsReserveOfEachPeer(int frameBytes) {
        int peerCount = 1000;
        long totalBytes = 0;
        for (int index = 0; index < peerCount; index++) {
            totalBytes += fillAccount(limit.openAccount(), frameBytes);
        }

        long maxBytes = MAX_TOTAL_BYTES + frameBytes + (long) peerCount * PeerSendLimit.RESERVED_BYTES;
        assertTrue(totalBytes <= maxBytes, "totalBytes=" + totalBytes);
        assertEquals(PeerSendLimit.RESERVED_BYTES, fillAccount(limit.openAccount(), 1024));
    }

    @Test
    void acceptsLargestFrameForIdlePeerBesideSlowPeers() {
        for (int index = 0; index < 20; index++) {
            PeerSendLimit.Account slowAccount = limit.openAccount();
            fillAccount(slowAccount, MIB);
            assertFalse(slowAccount.canHoldFrame(1));
        }

        assertTrue(limit.openAccount().canHoldFrame(Frames.MAX_NODE_FRAME_BYTES));
    }

    @Test
    void servesFastPeerWhileSlowPeersRefillTheirQueues() {
        PeerSendLimit.Account fastAccount = limit.openAccount();
        List<PeerSendLimit.Account> slowAccounts =
                Stream.generate(limit::openAccount).limit(60).toList();
        long[] unsentBytes = new long[slowAccounts.size()];
        for (int second = 0; second < 60; second++) {
            nowNs = TimeUnit.SECONDS.toNanos(second);
            for (int index = 0; index < unsentBytes.length; index++) {
                long sentBytes = Math.min(unsentBytes[index], 2 * PeerSendLimit.RESERVED_BYTES);
                slowAccounts.get(index).addBytes(-sentBytes);
                unsentBytes[index] += fillAccount(slowAccounts.get(index), MIB / 2) - sentBytes;
            }
            if (second >= 10) {
                long acceptedBytes = fillAccount(fastAccount, MIB / 2);
                assertTrue(acceptedBytes >= MIB, "second=" + second + " acceptedBytes=" + acceptedBytes);
                fastAccount.addBytes(-acceptedBytes);
            }
        }
    }

    /** Returns the number of bytes that account has accepted. */
    static long fillAccount(PeerSendLimit.Account account, int frameBytes) {
        long byteCount = 0;
        for (; account.canHoldFrame(frameBytes); byteCount += frameBytes) {
            account.addBytes(frameBytes);
        }
        return byteCount;
    }
}
