package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.Frames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerSendLimitTest {
    private static final int MIB = 1 << 20;

    static final long MAX_TOTAL_BYTES = 128 * MIB;

    private final PeerSendLimit limit = new PeerSendLimit(() -> MAX_TOTAL_BYTES);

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

    /** Returns the number of bytes that account has accepted. */
    static long fillAccount(PeerSendLimit.Account account, int frameBytes) {
        long byteCount = 0;
        for (; account.canHoldFrame(frameBytes); byteCount += frameBytes) {
            account.addBytes(frameBytes);
        }
        return byteCount;
    }
}
