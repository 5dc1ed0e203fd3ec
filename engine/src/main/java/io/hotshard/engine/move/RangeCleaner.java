package io.hotshard.engine.move;

import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.move.MoveTable.Garbage;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Deletes the rows of ranges that have moved away, or whose move to this shard was aborted. Results just expire. */
final class RangeCleaner {
    private final MoveTable table;
    private final EffectWriter effects;
    private final Predicate<ShardRange> hasLentRows;
    private final List<ShardRange> ranges = new ArrayList<>();
    private @Nullable RangeScan scan;

    RangeCleaner(MoveContext context) {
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

    void deleteNextRows() {
        if (scan == null) {
            if (hasLentRows.test(ranges.getFirst())) {
                // A recovery can release a range with lent rows, whose return would store them again.
                return;
            }
            scan = new RangeScan(effects.getRows(), ranges.getFirst());
        }
        List<RowKey> keys = new ArrayList<>();
        scan.visitNextRows((partitionHash, tableId, firstKey, secondKey, _, _) ->
                keys.add(new RowKey(partitionHash, tableId, firstKey, secondKey)));
        keys.forEach(key -> effects.setRow(key, null));
        if (scan.isComplete()) {
            scan = null;
            ranges.removeFirst();
            table.writeRecord(Garbage.class, isIdle() ? null : new Garbage(ranges));
        }
    }
}
