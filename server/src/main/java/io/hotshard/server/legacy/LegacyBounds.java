package io.hotshard.server.legacy;

import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.ShardProgress;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Narrows the request IDs that concern the legacy versions, by the shards' time. No node's clock takes part. */
final class LegacyBounds {
    private LegacyBounds() {}

    /**
     * Closes each open bound at the greatest timestamp that any shard has admitted, and drops the versions whose IDs have
     * expired on all. It blocks, and returns versions unless the owner of every range answers, and runs at least runningVersion.
     */
    static List<LegacyVersion> fetchNarrowedVersions(
            List<LegacyVersion> versions, long runningVersion, List<ShardRange> ranges, FunctionCaller caller)
            throws InterruptedException {
        List<CompletableFuture<byte[]>> replies = ranges.stream()
                .map(range -> caller.forwardCall(EncodedCall.createProgressQuery(range.firstHash()), null))
                .toList();
        long lastIdMs = Long.MIN_VALUE;
        long expiryFloorMs = Long.MAX_VALUE;
        for (int index = 0; index < ranges.size(); index++) {
            ShardProgress progress;
            try {
                progress = ShardProgress.decodeResult(replies.get(index).get());
            } catch (ExecutionException _) {
                return versions;
            }
            if (progress.shardId() != ranges.get(index).shardId()) {
                // The start of the range has moved, so the owner of its remainder has not been asked.
                return versions;
            }
            if (progress.catalogVersion() < runningVersion) {
                return versions;
            }
            lastIdMs = Math.max(lastIdMs, progress.lastIdMs());
            expiryFloorMs = Math.min(expiryFloorMs, progress.expiryFloorMs());
        }
        return narrowVersions(versions, lastIdMs, expiryFloorMs);
    }

    private static List<LegacyVersion> narrowVersions(List<LegacyVersion> versions, long lastIdMs, long expiryFloorMs) {
        return versions.stream()
                .map(version -> version.closed()
                        ? version
                        : new LegacyVersion(version.jarPartDigests(), Math.min(version.lastIdMs(), lastIdMs), true))
                .filter(version -> version.lastIdMs() >= expiryFloorMs)
                .toList();
    }
}
