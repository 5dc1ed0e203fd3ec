package io.hotshard.api.schema;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.ValueType.Kind;
import io.hotshard.api.schema.ColumnLayout.Node;
import io.hotshard.api.schema.ColumnLayout.Usage;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Transfers the columns that a later version has appended, from the values of one row that an earlier version has read to
 * the value that it writes. A <em>repeated record</em> is one within a list or an optional value. Equal content does not
 * identify it, so it keeps its appended values only if the same object is written.
 *
 * <p>Each value is passed without its original keys, and with its repeated records in depth-first order.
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

    /** Returns null unless a schema of history appends a field to a repeated record of table. */
    public static @Nullable LaterLayout findLaterLayout(Table<?> table, List<Schema> history) {
        int knownColumnCount = ColumnLayout.listColumns(ValueSchema.describeRowValue(table.getRowType()))
                .size();
        return history.stream()
                .flatMap(schema -> schema.tables().stream())
                .filter(schema -> schema.id() == table.getId())
                .map(schema -> ValueSchema.parseFields(schema.fields()).layout())
                .filter(Objects::nonNull)
                .filter(layout ->
                        layout.columns().stream().skip(knownColumnCount).anyMatch(ColumnLayout.Column::isRepeated))
                .max(Comparator.comparingInt(layout -> layout.columns().size()))
                .map(layout -> new LaterLayout(layout, knownColumnCount))
                .orElse(null);
    }

    /** value has both the known and the appended columns. */
    public void addReadValue(ByteReader value, List<Record> repeatedRecords) {
        lastReadRow = layout.readTree(value, Usage.ROW);
        addSources(lastReadRow, false, repeatedRecords.iterator());
    }

    /** Writes the appended columns of value, which has only the known ones. */
    public void writeAppendedColumns(ByteReader value, List<Record> repeatedRecords, ByteWriter output) {
        Node row = layout.readTree(value, Usage.ROW);
        copyAppendedValues(row, Objects.requireNonNull(lastReadRow), repeatedRecords.iterator());
        layout.writeTree(row, knownColumnCount, Usage.ROW, output);
    }

    private void addSources(Node node, boolean isParentRepeated, Iterator<Record> repeatedRecords) {
        boolean isRepeated = isParentRepeated || isContainer(node);
        if (isRepeated && isPresentRecord(node)) {
            sourcesByRecord.put(repeatedRecords.next(), node);
        }
        for (Node child : node.children()) {
            if (isKnown(Objects.requireNonNull(child))) {
                addSources(child, isRepeated, repeatedRecords);
            }
        }
    }

    /** positionalSource is the node at the same position in the last read value, or null within a list or an optional value. */
    @SuppressWarnings("ReferenceEquality")
    private void copyAppendedValues(Node node, @Nullable Node positionalSource, Iterator<Record> repeatedRecords) {
        boolean isRepeated = positionalSource == null || isContainer(node);
        Node source = !isRepeated
                ? positionalSource
                : isPresentRecord(node) ? sourcesByRecord.get(repeatedRecords.next()) : null;
        for (int index = 0; index < node.children().length; index++) {
            Node child = Objects.requireNonNull(node.children()[index]);
            Node sourceChild =
                    source != null && source.slot().schema() == node.slot().schema() ? source.children()[index] : null;
            if (isKnown(child)) {
                copyAppendedValues(child, isRepeated ? null : sourceChild, repeatedRecords);
            } else if (sourceChild != null) {
                node.children()[index] = sourceChild;
            }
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
