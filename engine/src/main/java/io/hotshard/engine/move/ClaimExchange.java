package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.move.MoveMessage.ClaimReport;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Sends this shard's claims to other shards, and repeats them until each has replied with its own. */
final class ClaimExchange {
    private static final long RESEND_INTERVAL_NS = 100_000_000;

    private final MoveContext context;
    private final MoveSource source;
    private final MoveDestination destination;
    private final RangeImages images;
    private final NavigableSet<Integer> awaitedShardIds = new TreeSet<>();
    private long roundId;
    private long nextSendNs;

    ClaimExchange(MoveContext context, MoveSource source, MoveDestination destination, RangeImages images) {
        this.context = context;
        this.images = images;
        this.source = source;
        this.destination = destination;
    }

    List<Integer> getAwaitedShardIds() {
        return List.copyOf(awaitedShardIds);
    }

    void requestReports(Collection<Integer> shardIds) {
        shardIds.stream()
                .filter(shardId -> shardId >= 0 && shardId != context.links().getLocalShardId())
                .filter(context.ownership()::isKnownShard)
                .forEach(awaitedShardIds::add);
    }

    /** From now on, a reply to an earlier request does not count as a shard's answer. */
    void startRound() {
        roundId = context.metadata().allocateLoggedId();
        awaitedShardIds.clear();
        nextSendNs = 0;
    }

    long getNextSendNs() {
        return awaitedShardIds.isEmpty() ? Long.MAX_VALUE : nextSendNs;
    }

    void sendRequests(long nowNs) {
        if (nowNs >= getNextSendNs()) {
            nextSendNs = nowNs + RESEND_INTERVAL_NS;
            awaitedShardIds.forEach(shardId -> sendReport(shardId, roundId, false, List.of()));
        }
    }

    /** The claims of report must already have been merged, so that a reply reflects them. */
    void handleReport(int senderShardId, ClaimReport report) {
        if (!report.isReply()) {
            sendReport(
                    senderShardId,
                    report.roundId(),
                    true,
                    report.isRecovering() ? images.listMoveIds(senderShardId) : List.of());
        } else if (report.roundId() == roundId && !awaitsAbort(report)) {
            awaitedShardIds.remove(senderShardId);
        }
    }

    /** Until a move that this shard does not know is aborted, the delayed Activate of a lost handoff can complete it. */
    private boolean awaitsAbort(ClaimReport report) {
        return report.incomingMoveId() != MoveMessage.NO_MOVE && source.isAborted(report.incomingMoveId());
    }

    private void sendReport(int receiverShardId, long requestRoundId, boolean isReply, List<Long> imageMoveIds) {
        Ownership ownership = context.ownership();
        ShardMetadata metadata = context.metadata();
        if (!metadata.canAllocateIds()) {
            // The bounds are unknown until the term has a time. The request will be repeated.
            return;
        }
        ClaimReport report = new ClaimReport(
                requestRoundId,
                isReply,
                ownership.isRecovering(),
                ownership.getClaims(),
                source.getHandoffMoveId(),
                ownership.isRecovering() ? MoveMessage.NO_MOVE : destination.getMoveId(receiverShardId),
                imageMoveIds,
                ownership.getDirectory().getVersion(),
                metadata.getTimeBounds(Ownership.ALL_HASHES),
                metadata.getLastId(),
                metadata.getIdOriginMs(),
                metadata.getCatalogVersion(),
                metadata.getLineage().getValue());
        context.links().broadcastAfterCommit(receiverShardId, report);
    }
}
