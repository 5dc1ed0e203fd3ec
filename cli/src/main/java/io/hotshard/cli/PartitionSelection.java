package io.hotshard.cli;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.RecordSchema.Component;
import io.hotshard.protocol.json.PartitionName;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The partitions of one table that a command line names. */
final class PartitionSelection<R extends Record> {
    private final Table<R> table;
    private final Map<Long, List<PartitionName>> partitionsById;

    /** If names is empty, all partitions are selected. */
    PartitionSelection(Table<R> table, List<String> names) {
        List<PartitionName> partitions =
                names.stream().map(PartitionName::parse).toList();
        partitions.forEach(partition -> requireMatchingTable(partition, List.of(table)));
        this.table = table;
        this.partitionsById = partitions.stream().collect(Collectors.groupingBy(PartitionName::partitionId));
    }

    /** Refuses a name that no row of tables can have, since a command would take it for an empty partition. */
    static void requireMatchingTable(PartitionName partition, List<Table<?>> tables) {
        List<Component> idComponents = tables.stream()
                .filter(table -> table.getPartitionKind().equals(partition.kind()))
                .map(table -> table.getKeyLayout().getComponents().getFirst())
                .toList();
        if (idComponents.isEmpty()) {
            throw new IllegalArgumentException("partition kind '" + partition.kind() + "' is not one of "
                    + tables.stream().map(Table::getPartitionKind).distinct().toList());
        }
        if (idComponents.stream().noneMatch(component -> isValidId(component, partition.text()))) {
            String expected = switch (idComponents.getFirst().type().kind()) {
                case STRING -> "a JSON string";
                case UUID -> "a JSON string with a lower-case UUID";
                case BYTE_ARRAY -> "a JSON string with padded Base64";
                default -> "an integer";
            };
            throw new IllegalArgumentException(
                    "the ID of partition kind '" + partition.kind() + "' must be " + expected);
        }
    }

    private static boolean isValidId(Component idComponent, @Nullable String text) {
        return switch (idComponent.type().kind()) {
            case STRING -> text != null;
            case UUID -> isCanonical(text, id -> UUID.fromString(id).toString());
            case BYTE_ARRAY ->
                isCanonical(
                        text,
                        id -> Base64.getEncoder()
                                .encodeToString(Base64.getDecoder().decode(id)));
            default -> text == null;
        };
    }

    private static boolean isCanonical(@Nullable String text, UnaryOperator<String> normalizer) {
        try {
            return text != null && text.equals(normalizer.apply(text));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    LongStream streamPartitionIds() {
        return partitionsById.keySet().stream().mapToLong(Long::longValue);
    }

    /** Also compares the original ID, which another with the same digest does not have. */
    boolean containsRow(R row) {
        if (partitionsById.isEmpty()) {
            return true;
        }
        List<PartitionName> candidates = partitionsById.get(table.getRowCodec().getPartitionId(row));
        if (candidates == null || !table.getKeyLayout().hasOriginals()) {
            return candidates != null;
        }
        ByteWriter writer = new ByteWriter();
        table.getRowCodec().encodeValue(row, writer);
        ByteReader value = new ByteReader(writer.getArray(), 0, writer.getLength());
        return candidates.stream()
                .anyMatch(partition -> !table.getKeyLayout().isInOtherPartition(value, partition.text()));
    }
}
