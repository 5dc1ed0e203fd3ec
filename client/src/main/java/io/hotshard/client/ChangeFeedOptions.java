package io.hotshard.client;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.client.core.Subscription;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Where a change feed starts, and what it reads. Immutable.
 *
 * @param slice {@code I/N}, or null for the slice of the cursor or else for all partitions
 */
public record ChangeFeedOptions(
        boolean snapshot, @Nullable String cursor, @Nullable String slice, boolean reset, boolean exitWhenIdle) {
    /** Reads all partitions from the present on. */
    public static final ChangeFeedOptions DEFAULT = new ChangeFeedOptions(false, null, null, false, false);

    public ChangeFeedOptions {
        if (slice != null) {
            parseSlice(slice);
        }
    }

    /** Also delivers the rows that exist. A cursor overrides this. */
    public ChangeFeedOptions withSnapshot() {
        return withSnapshot(true);
    }

    public ChangeFeedOptions withSnapshot(boolean value) {
        return new ChangeFeedOptions(value, cursor, slice, reset, exitWhenIdle);
    }

    /** Continues after the page with this cursor, unless it is null. */
    public ChangeFeedOptions withCursor(@Nullable String value) {
        return new ChangeFeedOptions(snapshot, value, slice, reset, exitWhenIdle);
    }

    /** Reads one of sliceCount equal parts of the partitions. They are numbered from 0. */
    public ChangeFeedOptions withSlice(int sliceIndex, int sliceCount) {
        return new ChangeFeedOptions(snapshot, cursor, sliceIndex + "/" + sliceCount, reset, exitWhenIdle);
    }

    /** Replaces the errors CURSOR_EXPIRED and HISTORY_LOST with a RESET and a snapshot of the affected range. */
    public ChangeFeedOptions withReset() {
        return withReset(true);
    }

    public ChangeFeedOptions withReset(boolean value) {
        return new ChangeFeedOptions(snapshot, cursor, slice, value, exitWhenIdle);
    }

    /** Ends the feed once it has delivered its snapshot and all changes from before its opening. */
    public ChangeFeedOptions withExitWhenIdle() {
        return new ChangeFeedOptions(snapshot, cursor, slice, reset, true);
    }

    Subscription createSubscription(int[] selectedTableIds, int bufferBytes) {
        if (selectedTableIds.length == 0) {
            throw new InvalidArgumentException("tables is empty; name at least one table");
        }
        BitSet tableIds = new BitSet();
        Arrays.stream(selectedTableIds).forEach(tableIds::set);
        return new Subscription(
                tableIds, slice == null ? null : parseSlice(slice), cursor, snapshot, reset, exitWhenIdle, bufferBytes);
    }

    private static ShardRange parseSlice(String text) {
        Slice parsed = Slice.parseSlice(text);
        return RangeMap.divideEqually(parsed.count())
                .getRanges()
                .get(parsed.index())
                .withShardId(Frames.NO_SHARD);
    }
}
