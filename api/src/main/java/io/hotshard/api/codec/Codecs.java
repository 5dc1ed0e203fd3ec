package io.hotshard.api.codec;

/** Generates the codecs of records. */
public final class Codecs {
    private Codecs() {}

    public static <T extends Record> Codec<T> getCodec(Class<T> recordType) {
        throw new UnsupportedOperationException();
    }

    public static <R extends Record> RowCodec<R> getRowCodec(Class<R> rowType) {
        throw new UnsupportedOperationException();
    }
}
