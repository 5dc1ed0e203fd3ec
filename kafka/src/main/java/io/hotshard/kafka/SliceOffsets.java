package io.hotshard.kafka;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one slice. Kafka keeps those of other slice counts, and a cursor is outdated if an overlapping slice of
 * another count has run since it was stored. To show that, an offset lists its predecessors: the overlapping offsets that
 * its task has read. A legacy offset, which release 0.4.0's plugin writes, has only a cursor. See
 * journal/design/kafka-slice-offsets.md.
 */
final class SliceOffsets {
    private static final String CURSOR_KEY = "cursor";
    private static final String PREDECESSORS_KEY = "predecessors";

    /** Of a greater count, only the first overlapping slice is read. All counts together have 8 million slices. */
    private static final int MAX_FULLY_READ_SLICE_COUNT = 128;

    /** @param predecessors the concatenated IDs, or null for a legacy offset */
    private record StoredOffset(
            Map<String, String> partition,
            String cursor,
            @Nullable String predecessors) {
        static StoredOffset parseOffset(Map<String, String> partition, Map<String, Object> offset) {
            return new StoredOffset(
                    partition,
                    String.valueOf(offset.get(CURSOR_KEY)),
                    offset.get(PREDECESSORS_KEY) instanceof String text ? text : null);
        }

        /** The ID covers predecessors, so it differs after each change of the count, even if the cursor is the same. */
        String formatId() {
            CRC32C checksum = new CRC32C();
            checksum.update((cursor + " " + predecessors).getBytes(StandardCharsets.UTF_8));
            return "[" + partition.get("slice") + ":" + Long.toHexString(checksum.getValue()) + "]";
        }

        boolean isOutdatedBy(StoredOffset other) {
            if (predecessors != null) {
                return !predecessors.contains(other.formatId());
            }
            // The old plugin can have stored an identical offset after other has listed it, so positions must differ
            // too.
            return (other.predecessors == null || other.predecessors.contains(formatId()))
                    && CursorOrder.isAhead(other.cursor, cursor);
        }
    }

    private final OffsetStorageReader reader;
    private final Map<String, String> partition;

    /** Those of the overlapping slices of other counts. */
    private List<StoredOffset> otherOffsets = List.of();

    private String predecessors = "";

    SliceOffsets(OffsetStorageReader reader, ConnectorSettings settings) {
        this(reader, settings, ConnectorSettings.MAX_SLICE_COUNT);
    }

    SliceOffsets(OffsetStorageReader reader, ConnectorSettings settings, int maxSliceCount) {
        this.reader = reader;
        partition = createPartition(settings.sliceIndex(), settings.sliceCount());
        loadOtherOffsets(listOverlappingPartitions(settings.sliceIndex(), settings.sliceCount(), maxSliceCount));
    }

    Map<String, String> getPartition() {
        return partition;
    }

    Map<String, Object> createOffset(String cursor) {
        return Map.of(CURSOR_KEY, cursor, PREDECESSORS_KEY, predecessors);
    }

    /** Returns an empty string if the slice has no stored cursor, or an outdated one. */
    String readCursor() {
        Map<String, Object> offset = reader.offset(partition);
        if (offset == null) {
            return "";
        }
        StoredOffset own = StoredOffset.parseOffset(partition, offset);
        return otherOffsets.stream().anyMatch(own::isOutdatedBy) ? "" : own.cursor;
    }

    /** Makes later offsets list what a task of the previous count has stored since this one started. */
    void refreshOtherOffsets() {
        if (!otherOffsets.isEmpty()) {
            loadOtherOffsets(otherOffsets.stream().map(StoredOffset::partition).toList());
        }
    }

    private void loadOtherOffsets(List<Map<String, String>> partitions) {
        Map<Map<String, String>, Map<String, Object>> offsetsByPartition = reader.offsets(partitions);
        List<StoredOffset> offsets = new ArrayList<>();
        for (Map<String, String> otherPartition : partitions) {
            Map<String, Object> offset = offsetsByPartition.get(otherPartition);
            if (offset != null) {
                offsets.add(StoredOffset.parseOffset(otherPartition, offset));
            }
        }
        otherOffsets = offsets;
        predecessors = offsets.stream().map(StoredOffset::formatId).collect(Collectors.joining());
    }

    /** Slice I/N has the hashes from the fraction I/N to (I+1)/N of their range. */
    private static List<Map<String, String>> listOverlappingPartitions(int index, int count, int maxSliceCount) {
        List<Map<String, String>> partitions = new ArrayList<>();
        for (int otherCount = 1; otherCount <= maxSliceCount; otherCount++) {
            int firstIndex = index * otherCount / count;
            int lastIndex =
                    otherCount > MAX_FULLY_READ_SLICE_COUNT ? firstIndex : ((index + 1) * otherCount - 1) / count;
            for (int otherIndex = firstIndex; otherCount != count && otherIndex <= lastIndex; otherIndex++) {
                partitions.add(createPartition(otherIndex, otherCount));
            }
        }
        return partitions;
    }

    private static Map<String, String> createPartition(int sliceIndex, int sliceCount) {
        return Map.of("slice", sliceIndex + "/" + sliceCount);
    }
}
