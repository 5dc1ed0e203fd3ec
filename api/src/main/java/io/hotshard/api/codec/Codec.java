package io.hotshard.api.codec;

/** Converts values to and from their binary form. Implementations are stateless. */
public interface Codec<T> extends Decoder<T> {
    /** Exceeds every limit on the size of a value. */
    long MUTABLE = Integer.MAX_VALUE;

    void encode(T value, ByteWriter writer);

    /**
     * Returns an upper bound of value's encoded size if value is deeply immutable and decodes to an equal value.
     * Otherwise returns at least MUTABLE, or throws what {@link #encode} would.
     */
    default long measureImmutableBytes(T value) {
        return MUTABLE;
    }
}
