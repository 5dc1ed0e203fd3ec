package io.hotshard.kafka;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one slice. Kafka keeps those of earlier slice counts, so each offset has a generation, which increases
 * whenever the count changes. The first slices of all counts determine it. A legacy offset, which release 0.4.0's plugin
 * writes, has none. It is resumed unless it is outdated, which means that another count has run since it was written.
 */
final class SliceOffsets {
    private static final String CURSOR_KEY = "cursor";
    private static final String GENERATION_KEY = "generation";
    private static final String LEGACY_CHECKSUM_KEY = "legacyChecksum";
    private static final String OUTDATED_OFFSETS_KEY = "outdatedOffsets";

    private final OffsetStorageReader reader;
    private final Map<String, String> partition;
    private final Map<String, String> firstPartition;
    private final long generation;
    private final int sliceIndex;

    /** Identifies this count's legacy offsets at the generation's start. The old plugin has written any other one since. */
    private final String outdatedOffsets;

    /** Of the other counts' legacy offsets. It tells the next generation whether the old plugin has run since. */
    private final long legacyChecksum;

    SliceOffsets(OffsetStorageReader reader, ConnectorSettings settings) {
        this.reader = reader;
        sliceIndex = settings.sliceIndex();
        partition = createPartition(sliceIndex, settings.sliceCount());
        firstPartition = createPartition(0, settings.sliceCount());
        List<Map<String, String>> firstPartitions = IntStream.rangeClosed(1, ConnectorSettings.MAX_SLICE_COUNT)
                .mapToObj(sliceCount -> createPartition(0, sliceCount))
                .toList();
        Map<Map<String, String>, Map<String, Object>> offsets = reader.offsets(firstPartitions);
        long maxGeneration = offsets.values().stream()
                .mapToLong(SliceOffsets::parseGeneration)
                .max()
                .orElse(0);
        Map<String, Object> firstOffset = offsets.get(firstPartition);
        long totalChecksum = offsets.values().stream()
                .mapToLong(SliceOffsets::computeLegacyChecksum)
                .sum();
        legacyChecksum = totalChecksum - computeLegacyChecksum(firstOffset);
        // The old plugin overwrites the generation of the count that it runs, so an earlier one can be the highest.
        boolean hasNewerLegacyOffset =
                legacyChecksum != 0 && legacyChecksum != parseNumber(firstOffset, LEGACY_CHECKSUM_KEY);
        boolean isLatestCount =
                maxGeneration > 0 && parseGeneration(firstOffset) == maxGeneration && !hasNewerLegacyOffset;
        generation = isLatestCount ? maxGeneration : maxGeneration + 1;
        boolean followsRollback = isLegacy(firstOffset)
                && offsets.values().stream()
                        .noneMatch(offset -> parseGeneration(offset) == maxGeneration
                                && parseNumber(offset, LEGACY_CHECKSUM_KEY) == totalChecksum);
        if (generation == 1 || followsRollback) {
            outdatedOffsets = "";
        } else if (isLatestCount && firstOffset != null) {
            outdatedOffsets = String.valueOf(firstOffset.get(OUTDATED_OFFSETS_KEY));
        } else {
            outdatedOffsets = readLegacyOffsetIds(reader, settings.sliceCount());
        }
    }

    Map<String, String> getPartition() {
        return partition;
    }

    Map<String, Object> createOffset(String cursor) {
        return Map.of(
                CURSOR_KEY,
                cursor,
                GENERATION_KEY,
                generation,
                LEGACY_CHECKSUM_KEY,
                legacyChecksum,
                OUTDATED_OFFSETS_KEY,
                outdatedOffsets);
    }

    /** Returns an empty string if this generation has stored no cursor for the slice. */
    String readCursor() {
        Map<String, Object> offset = reader.offset(partition);
        boolean isCurrent = isLegacy(offset)
                ? !outdatedOffsets.contains(formatLegacyOffsetId(sliceIndex, offset))
                : parseGeneration(offset) == generation;
        return offset != null && isCurrent ? String.valueOf(offset.get(CURSOR_KEY)) : "";
    }

    /** Another slice's snapshot must wait until the first has stored the generation, or a task of another count would miss it. */
    boolean canWriteRecords() {
        return partition.equals(firstPartition)
                || !readCursor().isEmpty()
                || parseGeneration(reader.offset(firstPartition)) == generation;
    }

    private static String readLegacyOffsetIds(OffsetStorageReader reader, int sliceCount) {
        List<Map<String, String>> partitions = IntStream.range(0, sliceCount)
                .mapToObj(index -> createPartition(index, sliceCount))
                .toList();
        Map<Map<String, String>, Map<String, Object>> offsets = reader.offsets(partitions);
        return IntStream.range(0, sliceCount)
                .mapToObj(index -> formatLegacyOffsetId(index, offsets.get(partitions.get(index))))
                .collect(Collectors.joining());
    }

    /** Returns an empty string for any other offset. */
    private static String formatLegacyOffsetId(int sliceIndex, @Nullable Map<String, Object> offset) {
        return isLegacy(offset) ? "[" + sliceIndex + ":" + computeLegacyChecksum(offset) + "]" : "";
    }

    private static Map<String, String> createPartition(int sliceIndex, int sliceCount) {
        return Map.of("slice", sliceIndex + "/" + sliceCount);
    }

    private static long parseGeneration(@Nullable Map<String, Object> offset) {
        return parseNumber(offset, GENERATION_KEY);
    }

    private static long parseNumber(@Nullable Map<String, Object> offset, String key) {
        return offset != null && offset.get(key) instanceof Number number ? number.longValue() : 0;
    }

    private static boolean isLegacy(@Nullable Map<String, Object> offset) {
        return offset != null && parseGeneration(offset) == 0;
    }

    private static long computeLegacyChecksum(@Nullable Map<String, Object> offset) {
        return offset != null && isLegacy(offset)
                ? String.valueOf(offset.get(CURSOR_KEY)).hashCode()
                : 0;
    }
}
