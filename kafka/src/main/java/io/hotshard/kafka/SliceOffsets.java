package io.hotshard.kafka;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one slice. Kafka keeps those of earlier slice counts, so each offset has a generation, which increases
 * whenever the count changes. The first slices of all counts determine it. An offset without one belongs to generation 1.
 */
final class SliceOffsets {
    private static final String CURSOR_KEY = "cursor";
    private static final String GENERATION_KEY = "generation";

    private final OffsetStorageReader reader;
    private final Map<String, String> partition;
    private final Map<String, String> firstPartition;
    private final long generation;

    SliceOffsets(OffsetStorageReader reader, ConnectorSettings settings) {
        this.reader = reader;
        partition = createPartition(settings.sliceIndex(), settings.sliceCount());
        firstPartition = createPartition(0, settings.sliceCount());
        List<Map<String, String>> firstPartitions = IntStream.rangeClosed(1, ConnectorSettings.MAX_SLICE_COUNT)
                .mapToObj(sliceCount -> createPartition(0, sliceCount))
                .toList();
        Map<Map<String, String>, Map<String, Object>> offsets = reader.offsets(firstPartitions);
        long maxGeneration = offsets.values().stream()
                .mapToLong(SliceOffsets::parseGeneration)
                .max()
                .orElse(0);
        boolean isLatestCount = maxGeneration > 0 && parseGeneration(offsets.get(firstPartition)) == maxGeneration;
        generation = isLatestCount ? maxGeneration : maxGeneration + 1;
    }

    Map<String, String> getPartition() {
        return partition;
    }

    Map<String, Object> createOffset(String cursor) {
        return Map.of(CURSOR_KEY, cursor, GENERATION_KEY, generation);
    }

    /** Returns an empty string if this generation has stored no cursor for the slice. */
    String readCursor() {
        Map<String, Object> offset = reader.offset(partition);
        return offset != null && Math.max(1, parseGeneration(offset)) == generation
                ? String.valueOf(offset.get(CURSOR_KEY))
                : "";
    }

    /** Another slice must wait until the first has stored the generation, or a task of another count would miss its records. */
    boolean canWriteRecords() {
        return partition.equals(firstPartition) || parseGeneration(reader.offset(firstPartition)) == generation;
    }

    private static Map<String, String> createPartition(int sliceIndex, int sliceCount) {
        return Map.of("slice", sliceIndex + "/" + sliceCount);
    }

    private static long parseGeneration(@Nullable Map<String, Object> offset) {
        return offset != null && offset.get(GENERATION_KEY) instanceof Number number ? number.longValue() : 0;
    }
}
