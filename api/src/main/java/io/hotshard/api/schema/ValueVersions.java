package io.hotshard.api.schema;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.OriginalKeys;
import io.hotshard.api.schema.ColumnLayout.Usage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Compares and combines row values that any version of a table has encoded. It runs no application code, so a value can have
 * a withdrawn enum constant, or fields that the running version's constructor refuses.
 */
public final class ValueVersions {
    private final boolean hasOriginalKeys;
    /** The running version and those with more columns, in the order of their column counts. */
    private final List<ValueSchema> schemas;

    private final int nestedColumnCount;

    public ValueVersions(Table<?> table, List<Schema> history) {
        int runningColumnCount = countColumns(ValueSchema.describeRowValue(table.getRowType()));
        hasOriginalKeys = table.getKeyLayout().hasOriginals();
        schemas = ValueSchema.listVersions(table, history).stream()
                .distinct()
                .map(ValueSchema::parseFields)
                .filter(schema -> countColumns(schema) >= runningColumnCount)
                .sorted(Comparator.comparingInt(ValueVersions::countColumns))
                .toList();
        nestedColumnCount =
                countColumns(getWidestSchema()) - getWidestSchema().children().size();
    }

    /** Returns whether two values of one row have equal fields. A missing field equals its default. */
    public boolean haveEqualFields(byte[] value, byte[] otherValue) {
        byte[] inline = convertToInline(value);
        byte[] otherInline = convertToInline(otherValue);
        // Zero bytes encode the defaults of trailing fields.
        int length = Math.max(inline.length, otherInline.length);
        return Arrays.equals(Arrays.copyOf(inline, length), Arrays.copyOf(otherInline, length));
    }

    /**
     * Returns value with those columns of storedValue that neither the version of value nor the running one has. Within a list
     * or an optional value, they go to the records with the same content.
     */
    public byte[] appendLaterColumns(byte[] value, byte[] storedValue) {
        if (!hasLaterColumns(storedValue)) {
            return value;
        }
        for (ValueSchema schema : schemas) {
            ByteWriter combined = new ByteWriter();
            if (copyColumns(schema, value, combined).hasRemaining()) {
                continue;
            }
            ByteReader laterColumns = copyColumns(schema, storedValue, new ByteWriter());
            if (!laterColumns.hasRemaining()) {
                return value;
            }
            copyRemainder(laterColumns, combined);
            return removeUnmatchedValues(combined.toByteArray());
        }
        return value;
    }

    /** Returns the number of nested {@link io.hotshard.api.Since} components in the version that has most columns. */
    public int getNestedColumnCount() {
        return nestedColumnCount;
    }

    /** Returns whether value has a column that the running version lacks. */
    public boolean hasLaterColumns(byte[] value) {
        ColumnLayout layout = schemas.get(0).layout();
        if (layout == null) {
            return copyColumns(schemas.get(0), value, new ByteWriter()).hasRemaining();
        }
        ByteReader input = new ByteReader(value);
        input.skipBytes(measureKeys(input));
        layout.readTree(input, Usage.ROW);
        return input.hasRemaining();
    }

    /** Removes the appended values of the list elements and optional records that value no longer has. */
    private byte[] removeUnmatchedValues(byte[] value) {
        if (getWidestSchema().layout() == null) {
            return value;
        }
        ByteWriter output = new ByteWriter();
        copyRemainder(copyColumns(getWidestSchema(), value, output), output);
        return output.toByteArray();
    }

    private byte[] convertToInline(byte[] value) {
        ColumnLayout layout = getWidestSchema().layout();
        if (layout == null) {
            return value;
        }
        ByteReader input = new ByteReader(value);
        input.skipBytes(measureKeys(input));
        ByteWriter inline = layout.readColumns(input, Usage.ROW);
        copyRemainder(input, inline);
        return inline.toByteArray();
    }

    /** Writes the original keys and all columns of schema, with defaults for those that value lacks. Returns its later columns. */
    private ByteReader copyColumns(ValueSchema schema, byte[] value, ByteWriter output) {
        ByteReader input = new ByteReader(value);
        output.writeBytes(input.readBytes(measureKeys(input)));
        ColumnLayout layout = schema.layout();
        if (layout != null) {
            layout.writeColumns(layout.readColumns(input, Usage.ROW), Usage.ROW, output);
            return input;
        }
        for (ValueSchema column : schema.children()) {
            ByteReader source = input.hasRemaining() ? input : new ByteReader(ColumnLayout.ZEROS);
            int offset = source.getPosition();
            column.skipValue(source);
            output.writeBytes(source.getArray(), offset, source.getPosition() - offset);
        }
        return input;
    }

    private int measureKeys(ByteReader value) {
        return hasOriginalKeys ? OriginalKeys.measurePrefix(value) : 0;
    }

    private ValueSchema getWidestSchema() {
        return schemas.get(schemas.size() - 1);
    }

    private static void copyRemainder(ByteReader input, ByteWriter output) {
        output.writeBytes(input.getArray(), input.getPosition(), input.getRemainingBytes());
    }

    private static int countColumns(ValueSchema schema) {
        return ColumnLayout.listColumns(schema).size();
    }
}
