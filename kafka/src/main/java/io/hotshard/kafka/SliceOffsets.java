package io.hotshard.kafka;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one run of a slice's task. Kafka keeps those of other slice counts, and a cursor is outdated if a run of
 * an overlapping slice of another count has begun after its own. To show that, an offset lists its predecessors: the runs
 * whose offsets its task read at its start. Without transactions, a paused worker can store an offset at any time, but that
 * cannot list a later run. A legacy offset, which release 0.4.0's plugin writes, has only a cursor. See
 * journal/design/kafka-slice-offsets.md.
 */
final class SliceOffsets {
    private static final String CURSOR_KEY = "cursor";
    private static final String RUNS_KEY = "runs";
    private static final String PREDECESSORS_KEY = "predecessors";
    private static final SecureRandom RANDOM = new SecureRandom();

    /** An offset also names its slice's previous runs, because a late offset of one of those can replace it. */
    private static final int MAX_RUN_ID_COUNT = 4;

    /**
     * Of a greater count, the other overlapping slices are read only if the first has an offset. All counts together have
     * 8 million slices.
     */
    private static final int MAX_FULLY_READ_SLICE_COUNT = 128;

    /** @param ids those of the offset's run and of the slice's previous runs, or a checksum for a legacy offset */
    private record StoredOffset(String cursor, boolean isLegacy, List<String> ids, List<String> predecessorIds) {
        static StoredOffset parseOffset(Map<String, String> partition, Map<String, Object> offset) {
            String cursor = String.valueOf(offset.get(CURSOR_KEY));
            if (offset.get(RUNS_KEY) instanceof String runs
                    && offset.get(PREDECESSORS_KEY) instanceof String predecessors) {
                return new StoredOffset(
                        cursor, false, List.of(runs.split(" ", -1)), List.of(predecessors.split(" ", -1)));
            }
            CRC32C checksum = new CRC32C();
            checksum.update(cursor.getBytes(StandardCharsets.UTF_8));
            String id = partition.get("slice") + ":" + Long.toHexString(checksum.getValue());
            return new StoredOffset(cursor, true, List.of(id), List.of());
        }

        boolean hasPredecessor(StoredOffset other) {
            return predecessorIds.contains(other.ids.get(0));
        }

        boolean isOutdatedBy(StoredOffset other) {
            if (!isLegacy && !other.isLegacy) {
                return other.hasPredecessor(this);
            }
            // A legacy offset does not identify its run, so positions must confirm the order.
            boolean canBeEarlier = other.isLegacy ? !hasPredecessor(other) : other.hasPredecessor(this);
            return canBeEarlier && CursorOrder.isAhead(other.cursor, cursor);
        }
    }

    private final OffsetStorageReader reader;
    private final Map<String, String> partition;

    /** Those of the overlapping slices of other counts. Reading them again would list runs that began after this one. */
    private final List<StoredOffset> otherOffsets;

    private final String runs;
    private final String predecessors;

    SliceOffsets(OffsetStorageReader reader, ConnectorSettings settings) {
        this(reader, settings, ConnectorSettings.MAX_SLICE_COUNT);
    }

    SliceOffsets(OffsetStorageReader reader, ConnectorSettings settings, int maxSliceCount) {
        this.reader = reader;
        partition = createPartition(settings.sliceIndex(), settings.sliceCount());
        List<Map<String, String>> partitions = new ArrayList<>();
        for (int otherCount = 1; otherCount <= maxSliceCount; otherCount++) {
            if (otherCount != settings.sliceCount()) {
                partitions.addAll(
                        listOverlappingPartitions(settings, otherCount, otherCount > MAX_FULLY_READ_SLICE_COUNT));
            }
        }
        Map<Map<String, String>, StoredOffset> offsetsByPartition = readOffsets(partitions);
        for (int otherCount = MAX_FULLY_READ_SLICE_COUNT + 1; otherCount <= maxSliceCount; otherCount++) {
            if (offsetsByPartition.containsKey(
                    listOverlappingPartitions(settings, otherCount, true).get(0))) {
                offsetsByPartition.putAll(readOffsets(listOverlappingPartitions(settings, otherCount, false)));
            }
        }
        otherOffsets = List.copyOf(offsetsByPartition.values());
        predecessors =
                otherOffsets.stream().flatMap(offset -> offset.ids.stream()).collect(Collectors.joining(" "));
        String runId = Long.toUnsignedString(RANDOM.nextLong(), Character.MAX_RADIX);
        StoredOffset own = readOwnOffset();
        runs = Stream.concat(Stream.of(runId), own == null || own.isLegacy ? Stream.empty() : own.ids.stream())
                .limit(MAX_RUN_ID_COUNT)
                .collect(Collectors.joining(" "));
    }

    Map<String, String> getPartition() {
        return partition;
    }

    Map<String, Object> createOffset(String cursor) {
        return Map.of(CURSOR_KEY, cursor, RUNS_KEY, runs, PREDECESSORS_KEY, predecessors);
    }

    /** Returns an empty string if the slice has no stored cursor, or an outdated one. */
    String readCursor() {
        StoredOffset own = readOwnOffset();
        return own == null || otherOffsets.stream().anyMatch(own::isOutdatedBy) ? "" : own.cursor;
    }

    private @Nullable StoredOffset readOwnOffset() {
        Map<String, Object> offset = reader.offset(partition);
        return offset == null ? null : StoredOffset.parseOffset(partition, offset);
    }

    private Map<Map<String, String>, StoredOffset> readOffsets(List<Map<String, String>> partitions) {
        Map<Map<String, String>, StoredOffset> offsetsByPartition = new HashMap<>();
        reader.offsets(partitions).forEach((otherPartition, offset) -> {
            if (offset != null) {
                offsetsByPartition.put(otherPartition, StoredOffset.parseOffset(otherPartition, offset));
            }
        });
        return offsetsByPartition;
    }

    /** Slice I/N has the hashes from the fraction I/N to (I+1)/N of their range. */
    private static List<Map<String, String>> listOverlappingPartitions(
            ConnectorSettings settings, int otherCount, boolean isFirstOnly) {
        int firstIndex = settings.sliceIndex() * otherCount / settings.sliceCount();
        int lastIndex =
                isFirstOnly ? firstIndex : ((settings.sliceIndex() + 1) * otherCount - 1) / settings.sliceCount();
        return IntStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(index -> createPartition(index, otherCount))
                .toList();
    }

    private static Map<String, String> createPartition(int sliceIndex, int sliceCount) {
        return Map.of("slice", sliceIndex + "/" + sliceCount);
    }
}
