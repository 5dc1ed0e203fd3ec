package io.hotshard.cluster.tree;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codec;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.MalformedDataException;
import java.util.List;

/** Encodes one of several record types as its index in a list, followed by its components. */
public final class UnionCodec<T> implements Codec<T> {
    private final List<Class<? extends T>> types;
    private final List<Codec<T>> codecs;

    /** Indexes are wire values, so add new types at the end. */
    @SuppressWarnings("unchecked")
    public UnionCodec(List<Class<? extends T>> types) {
        this.types = types;
        this.codecs = types.stream()
                .map(type -> (Codec<T>) Codecs.getArgumentCodec(type.asSubclass(Record.class)))
                .toList();
    }

    @Override
    public void encode(T value, ByteWriter writer) {
        int index = types.indexOf(value.getClass());
        writer.writeByte(index);
        codecs.get(index).encode(value, writer);
    }

    @Override
    public T decode(ByteReader reader) {
        int index = reader.readByte();
        if (index >= codecs.size()) {
            throw new MalformedDataException("type index=" + index + " is not below " + codecs.size());
        }
        return codecs.get(index).decode(reader);
    }
}
