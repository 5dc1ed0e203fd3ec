package io.hotshard.api.schema;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.ValueType.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a record whose nested records have {@link io.hotshard.api.Since} components. Codecs use the inline
 * form, in which a record contains all its components. This converts between that and a sequence of columns: one for each
 * top-level component, and one for each nested Since component, with all its values. Columns are ordered by revision, so
 * the encoding of an earlier version is a prefix.
 *
 * <p>An earlier version can change a list or an optional value that the trailing columns of a row extend. {@link
 * ColumnTransfer} then rewrites them, but release 0.4.0 kept their bytes. So in a row such a column starts with a count, and
 * each value follows the checksum of the outermost element that contains it. An element without a match gets the default. So
 * do equal elements whose number has changed, unless the list was only extended, or the remaining ones had equal values.
 */
public record ColumnLayout(Slot root, List<Column> columns) {
    /** Decodes as the default of any type. */
    static final byte[] ZEROS = new byte[4096];

    private static final int ALL_COLUMNS = Integer.MAX_VALUE;

    /** What a record is used as, which decides how a missing value is read. */
    public enum Usage {
        /** It is the default. */
        ROW,
        /** It is the default. */
        RESULT,
        /** It is an error. */
        EXACT_RESULT,
        /** It is an error, unless the component is optional. */
        ARGUMENTS
    }

    /** A position in the schema, with the index of the column that holds its values. */
    public record Slot(ValueSchema schema, int columnIndex, List<Slot> children) {}

    /**
     * One column.
     *
     * @param path the names of the components that lead to it
     * @param revision the greatest Since value on that path
     * @param isRepeated whether a list or an optional value contains it
     */
    public record Column(List<String> path, int revision, boolean isRepeated) {}

    /** A parsed value. A record's component is null until its column has been read. */
    @SuppressWarnings("ArrayRecordComponent") // Nodes are compared by identity.
    record Node(Slot slot, byte[] prefix, @Nullable Node[] children) {}

    /** A record that has a column's component, within the outermost list element or optional value. */
    private record Occurrence(
            Node record, int componentIndex, @Nullable Node element) {
        Slot getSlot() {
            return record.slot.children.get(componentIndex);
        }
    }

    /** Returns null if the columns of record are its inline form. */
    static @Nullable ColumnLayout createLayout(ValueSchema record) {
        List<Column> columns = listColumns(record);
        return columns.size() == record.children().size()
                ? null
                : new ColumnLayout(createSlot(record, List.of(), -1, columns), columns);
    }

    static List<Column> listColumns(ValueSchema record) {
        List<Column> columns = new ArrayList<>();
        addColumns(record, new Column(List.of(), 0, false), columns);
        columns.sort(Comparator.comparingInt(Column::revision));
        return List.copyOf(columns);
    }

    private static void addColumns(ValueSchema schema, Column position, List<Column> output) {
        boolean isRepeated = position.isRepeated || schema.optional() || schema.kind() == Kind.LIST;
        if (schema.kind() == Kind.LIST) {
            addColumns(schema.getElement(), new Column(position.path, position.revision, true), output);
            return;
        }
        for (ValueSchema component : schema.children()) {
            Column column = new Column(
                    appendName(position.path, component), Math.max(position.revision, component.since()), isRepeated);
            if (position.path.isEmpty() || component.since() > 0) {
                output.add(column);
            }
            addColumns(component, column, output);
        }
    }

    private static Slot createSlot(ValueSchema schema, List<String> path, int parentIndex, List<Column> columns) {
        int columnIndex = IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).path.equals(path))
                .findFirst()
                .orElse(parentIndex);
        return new Slot(
                schema,
                columnIndex,
                schema.children().stream()
                        .map(child -> createSlot(
                                child,
                                schema.kind() == Kind.LIST ? path : appendName(path, child),
                                columnIndex,
                                columns))
                        .toList());
    }

    private static List<String> appendName(List<String> path, ValueSchema component) {
        return Stream.concat(path.stream(), Stream.of(component.name())).toList();
    }

    /** inline holds one whole record. */
    public void writeColumns(ByteWriter inline, Usage usage, ByteWriter output) {
        Node record = readNode(root, new ByteReader(inline.getArray(), 0, inline.getLength()), ALL_COLUMNS);
        writeTree(record, 0, usage, output);
    }

    void writeTree(Node record, int firstColumnIndex, Usage usage, ByteWriter output) {
        for (int columnIndex = firstColumnIndex; columnIndex < columns.size(); columnIndex++) {
            List<Occurrence> occurrences = listOccurrences(record, columnIndex);
            boolean hasChecksums = hasChecksums(columnIndex, usage);
            if (hasChecksums) {
                output.writeVarLong(occurrences.size());
            }
            IdentityHashMap<Node, Integer> checksums = new IdentityHashMap<>();
            for (int index = 0; index < occurrences.size(); index++) {
                LayoutSteps.recordElement(index);
                Occurrence occurrence = occurrences.get(index);
                if (hasChecksums) {
                    output.writeInt(getChecksum(occurrence, checksums));
                }
                writeNode(occurrence.record.children[occurrence.componentIndex], columnIndex, output);
            }
        }
    }

    /** Returns the inline form. Later columns remain in input. Throws MalformedDataException. */
    public ByteWriter readColumns(ByteReader input, Usage usage) {
        ByteWriter inline = new ByteWriter();
        writeNode(readTree(input, usage), ALL_COLUMNS, inline);
        return inline;
    }

    Node readTree(ByteReader input, Usage usage) {
        Node record = new Node(root, new byte[0], new Node[root.children.size()]);
        Set<Node> ambiguousElements = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            List<Occurrence> occurrences = listOccurrences(record, columnIndex);
            boolean isMissing = !input.hasRemaining();
            if (!isMissing && hasChecksums(columnIndex, usage)) {
                readMatchedValues(input, columnIndex, occurrences, ambiguousElements);
                continue;
            }
            for (int index = 0; index < occurrences.size(); index++) {
                LayoutSteps.recordElement(index);
                Occurrence occurrence = occurrences.get(index);
                occurrence.record.children[occurrence.componentIndex] = isMissing
                        ? createDefault(occurrence.getSlot(), usage)
                        : readNode(occurrence.getSlot(), input, columnIndex);
            }
        }
        return record;
    }

    /** Does {@link #readColumns}, and returns a reader of the result. */
    public ByteReader openInline(ByteReader input, Usage usage) {
        ByteWriter inline = readColumns(input, usage);
        return new ByteReader(inline.getArray(), 0, inline.getLength());
    }

    private boolean hasChecksums(int columnIndex, Usage usage) {
        return usage == Usage.ROW && columns.get(columnIndex).isRepeated;
    }

    private void readMatchedValues(
            ByteReader input, int columnIndex, List<Occurrence> occurrences, Set<Node> ambiguousElements) {
        Slot slot = findColumnSlot(root, columnIndex).orElseThrow();
        Map<Integer, List<Node>> valuesByChecksum = new HashMap<>();
        IdentityHashMap<Node, Integer> checksums = new IdentityHashMap<>();
        int valueCount = input.readLength();
        int samePositionCount = 0;
        for (int index = 0; index < valueCount; index++) {
            LayoutSteps.recordElement(index);
            int checksum = input.readInt();
            if (index < occurrences.size() && checksum == getChecksum(occurrences.get(index), checksums)) {
                samePositionCount++;
            }
            valuesByChecksum
                    .computeIfAbsent(checksum, key -> new ArrayList<>())
                    .add(readNode(slot, input, columnIndex));
        }
        boolean isOnlyExtended = samePositionCount == valueCount;
        Map<Integer, List<Occurrence>> occurrencesByChecksum =
                occurrences.stream().collect(Collectors.groupingBy(occurrence -> getChecksum(occurrence, checksums)));
        occurrencesByChecksum.forEach((checksum, matches) -> {
            List<Node> values = valuesByChecksum.getOrDefault(checksum, List.of());
            if (matches.size() < values.size()
                    ? !areEqualForEachElement(values, matches)
                    : matches.size() > values.size() && !values.isEmpty() && !isOnlyExtended) {
                matches.forEach(occurrence -> ambiguousElements.add(occurrence.element));
            }
            for (int index = 0; index < matches.size(); index++) {
                Occurrence occurrence = matches.get(index);
                occurrence.record.children[occurrence.componentIndex] = index < values.size()
                                && !ambiguousElements.contains(occurrence.element)
                        ? values.get(index)
                        : createDefault(slot, Usage.ROW);
            }
        });
    }

    /** matches are in equal elements, so each of those has equally many of values. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean areEqualForEachElement(List<Node> values, List<Occurrence> matches) {
        int valuesPerElement = (int) matches.stream()
                .filter(occurrence -> occurrence.element == matches.get(0).element)
                .count();
        return IntStream.range(valuesPerElement, values.size())
                .allMatch(index ->
                        Arrays.equals(encodeNode(values.get(index)), encodeNode(values.get(index - valuesPerElement))));
    }

    /** Returns the value of node at another position with an equal schema. */
    static Node copyNode(Node node, Slot slot) {
        return readNode(slot, new ByteReader(encodeNode(node)), ALL_COLUMNS);
    }

    private static byte[] encodeNode(Node node) {
        ByteWriter bytes = new ByteWriter();
        writeNode(node, ALL_COLUMNS, bytes);
        return bytes.toByteArray();
    }

    private static Optional<Slot> findColumnSlot(Slot slot, int columnIndex) {
        return slot.columnIndex == columnIndex
                ? Optional.of(slot)
                : slot.children.stream()
                        .flatMap(child -> findColumnSlot(child, columnIndex).stream())
                        .findFirst();
    }

    private Node createDefault(Slot slot, Usage usage) {
        if (usage == Usage.EXACT_RESULT || (usage == Usage.ARGUMENTS && !slot.schema.optional())) {
            throw new MalformedDataException(
                    "input ends before " + String.join(".", columns.get(slot.columnIndex).path));
        }
        return readNode(slot, new ByteReader(ZEROS), slot.columnIndex);
    }

    /** Covers the columns that precede that of occurrence, since a version without it can know them all. */
    private static int getChecksum(Occurrence occurrence, IdentityHashMap<Node, Integer> checksumsByElement) {
        return checksumsByElement.computeIfAbsent(Objects.requireNonNull(occurrence.element), element -> {
            ByteWriter bytes = new ByteWriter();
            writeNode(element, occurrence.getSlot().columnIndex - 1, bytes);
            CRC32C checksum = new CRC32C();
            checksum.update(bytes.getArray(), 0, bytes.getLength());
            return (int) checksum.getValue();
        });
    }

    private List<Occurrence> listOccurrences(Node record, int columnIndex) {
        List<Occurrence> occurrences = new ArrayList<>();
        addOccurrences(record, columns.get(columnIndex).path, null, occurrences);
        return occurrences;
    }

    private static void addOccurrences(
            @Nullable Node node, List<String> path, @Nullable Node element, List<Occurrence> output) {
        if (node == null || node.children.length == 0) {
            return;
        }
        ValueSchema schema = node.slot.schema;
        if (schema.kind() == Kind.LIST) {
            for (Node child : node.children) {
                addOccurrences(child, path, element == null ? child : element, output);
            }
            return;
        }
        Node outermost = element == null && schema.optional() ? node : element;
        int componentIndex = schema.findComponentIndex(path.get(0));
        if (path.size() == 1) {
            output.add(new Occurrence(node, componentIndex, outermost));
        } else {
            addOccurrences(node.children[componentIndex], path.subList(1, path.size()), outermost, output);
        }
    }

    /** input has the parts of the value whose columns do not follow lastColumnIndex. */
    private static Node readNode(Slot slot, ByteReader input, int lastColumnIndex) {
        int offset = input.getPosition();
        Kind kind = slot.schema.kind();
        int childCount = 0;
        if (slot.schema.readPresence(input)) {
            if (kind == Kind.LIST || kind == Kind.RECORD) {
                childCount = kind == Kind.LIST ? input.readLength() : slot.children.size();
            } else {
                slot.schema.skipPresentValue(input);
            }
        }
        Node node =
                new Node(slot, Arrays.copyOfRange(input.getArray(), offset, input.getPosition()), new Node[childCount]);
        for (int index = 0; index < childCount; index++) {
            if (kind == Kind.LIST) {
                LayoutSteps.recordElement(index);
            }
            Slot child = slot.children.get(kind == Kind.LIST ? 0 : index);
            if (child.columnIndex <= lastColumnIndex) {
                node.children[index] = readNode(child, input, lastColumnIndex);
            }
        }
        return node;
    }

    private static void writeNode(@Nullable Node node, int lastColumnIndex, ByteWriter output) {
        if (node != null && node.slot.columnIndex <= lastColumnIndex) {
            output.writeBytes(node.prefix);
            for (Node child : node.children) {
                writeNode(child, lastColumnIndex, output);
            }
        }
    }
}
