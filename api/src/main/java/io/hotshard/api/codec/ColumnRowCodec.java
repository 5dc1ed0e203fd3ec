package io.hotshard.api.codec;

import io.hotshard.api.schema.ColumnLayout;
import io.hotshard.api.schema.ColumnLayout.Usage;

/** Gives the values of inlineCodec a {@link ColumnLayout}. */
final class ColumnRowCodec<R> extends RowCodec<R> {
    private final RowCodec<R> inlineCodec;
    private final ColumnLayout layout;

    ColumnRowCodec(RecordSchema schema, RowCodec<R> inlineCodec, ColumnLayout layout) {
        super(schema, Mode.EVOLVABLE);
        this.inlineCodec = inlineCodec;
        this.layout = layout;
    }

    @Override
    public long getPartitionId(R row) {
        return inlineCodec.getPartitionId(row);
    }

    @Override
    public long getFirstKey(R row) {
        return inlineCodec.getFirstKey(row);
    }

    @Override
    public long getSecondKey(R row) {
        return inlineCodec.getSecondKey(row);
    }

    @Override
    public void encodeValue(R row, ByteWriter writer) {
        ByteWriter inline = new ByteWriter();
        inlineCodec.encodeValue(row, inline);
        layout.writeColumns(inline, Usage.ROW, writer);
    }

    @Override
    public R decodeRow(long partitionId, long firstKey, long secondKey, ByteReader reader) {
        return inlineCodec.decodeRow(partitionId, firstKey, secondKey, layout.openInline(reader, Usage.ROW));
    }

    /** A checksum is shorter than the inline bound of its value, and each column can have a count. */
    @Override
    public long measureMaxBytes(R row) {
        return 2 * inlineCodec.measureMaxBytes(row) + (long) layout.columns().size() * ByteWriter.MAX_VAR_LONG_BYTES;
    }

    @Override
    public boolean hasSameMaxBytes(R row, R measuredRow) {
        return inlineCodec.hasSameMaxBytes(row, measuredRow);
    }

    @Override
    public R copyValue(R row) {
        return inlineCodec.copyValue(row);
    }

    @Override
    public R copyRow(R row) {
        return inlineCodec.copyRow(row);
    }
}
