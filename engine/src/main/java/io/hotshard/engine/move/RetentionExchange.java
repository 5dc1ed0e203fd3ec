package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.move.MoveMessage.RetentionReport;
import io.hotshard.engine.move.MoveMessage.RetentionRequest;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.ShardRange;
import java.util.function.IntSupplier;

/**
 * Fetches the retentions of the other shards after this one has refused to confirm an expiry, so that the client's next
 * attempt succeeds if one of them explains it. See journal/design/home-record-expiry.md.
 */
final class RetentionExchange {
    private static final long MIN_REQUEST_INTERVAL_NS = 1_000_000_000;

    private final MoveContext context;
    private final ShardMetadata metadata;
    private final IntSupplier clusterVersion;
    private long handledRefusalCount;
    private long nextSendNs;

    RetentionExchange(MoveContext context, IntSupplier clusterVersion) {
        this.context = context;
        this.metadata = context.metadata();
        this.clusterVersion = clusterVersion;
    }

    long getNextSendNs() {
        return metadata.getRefusedConfirmationCount() == handledRefusalCount ? Long.MAX_VALUE : nextSendNs;
    }

    /** Only another refusal repeats a request. */
    void sendDueRequests(long nowNs) {
        if (nowNs < getNextSendNs()) {
            return;
        }
        nextSendNs = nowNs + MIN_REQUEST_INTERVAL_NS;
        handledRefusalCount = metadata.getRefusedConfirmationCount();
        if (clusterVersion.getAsInt() >= ClusterVersions.V3) {
            context.ownership().getDirectory().getRangeMap().getRanges().stream()
                    .map(ShardRange::shardId)
                    .distinct()
                    .filter(shardId ->
                            shardId >= 0 && shardId != context.links().getLocalShardId())
                    .forEach(shardId -> context.links().broadcastAfterCommit(shardId, new RetentionRequest()));
        }
    }

    void handleRequest(int senderShardId) {
        context.links().broadcastAfterCommit(senderShardId, new RetentionReport(metadata.getRetentions()));
    }

    /** The report's latest retention ends at this shard's time, which is unknown at the start of a term. */
    void handleReport(RetentionReport report) {
        if (metadata.canAllocateIds()) {
            metadata.inheritRetentions(report.retentions());
        }
    }
}
