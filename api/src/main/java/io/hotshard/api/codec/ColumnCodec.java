package io.hotshard.api.codec;

import io.hotshard.api.schema.ColumnLayout;
import io.hotshard.api.schema.ColumnLayout.Usage;

/** Gives the values of inlineCodec a {@link ColumnLayout}. */
record ColumnCodec<T>(Codec<T> inlineCodec, ColumnLayout layout, Usage usage) implements Codec<T> {
    @Override
    public void encode(T value, ByteWriter writer) {
        ByteWriter inline = new ByteWriter();
        inlineCodec.encode(value, inline);
        layout.writeColumns(inline, usage, writer);
    }

    @Override
    public T decode(ByteReader reader) {
        ByteWriter inline = layout.readColumns(reader, usage);
        if (usage == Usage.ARGUMENTS) {
            // inlineCodec checks the trailing bytes.
            inline.writeBytes(reader.readBytes(reader.getRemainingBytes()));
        }
        return inlineCodec.decode(new ByteReader(inline.getArray(), 0, inline.getLength()));
    }

    @Override
    public int copyIntegers(T value, long[] output) {
        return inlineCodec.copyIntegers(value, output);
    }

    @Override
    public T copyValue(T value) {
        return inlineCodec.copyValue(value);
    }
}
