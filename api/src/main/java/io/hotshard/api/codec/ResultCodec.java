package io.hotshard.api.codec;

import io.hotshard.api.Result;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a result as 0 and its value, or as the ordinal of its rejection plus 1. */
public final class ResultCodec<V extends Record> implements Codec<Result<V>> {
    private final Codec<V> valueCodec;
    private final List<Result<V>> rejections;

    public ResultCodec(Class<V> valueType, Enum<?>[] rejections) {
        this.valueCodec = Codecs.getCodec(valueType);
        this.rejections = Arrays.stream(rejections).map(Result::<V>reject).toList();
    }

    @Override
    public void encode(Result<V> result, ByteWriter writer) {
        Enum<?> rejection = result.getRejection();
        if (rejection == null) {
            writer.writeByte(0);
            valueCodec.encode(result.getValue(), writer);
            return;
        }
        int ordinal = rejection.ordinal();
        if (ordinal >= rejections.size() || rejections.get(ordinal).getRejection() != rejection) {
            throw new IllegalArgumentException("rejection=" + rejection + " is not declared by the function");
        }
        writer.writeVarLong(ordinal + 1L);
    }

    @Override
    public Result<V> decode(ByteReader reader) {
        int status = readStatus(reader, rejections.size());
        return status == 0 ? Result.ok(valueCodec.decode(reader)) : rejections.get(status - 1);
    }

    /** Reads the start of a result. Returns null if a value follows. */
    public static @Nullable String readRejection(ByteReader reader, List<String> rejections) {
        int status = readStatus(reader, rejections.size());
        return status == 0 ? null : rejections.get(status - 1);
    }

    private static int readStatus(ByteReader reader, int rejectionCount) {
        int status = reader.readVarInt();
        if (status > rejectionCount) {
            throw new MalformedDataException("rejection ordinal=" + (status - 1) + " is not declared by the function");
        }
        return status;
    }
}
