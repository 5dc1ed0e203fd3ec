package io.hotshard.engine.move;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.move.MoveTable.Garbage;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Deletes the rows of ranges that have moved away, or whose move to this shard was aborted. Results just expire. */
final class RangeCleaner {
    private final MoveTable table;
    private final EffectWriter effects;
    private final ResultStore results;
    private final RangeImages images;
    private final BatchFormat imageRows = new BatchFormat();
    private final Predicate<ShardRange> hasLentRows;
    private final List<ShardRange> ranges = new ArrayList<>();
    private @Nullable RangeScan scan;

    RangeCleaner(MoveContext context, RangeImages images) {
        this.results = context.results();
        this.images = images;
        this.table = context.table();
        this.effects = context.effects();
        this.hasLentRows = context.hasLentRows();
        Garbage garbage = table.readRecord(Garbage.class);
        if (garbage != null) {
            ranges.addAll(garbage.ranges());
        }
    }

    boolean isIdle() {
        return ranges.isEmpty();
    }

    boolean overlapsAny(List<ShardRange> others) {
        return ranges.stream().anyMatch(range -> range.overlapsAny(others));
    }

    void addRange(ShardRange range) {
        ranges.add(range);
        table.writeRecord(Garbage.class, new Garbage(ranges));
    }

    /** Also keeps an image of the rows. */
    void addMovedRange(ShardRange range, long moveId) {
        images.startImage(range, moveId);
        addRange(range);
    }

    void deleteNextRows() {
        ShardRange range = ranges.getFirst();
        boolean keepsImage = images.isWriting(range);
        if (keepsImage && results.isHalfBacklogged()) {
            return;
        }
        if (scan == null) {
            if (hasLentRows.test(range)) {
                // A recovery can release a range with lent rows, whose return would store them again.
                return;
            }
            scan = new RangeScan(effects.getRows(), range);
        }
        List<RowKey> keys = new ArrayList<>();
        scan.visitNextRows((partitionHash, tableId, firstKey, secondKey, value, length) -> {
            if (keepsImage) {
                imageRows.putRow(partitionHash, tableId, firstKey, secondKey, value, 0, length);
            }
            return keys.add(new RowKey(partitionHash, tableId, firstKey, secondKey));
        });
        if (!imageRows.isEmpty()) {
            images.addRows(range, imageRows.takeBatch());
        }
        keys.forEach(key -> effects.setRow(key, null));
        if (scan.isComplete()) {
            scan = null;
            images.finishImage(range);
            ranges.removeFirst();
            table.writeRecord(Garbage.class, isIdle() ? null : new Garbage(ranges));
        }
    }
}
