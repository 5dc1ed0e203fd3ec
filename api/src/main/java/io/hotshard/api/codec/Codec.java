package io.hotshard.api.codec;

/** Converts values to and from their binary form. Implementations are stateless. */
public interface Codec<T> {
    void encode(T value, ByteWriter writer);

    /** Decodes one value, which extends to the end of reader. */
    T decode(ByteReader reader);
}
