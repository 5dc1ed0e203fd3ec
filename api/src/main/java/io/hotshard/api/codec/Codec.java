package io.hotshard.api.codec;

/** Converts values to and from their binary form. Implementations are stateless. */
public interface Codec<T> extends Decoder<T> {
    /** Exceeds every limit on the size of a value. */
    long UNMEASURABLE = Integer.MAX_VALUE;

    void encode(T value, ByteWriter writer);

    /**
     * Returns an upper bound of value's encoded size if it has only immutable lists and decodes to the same contents. Otherwise returns at
     * least UNMEASURABLE, or throws what {@link #encode} would.
     */
    default long measureMaxBytes(T value) {
        return UNMEASURABLE;
    }

    /** Returns a value with the same contents that shares nothing mutable with value. The default suits immutable types. */
    default T copyValue(T value) {
        return value;
    }
}
