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
 * After a round without one, every other shard has seen the final claims and holds none that contradicts them. The
 * result gets a new generation, so that no copy of the lost history can supersede it.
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
    private final Consumer<IntPredicate> fenceCanceller;

    /** The shards and the claims of the current round. */
    private List<Integer> roundShardIds = List.of();

    private List<Claim> roundClaims = List.of();

    /** An older directory than that of another shard can lack a shard that must be asked. */
    private long minDirectoryVersion;

    RangeRecovery(MoveContext context, ClaimExchange exchange, MoveDestination destination, RangeCleaner cleaner) {
        this.shardId = context.links().getLocalShardId();
        this.table = context.table();
        this.ownership = context.ownership();
        this.metadata = context.metadata();
        this.exchange = exchange;
        this.destination = destination;
        this.cleaner = cleaner;
        this.fenceCanceller = context.fenceCanceller();
    }

    void handleReport(int senderShardId, ClaimReport report) {
        minDirectoryVersion = Math.max(minDirectoryVersion, report.directoryVersion());
        metadata.raiseLastId(report.lastId());
        destination.fenceMoves(senderShardId, report.lastId());
        ownership.visitSupersededClaims(report.claims(), (local, remote) -> {
            if (remote.getShardId() == shardId) {
                metadata.inheritRange(remote.range(), report.bounds(), report.lastId(), report.idOriginMs());
                ownership.addPartner(senderShardId);
                ownership.storeClaim(remote);
            } else if (local.getShardId() != Frames.NO_SHARD) {
                ownership.storeClaim(remote);
            }
        });
    }

    void continueRecovery() {
        Directory directory = ownership.getDirectory();
        List<Integer> shardIds = IntStream.range(0, directory.getShardCount())
                .filter(ownership::isKnownShard)
                .boxed()
                .toList();
        if (!shardIds.equals(roundShardIds) || !ownership.getClaims().equals(roundClaims)) {
            roundShardIds = shardIds;
            roundClaims = ownership.getClaims();
            exchange.startRound();
            exchange.requestReports(shardIds);
        } else if (exchange.getAwaitedShardIds().isEmpty() && directory.getVersion() >= minDirectoryVersion) {
            finishRound();
        }
    }

    private void finishRound() {
        // The owner has lost a move that was stored without a generation, or every node has lost the owner.
        List<ShardRange> unownedRanges = roundClaims.stream()
                .filter(claim -> claim.getShardId() != Frames.NO_SHARD)
                .filter(claim ->
                        claim.generation() == Claim.NO_GENERATION || !ownership.isKnownShard(claim.getShardId()))
                .map(Claim::range)
                .toList();
        if (!unownedRanges.isEmpty()) {
            claimRanges(unownedRanges);
            return;
        }
        destination.endInterruptedMove();
        List<ShardRange> ownedRanges = ownership.getOwnedRanges();
        if (!cleaner.overlapsAny(ownedRanges)) {
            claimRanges(ownedRanges);
            ownership.getUnownedRanges().forEach(cleaner::addRange);
            table.writeRecord(Conflicts.class, null);
            fenceCanceller.accept(borrowerShardId -> !ownership.isKnownShard(borrowerShardId));
            ownership.finishRecovery();
            LOGGER.info("shardId={} has recovered with ranges={}", shardId, ownedRanges);
        }
    }

    private void claimRanges(List<ShardRange> ranges) {
        long generation = ownership.allocateGeneration(metadata);
        ranges.forEach(range -> ownership.storeClaim(new Claim(range.withShardId(shardId), generation)));
    }
}
