package io.hotshard.client.core;

import io.hotshard.protocol.Frames;
import io.hotshard.transport.StreamSender;

/**
 * Aligns the bursts of the shards that use one relay. The relay answers them all together, so the bursts that follow its
 * answer share one packet. See journal/design/shared-relays.md.
 */
final class SharedBursts {
    /** The relay counts as shared for this long after consecutive bursts of two shards. */
    private static final long SHARING_TIMEOUT_NS = 100_000_000;

    /** Without an answer, the next bursts leave after this many of the relay's intervals. */
    private static final int MAX_INTERVAL_COUNT = 2;

    private int lastShardId = Frames.NO_SHARD;
    private long sharingEndNs = Long.MIN_VALUE;
    private long unansweredBurstNs = Long.MIN_VALUE;

    void recordBurst(int shardId, long nowNs) {
        if (shardId != lastShardId && lastShardId != Frames.NO_SHARD) {
            sharingEndNs = nowNs + SHARING_TIMEOUT_NS;
        }
        lastShardId = shardId;
        unansweredBurstNs = nowNs;
    }

    void recordAnswer() {
        unansweredBurstNs = Long.MIN_VALUE;
    }

    /** Returns the earliest time of a shard's next burst. The bursts of one poll have the same nowNs. */
    long getBurstTimeNs(long intervalNs, long nowNs) {
        boolean mustWait =
                nowNs < sharingEndNs && intervalNs >= StreamSender.MIN_SHARED_INTERVAL_NS && unansweredBurstNs != nowNs;
        return mustWait ? unansweredBurstNs + MAX_INTERVAL_COUNT * intervalNs : Long.MIN_VALUE;
    }
}
