package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import io.hotshard.api.ChangeType;
import io.hotshard.api.HotshardException;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.KeyLayout;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.schema.ColumnLayout;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.ValueSchema;
import io.hotshard.protocol.feed.ChangeReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Writes changes as JSON Lines without running application code. A row looks as it does in an export. */
public final class ChangeJsonWriter {
    private static final SerializableString TYPE = new SerializedString("type");
    private static final SerializableString TABLE = new SerializedString("table");
    private static final SerializableString KEY = new SerializedString("key");
    private static final SerializableString ROW = new SerializedString("row");
    private static final SerializableString PARTITION_HASH = new SerializedString("partitionHash");
    private static final SerializableString TIME_MS = new SerializedString("timeMs");
    private static final SerializableString COMMIT_ID = new SerializedString("commitId");

    /** Decodes as the default of any appended component. */
    private static final byte[] DEFAULT_VALUE = new byte[64 * 1024];

    /** keyIndex is 0 for the partition ID, and -1 for a part of the value. A withdrawn field is omitted unless a row has it. */
    private record Column(SerializableString name, ValueSchema schema, int keyIndex, boolean isWithdrawn) {
        Column(ValueSchema schema, int keyIndex, boolean isWithdrawn) {
            this(new SerializedString(schema.name()), schema, keyIndex, isWithdrawn);
        }
    }

    private record Layout(
            SerializableString tableName,
            PartitionKind partitionKind,
            KeyLayout keyLayout,
            List<Column> keys,
            List<Column> columns,
            ValueSchema value) {}

    private final boolean quotesLargeIntegers;
    private final JsonGenerator output;
    private final JsonGenerator quotingOutput;
    private final Layout[] layoutsByTableId = new Layout[Table.MAX_ID + 1];

    /** If quotesLargeIntegers, every hash is a string, and so is any integer that {@link LargeIntegers} would quote. */
    public ChangeJsonWriter(OutputStream stream, boolean quotesLargeIntegers) throws IOException {
        this.quotesLargeIntegers = quotesLargeIntegers;
        output = new JsonFactoryBuilder()
                .rootValueSeparator((String) null)
                .build()
                .createGenerator(stream);
        quotingOutput = new JsonGeneratorDelegate(output) {
            @Override
            public void writeNumber(long value) throws IOException {
                if (quotesLargeIntegers && LargeIntegers.isLarge(value)) {
                    delegate.writeString(Long.toString(value));
                } else {
                    delegate.writeNumber(value);
                }
            }
        };
    }

    /** Sets the declaration by which the later changes of a table are decoded. history has the fields and constants that a rollback has withdrawn. */
    public void setTable(Table<?> table, List<Schema> history) {
        List<String> keyNames = table.getKeyLayout().getComponents().stream()
                .map(RecordSchema.Component::getName)
                .toList();
        ValueSchema value = ValueSchema.describeStoredValue(table, history);
        Iterator<ValueSchema> storedFields = value.children().iterator();
        List<Column> columns = new ArrayList<>();
        for (ValueSchema declared :
                ValueSchema.describeRecord(table.getRowType()).children()) {
            int keyIndex = keyNames.indexOf(declared.name());
            columns.add(new Column(keyIndex >= 0 ? declared : storedFields.next(), keyIndex, false));
        }
        storedFields.forEachRemaining(withdrawn -> columns.add(new Column(withdrawn, -1, true)));
        layoutsByTableId[table.getId()] = new Layout(
                new SerializedString(table.getName()),
                table.getPartitionKind(),
                table.getKeyLayout(),
                columns.stream().filter(column -> column.keyIndex >= 0).toList(),
                columns,
                value);
    }

    public void writeChange(ChangeReader change) throws IOException {
        startLine(change.getType().name());
        if (change.getType() == ChangeType.RESET) {
            writeHash(new SerializedString("firstHash"), change.getPartitionHash());
            writeHash(new SerializedString("lastHash"), change.getLastHash());
        } else {
            writeRowFields(change, layoutsByTableId[change.getTableId()]);
        }
        endLine();
    }

    /** If needsKeepAlive, a space before the next line's object keeps the reader from timing out. */
    public void flushPartialPage(boolean needsKeepAlive) throws IOException {
        output.writeRaw(needsKeepAlive ? " " : "");
        output.flush();
    }

    /** Ends a page, and flushes the stream. isLast distinguishes the feed's end from a connection that was cut after this line. */
    public void writeCursor(String cursor, boolean isLast) throws IOException {
        startLine("CURSOR");
        output.writeStringField("cursor", cursor);
        output.writeBooleanField("isLast", isLast);
        endLine();
        output.flush();
    }

    /** Ends the feed, and flushes the stream. */
    public void writeError(HotshardException error) throws IOException {
        startLine("ERROR");
        output.writeStringField("error", error.getErrorCode().name());
        output.writeStringField("message", error.getMessage());
        endLine();
        output.flush();
    }

    private void writeRowFields(ChangeReader change, Layout layout) throws IOException {
        long partitionId = layout.partitionKind.getPartitionId(change.getPartitionHash());
        ByteReader value = change.getValue();
        Object[] key = layout.keyLayout.decodeKey(partitionId, change.getFirstKey(), change.getSecondKey(), value);
        output.writeFieldName(TABLE);
        output.writeString(layout.tableName);
        output.writeFieldName(KEY);
        writeColumns(layout.keys, key, value);
        if (change.getType() != ChangeType.DELETE) {
            output.writeFieldName(ROW);
            writeColumns(layout.columns, key, layout.value.openInline(value, ColumnLayout.Usage.ROW));
        }
        writeHash(PARTITION_HASH, change.getPartitionHash());
        output.writeFieldName(TIME_MS);
        output.writeNumber(change.getTimeMs());
        output.writeFieldName(COMMIT_ID);
        quotingOutput.writeNumber(change.getCommitId());
    }

    private void writeHash(SerializableString name, long hash) throws IOException {
        output.writeFieldName(name);
        if (quotesLargeIntegers) {
            output.writeString(Long.toString(hash));
        } else {
            output.writeNumber(hash);
        }
    }

    private void writeColumns(List<Column> columns, Object[] key, ByteReader value) throws IOException {
        output.writeStartObject();
        for (Column column : columns) {
            if (column.keyIndex >= 0) {
                writeKey(column, key[column.keyIndex]);
            } else if (!column.isWithdrawn || value.hasRemaining()) {
                copyComponent(column, value);
            }
        }
        output.writeEndObject();
    }

    private void writeKey(Column column, Object key) throws IOException {
        output.writeFieldName(column.name);
        if (column.schema.opaqueId()) {
            output.writeString(OpaqueIds.formatId((Long) key));
        } else if (key instanceof Long number) {
            quotingOutput.writeNumber(number.longValue());
        } else if (key instanceof byte[] bytes) {
            output.writeBinary(bytes);
        } else {
            output.writeString(key.toString());
        }
    }

    private void copyComponent(Column column, ByteReader value) throws IOException {
        ByteReader input = value.hasRemaining() ? value : new ByteReader(DEFAULT_VALUE);
        if (column.schema.readPresence(input)) {
            output.writeFieldName(column.name);
            new ResultTranscoder(input, quotingOutput).copyComponent(column.schema);
        }
    }

    private void startLine(String type) throws IOException {
        output.writeStartObject();
        output.writeFieldName(TYPE);
        output.writeString(type);
    }

    private void endLine() throws IOException {
        output.writeEndObject();
        output.writeRaw('\n');
    }
}
