package io.hotshard.api.schema;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.ValueType.Kind;
import io.hotshard.api.schema.ColumnLayout.Node;
import io.hotshard.api.schema.ColumnLayout.Usage;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Transfers the columns that a later version has appended, from the values of one row that an earlier version has read to
 * the value that it writes. Equal content does not identify a nested record, so its appended values follow the object. A
 * new object gets the defaults, unless it is the updated copy of a required record: one that is in no list or optional value, and
 * whose predecessor has not moved.
 *
 * <p>Each value is passed without its original keys, and with its nested records in depth-first order.
 */
public final class ColumnTransfer {
    /** The columns of a table's longest schema, of which the running version knows the first knownColumnCount. */
    public record LaterLayout(ColumnLayout layout, int knownColumnCount) {}

    private final ColumnLayout layout;
    private final int knownColumnCount;
    private final IdentityHashMap<Record, Node> sourcesByRecord = new IdentityHashMap<>();
    private @Nullable Node lastReadRow;

    public ColumnTransfer(LaterLayout laterLayout) {
        layout = laterLayout.layout();
        knownColumnCount = laterLayout.knownColumnCount();
    }

    /** Returns null unless a schema of history appends a field to a nested record of table. */
    public static @Nullable LaterLayout findLaterLayout(Table<?> table, List<Schema> history) {
        int knownColumnCount = ColumnLayout.listColumns(ValueSchema.describeRowValue(table.getRowType()))
                .size();
        return history.stream()
                .flatMap(schema -> schema.tables().stream())
                .filter(schema -> schema.id() == table.getId())
                .map(schema -> ValueSchema.parseFields(schema.fields()).layout())
                .filter(Objects::nonNull)
                .filter(layout -> layout.columns().stream()
                        .skip(knownColumnCount)
                        .anyMatch(column -> column.path().size() > 1))
                .max(Comparator.comparingInt(layout -> layout.columns().size()))
                .map(layout -> new LaterLayout(layout, knownColumnCount))
                .orElse(null);
    }

    /** value has both the known and the appended columns. */
    public void addReadValue(ByteReader value, List<Record> nestedRecords) {
        lastReadRow = layout.readTree(value, Usage.ROW);
        addSources(lastReadRow, nestedRecords.iterator());
    }

    /** Writes the appended columns of value, which has only the known ones. */
    public void writeAppendedColumns(ByteReader value, List<Record> nestedRecords, ByteWriter output) {
        Node row = layout.readTree(value, Usage.ROW);
        Set<Node> writtenSources = Collections.newSetFromMap(new IdentityHashMap<>());
        nestedRecords.forEach(record -> writtenSources.add(sourcesByRecord.get(record)));
        copyAppendedValues(row, lastReadRow, true, nestedRecords.iterator(), writtenSources);
        layout.writeTree(row, knownColumnCount, Usage.ROW, output);
    }

    private void addSources(Node node, Iterator<Record> nestedRecords) {
        for (Node child : node.children()) {
            if (isKnown(Objects.requireNonNull(child))) {
                if (isPresentRecord(child)) {
                    sourcesByRecord.put(nestedRecords.next(), child);
                }
                addSources(child, nestedRecords);
            }
        }
    }

    /** source is the read record whose appended values node gets. isRequired tells whether node is in no list or optional value. */
    private void copyAppendedValues(
            Node node,
            @Nullable Node source,
            boolean isRequired,
            Iterator<Record> nestedRecords,
            Set<Node> writtenSources) {
        for (int index = 0; index < node.children().length; index++) {
            Node child = Objects.requireNonNull(node.children()[index]);
            Node predecessor = source != null && index < source.children().length ? source.children()[index] : null;
            if (!isKnown(child)) {
                if (predecessor != null
                        && predecessor.slot().schema().equals(child.slot().schema())) {
                    node.children()[index] = ColumnLayout.copyNode(predecessor, child.slot());
                }
                continue;
            }
            boolean isChildRequired = isRequired && !isContainer(child);
            Node childSource = isPresentRecord(child) ? sourcesByRecord.get(nestedRecords.next()) : null;
            if (childSource == null && isChildRequired && !writtenSources.contains(predecessor)) {
                childSource = predecessor;
            }
            copyAppendedValues(child, childSource, isChildRequired, nestedRecords, writtenSources);
        }
    }

    private boolean isKnown(Node node) {
        return node.slot().columnIndex() < knownColumnCount;
    }

    private static boolean isContainer(Node node) {
        return node.slot().schema().optional() || node.slot().schema().kind() == Kind.LIST;
    }

    private static boolean isPresentRecord(Node node) {
        return node.slot().schema().kind() == Kind.RECORD && node.children().length > 0;
    }
}
