package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.move.MoveMessage.ClaimReport;
import io.hotshard.engine.move.MoveTable.Conflicts;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Determines the ranges of a shard that may have lost any of its moves. It serves none until then.
 *
 * <p>The shard exchanges claims with all other shards, and takes over the newer ones. Each change starts a new round.
 * After a round without one, every other shard has seen the final claims and holds none that contradicts them. The shard
 * then loads the ranges whose arrival it has lost. The result gets a new generation, so that no copy of the lost history can supersede it.
 */
final class RangeRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeRecovery.class);

    private final int shardId;
    private final MoveTable table;
    private final Ownership ownership;
    private final ShardMetadata metadata;
    private final ClaimExchange exchange;
    private final MoveDestination destination;
    private final RangeCleaner cleaner;
    private final ImageReceiver receiver;
    private final Consumer<IntPredicate> fenceCanceller;

    /** The shards, the claims and the published ranges of the current round. */
    private List<Integer> roundShardIds = List.of();

    private List<Claim> roundClaims = List.of();
    private List<ShardRange> roundPublishedRanges = List.of();

    /** An older directory than that of another shard can lack a shard that must be asked. */
    private long minDirectoryVersion;

    RangeRecovery(
            MoveContext context,
            ClaimExchange exchange,
            MoveDestination destination,
            RangeCleaner cleaner,
            ImageReceiver receiver) {
        this.shardId = context.links().getLocalShardId();
        this.table = context.table();
        this.ownership = context.ownership();
        this.metadata = context.metadata();
        this.exchange = exchange;
        this.destination = destination;
        this.cleaner = cleaner;
        this.receiver = receiver;
        this.fenceCanceller = context.fenceCanceller();
    }

    void handleReport(int senderShardId, ClaimReport report) {
        minDirectoryVersion = Math.max(minDirectoryVersion, report.directoryVersion());
        metadata.raiseLastId(report.lastId());
        destination.fenceMoves(senderShardId, report.lastId());
        receiver.addImages(senderShardId, report.imageMoveIds());
        ownership.visitSupersededClaims(report.claims(), (local, remote) -> {
            if (remote.getShardId() == shardId) {
                inheritClaim(senderShardId, report, local, remote);
            } else if (local.getShardId() != Frames.NO_SHARD) {
                adoptClaim(remote);
            } else if (ownership.isAbandonedShard(remote.getShardId())) {
                // Only the directory still records that the abandoned shard passed the range on to this one.
                ownership.getPublishedRanges().stream()
                        .filter(range -> range.overlapsAny(List.of(remote.range())))
                        .forEach(range -> inheritClaim(senderShardId, report, local, remote.intersectWith(range)));
            }
        });
    }

    void continueRecovery(long nowNs) {
        Directory directory = ownership.getDirectory();
        List<Integer> shardIds = IntStream.range(0, directory.getShardCount())
                .filter(ownership::isKnownShard)
                .boxed()
                .toList();
        List<ShardRange> publishedRanges = ownership.getPublishedRanges();
        if (!shardIds.equals(roundShardIds)
                || !ownership.getClaims().equals(roundClaims)
                || !publishedRanges.equals(roundPublishedRanges)) {
            roundPublishedRanges = publishedRanges;
            roundShardIds = shardIds;
            roundClaims = ownership.getClaims();
            exchange.startRound();
            exchange.requestReports(shardIds);
        } else if (exchange.getAwaitedShardIds().isEmpty() && directory.getVersion() >= minDirectoryVersion) {
            finishRound(nowNs);
        }
    }

    private void inheritClaim(int senderShardId, ClaimReport report, Claim local, Claim claim) {
        metadata.inheritRange(claim.range(), report.bounds(), report.lastId(), report.idOriginMs());
        metadata.raiseCatalogVersion(report.catalogVersion());
        metadata.getLineage().mergeLineage(report.lineage());
        ownership.addPartner(senderShardId);
        if (local.getShardId() == shardId && claim.generation() == Claim.MIGRATED_GENERATION) {
            // This shard made the claim itself at the upgrade, so it implies no lost arrival.
            ownership.storeClaim(claim);
        } else {
            // This shard's IDs had continued from the generation.
            metadata.skipLostIds(claim.generation());
            adoptClaim(claim);
        }
    }

    private void adoptClaim(Claim claim) {
        ownership.storeClaim(claim);
        receiver.adoptClaim(claim);
    }

    private void finishRound(long nowNs) {
        // The owner has lost a move that was stored without a generation, or every node has lost the owner.
        List<Claim> orphanedClaims = roundClaims.stream()
                .filter(claim -> claim.getShardId() != Frames.NO_SHARD)
                .filter(claim ->
                        claim.generation() == Claim.NO_GENERATION || !ownership.isKnownShard(claim.getShardId()))
                .toList();
        if (!orphanedClaims.isEmpty()) {
            for (Claim claim : orphanedClaims) {
                receiver.adoptClaim(new Claim(claim.range().withShardId(shardId), claim.generation()));
            }
            claimRanges(orphanedClaims.stream().map(Claim::range).toList());
            return;
        }
        destination.endInterruptedMove();
        // The cleaner waits for fences.
        fenceCanceller.accept(borrowerShardId -> !ownership.isKnownShard(borrowerShardId));
        List<ShardRange> ownedRanges = ownership.getOwnedRanges();
        if (receiver.loadRanges(nowNs) && !cleaner.overlapsAny(ownedRanges)) {
            claimRanges(ownedRanges);
            ownership.getUnownedRanges().forEach(cleaner::addRange);
            table.writeRecord(Conflicts.class, null);
            receiver.finishRecovery();
            ownership.finishRecovery();
            LOGGER.info("shardId={} has recovered with ranges={}", shardId, ownedRanges);
        }
    }

    private void claimRanges(List<ShardRange> ranges) {
        long generation = ownership.allocateGeneration(metadata);
        ranges.forEach(range -> ownership.storeClaim(new Claim(range.withShardId(shardId), generation)));
    }
}
