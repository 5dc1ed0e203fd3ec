package io.hotshard.api.codec;

/** Converts values from their binary form. */
@FunctionalInterface
public interface Decoder<T> {
    /** Decodes one value, which extends to the end of reader. */
    T decode(ByteReader reader);
}
