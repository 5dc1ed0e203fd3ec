package io.hotshard.api.codec;

import io.hotshard.api.schema.ColumnLayout;
import io.hotshard.api.schema.ColumnLayout.Usage;

/** Gives the values of inlineCodec a {@link ColumnLayout}. */
final class ColumnRowCodec<R> extends ForwardingRowCodec<R> {
    private final ColumnLayout layout;

    ColumnRowCodec(RecordSchema schema, RowCodec<R> inlineCodec, ColumnLayout layout) {
        super(schema, inlineCodec);
        this.layout = layout;
    }

    @Override
    public void encodeValue(R row, ByteWriter writer) {
        ByteWriter inline = new ByteWriter();
        delegate.encodeValue(row, inline);
        layout.writeColumns(inline, Usage.ROW, writer);
    }

    @Override
    public R decodeRow(long partitionId, long firstKey, long secondKey, ByteReader reader) {
        return delegate.decodeRow(partitionId, firstKey, secondKey, layout.openInline(reader, Usage.ROW));
    }

    @Override
    public R decodeColumns(Object[] key, ByteReader reader) {
        return delegate.decodeColumns(key, layout.openInline(reader, Usage.ROW));
    }

    /** A checksum is shorter than the inline bound of its value, and each column can have a count. */
    @Override
    public long measureMaxBytes(R row) {
        return 2 * delegate.measureMaxBytes(row) + (long) layout.columns().size() * ByteWriter.MAX_VAR_LONG_BYTES;
    }
}
