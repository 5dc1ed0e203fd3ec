package io.hotshard.engine;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The last probe of each other shard that a replica could not answer, because it was not serving. It answers them when
 * it is, so the shards that wait for a new leader find it at once, although they probe rarely.
 */
final class HeldLinkProbes {
    /** Twice the usual interval between the probes of a long wait. */
    private static final long HOLD_NS = 500_000_000;

    private record Probe(int senderNodeId, LinkFrame frame, long expiryNs) {}

    /** Oldest first. */
    private final SequencedMap<Integer, Probe> probesByShardId = new LinkedHashMap<>();

    /** Ignores a frame that is not a probe. */
    void holdProbe(int senderNodeId, LinkFrame frame, long nowNs) {
        removeExpiredProbes(nowNs);
        if (frame.header().isProbe()) {
            probesByShardId.putLast(frame.header().senderShardId(), new Probe(senderNodeId, frame, nowNs + HOLD_NS));
        }
    }

    /** Passes the probes to leader, and returns whether there were any. */
    boolean releaseProbes(ShardLeader leader, long nowNs) {
        removeExpiredProbes(nowNs);
        if (probesByShardId.isEmpty()) {
            return false;
        }
        probesByShardId.values().forEach(probe -> leader.receiveLinkFrame(probe.senderNodeId, probe.frame));
        probesByShardId.clear();
        return true;
    }

    private void removeExpiredProbes(long nowNs) {
        while (!probesByShardId.isEmpty() && probesByShardId.firstEntry().getValue().expiryNs <= nowNs) {
            probesByShardId.pollFirstEntry();
        }
    }
}
