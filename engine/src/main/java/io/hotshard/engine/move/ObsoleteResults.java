package io.hotshard.engine.move;

import io.hotshard.engine.move.MoveTable.Claims;
import io.hotshard.engine.move.MoveTable.Epochs;
import io.hotshard.engine.move.MoveTable.Image;
import io.hotshard.engine.move.MoveTable.Images;
import io.hotshard.engine.move.MoveTable.Incoming;
import io.hotshard.engine.move.MoveTable.Ranges;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultSelector;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Derives from the records of {@link MoveTable}, on any replica, which unexpired results nothing can read any more. */
public final class ObsoleteResults {
    private record AbandonedImage(long moveId, long timestampMs) implements ResultSelector {
        @Override
        public boolean overlapsTimes(long minTimestampMs, long maxTimestampMs) {
            return minTimestampMs <= timestampMs && timestampMs <= maxTimestampMs;
        }

        @Override
        public boolean selectsResult(long partitionHash, long requestIdHigh, byte[] result, int offset, int length) {
            return requestIdHigh == ImagePart.createRequestIdHigh(timestampMs)
                    && ImagePart.decodeMoveId(result, offset, length) == moveId;
        }
    }

    /** range.shardId is the result epoch, so each further move of the range has another selector. */
    private record AbortedArrival(ShardRange range) implements ResultSelector {
        @Override
        public boolean overlapsTimes(long minTimestampMs, long maxTimestampMs) {
            return minTimestampMs <= maxTimestampMs;
        }

        @Override
        public boolean selectsResult(long partitionHash, long requestIdHigh, byte[] result, int offset, int length) {
            return range.containsHash(partitionHash);
        }
    }

    private ObsoleteResults() {}

    /** rows must be consistent, and term is that of their last entry. */
    public static List<ResultSelector> listSelectors(RowStore rows, long term) {
        return Stream.concat(streamAbandonedImages(rows), streamAbortedArrivals(rows, term))
                .toList();
    }

    private static Stream<ResultSelector> streamAbandonedImages(RowStore rows) {
        return Stream.ofNullable(MoveTable.readRecord(rows, Images.class, 0))
                .flatMap(stored -> stored.images().stream())
                .filter(image -> image.phase() == Image.Phase.ABANDONED)
                .map(image -> new AbandonedImage(image.moveId(), image.timestampMs()));
    }

    /**
     * Returns the ranges that began to arrive, and that this shard has never owned. A former owner's results can belong to an
     * image, so they just expire. Until a shard stores its claims, it owns only ranges without an epoch.
     */
    private static Stream<ResultSelector> streamAbortedArrivals(RowStore rows, long term) {
        Epochs epochs = MoveTable.readRecord(rows, Epochs.class, 0);
        Claims claims = MoveTable.readRecord(rows, Claims.class, 0);
        if (epochs == null
                || (claims == null && MoveTable.readRecord(rows, Ranges.class, 0) != null)
                || ServingState.readFrom(rows, term) != ServingState.SERVING) {
            return Stream.empty();
        }
        List<ShardRange> neededRanges = new ArrayList<>();
        if (claims != null) {
            claims.claims().stream()
                    .filter(claim -> claim.getShardId() != Frames.NO_SHARD)
                    .forEach(claim -> neededRanges.add(claim.range()));
        }
        Incoming incoming = MoveTable.readRecord(rows, Incoming.class, 0);
        if (incoming != null) {
            neededRanges.add(incoming.range());
        }
        return epochs.ranges().stream()
                .filter(range -> range.shardId() != Frames.NO_SHARD && !range.overlapsAny(neededRanges))
                .map(AbortedArrival::new);
    }
}
