package io.hotshard.cluster.backup;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns ranges of known sizes to general shards by a local search. Each step moves or swaps the range that relieves the
 * fullest limit most. That lowers the sorted list of fractions, so the search ends.
 */
final class RangePacking {
    private static final double TARGET_FRACTION = 0.9;

    /** A step that frees less of a limit is not worth a move. */
    private static final double MIN_GAIN_FRACTION = 0.002;

    /** The row memory of a node, or a shard's share of it. */
    private static final class Limit {
        final boolean isShare;
        final long maxBytes;
        long usedBytes;

        Limit(boolean isShare, long maxBytes) {
            this.isShare = isShare;
            this.maxBytes = maxBytes;
        }

        double computeFraction(long addedBytes) {
            return (double) (usedBytes + addedBytes) / maxBytes;
        }
    }

    private static final class Piece {
        final ShardRange plannedRange;
        final long sizeBytes;
        int shardId;

        Piece(ShardRange plannedRange, long sizeBytes) {
            this.plannedRange = plannedRange;
            this.sizeBytes = sizeBytes;
            this.shardId = plannedRange.shardId();
        }
    }

    /** Moves piece to shardId, and counterpart back. fraction is then the highest of the limits that it affects. */
    private record Step(Piece piece, int shardId, @Nullable Piece counterpart, double fraction) {}

    private final List<Integer> generalShardIds;
    private final List<Limit> limits = new ArrayList<>();
    private final Map<Integer, List<Limit>> limitsByShardId = new HashMap<>();
    private final List<Piece> pieces = new ArrayList<>();

    /** A node that limitBytesByNodeId lacks counts as the smallest. A shard that limitBytesByShardId lacks has no share. */
    RangePacking(
            ClusterState state,
            List<ShardRecord> generalShards,
            Map<Integer, Long> limitBytesByNodeId,
            Map<Integer, Long> limitBytesByShardId) {
        generalShardIds = generalShards.stream().map(ShardRecord::shardId).toList();
        long minNodeBytes = Collections.min(limitBytesByNodeId.values());
        Map<Integer, Limit> limitsByNodeId = new HashMap<>();
        for (ShardRecord shard : state.getDataShards()) {
            List<Limit> shardLimits = new ArrayList<>();
            for (int nodeId : shard.getDataNodeIds()) {
                shardLimits.add(limitsByNodeId.computeIfAbsent(
                        nodeId, _ -> addLimit(false, limitBytesByNodeId.getOrDefault(nodeId, minNodeBytes))));
            }
            shardLimits.add(addLimit(true, limitBytesByShardId.getOrDefault(shard.shardId(), Long.MAX_VALUE)));
            limitsByShardId.put(shard.shardId(), shardLimits);
        }
    }

    void addPiece(ShardRange plannedRange, long sizeBytes) {
        addBytes(plannedRange.shardId(), sizeBytes);
        if (sizeBytes > 0 && generalShardIds.contains(plannedRange.shardId())) {
            pieces.add(new Piece(plannedRange, sizeBytes));
        }
    }

    /** Continues until no limit above TARGET_FRACTION can be relieved. */
    void relieveLimits(boolean includesShares) {
        for (Step step = findStep(includesShares); step != null; step = findStep(includesShares)) {
            if (step.counterpart() != null) {
                movePiece(step.counterpart(), step.piece().shardId);
            }
            movePiece(step.piece(), step.shardId());
        }
    }

    boolean exceedsNodeLimit() {
        return limits.stream().anyMatch(limit -> !limit.isShare && limit.usedBytes > limit.maxBytes);
    }

    List<ShardRange> listMovedRanges() {
        return pieces.stream()
                .filter(piece -> piece.shardId != piece.plannedRange.shardId())
                .map(piece -> piece.plannedRange.withShardId(piece.shardId))
                .toList();
    }

    private @Nullable Step findStep(boolean includesShares) {
        return limits.stream()
                .filter(limit -> (includesShares || !limit.isShare) && limit.computeFraction(0) > TARGET_FRACTION)
                .sorted(Comparator.comparingDouble(limit -> -limit.computeFraction(0)))
                .flatMap(limit -> findStepFor(limit, includesShares).stream())
                .findFirst()
                .orElse(null);
    }

    private Optional<Step> findStepFor(Limit relieved, boolean includesShares) {
        List<Piece> ownPieces = pieces.stream()
                .filter(piece -> getLimits(piece.shardId).contains(relieved))
                .toList();
        Stream<Step> moves = ownPieces.stream()
                .flatMap(piece -> generalShardIds.stream()
                        .map(shardId -> createStep(relieved, piece, shardId, null, includesShares)));
        Stream<Step> swaps = ownPieces.stream()
                .flatMap(piece -> pieces.stream()
                        .filter(other -> other.sizeBytes < piece.sizeBytes)
                        .map(other -> createStep(relieved, piece, other.shardId, other, includesShares)));
        return selectStep(relieved, moves).or(() -> selectStep(relieved, swaps));
    }

    private Optional<Step> selectStep(Limit relieved, Stream<Step> steps) {
        double maxFraction = relieved.computeFraction(0) - MIN_GAIN_FRACTION;
        return steps.filter(step -> step.fraction() <= maxFraction
                        && !getLimits(step.shardId()).contains(relieved))
                .min(Comparator.comparingDouble(Step::fraction));
    }

    private Step createStep(
            Limit relieved, Piece piece, int shardId, @Nullable Piece counterpart, boolean includesShares) {
        long movedBytes = piece.sizeBytes - (counterpart == null ? 0 : counterpart.sizeBytes);
        double fraction = relieved.computeFraction(-movedBytes);
        for (Limit limit : getLimits(shardId)) {
            if ((includesShares || !limit.isShare) && !getLimits(piece.shardId).contains(limit)) {
                fraction = Math.max(fraction, limit.computeFraction(movedBytes));
            }
        }
        return new Step(piece, shardId, counterpart, fraction);
    }

    private void movePiece(Piece piece, int shardId) {
        addBytes(piece.shardId, -piece.sizeBytes);
        addBytes(shardId, piece.sizeBytes);
        piece.shardId = shardId;
    }

    private void addBytes(int shardId, long addedBytes) {
        getLimits(shardId).forEach(limit -> limit.usedBytes += addedBytes);
    }

    private Limit addLimit(boolean isShare, long maxBytes) {
        Limit limit = new Limit(isShare, maxBytes);
        limits.add(limit);
        return limit;
    }

    private List<Limit> getLimits(int shardId) {
        return Objects.requireNonNull(limitsByShardId.get(shardId));
    }
}
