package io.hotshard.api.codec;

/** Converts values to and from their binary form. Implementations are stateless. */
public interface Codec<T> extends Decoder<T> {
    /** Exceeds every limit on the size of a value. */
    long UNMEASURABLE = Integer.MAX_VALUE;

    /** The JVM's limit on the parameters of a record's constructor. */
    int MAX_COMPONENTS = 254;

    void encode(T value, ByteWriter writer);

    /** Stores a record's int and long components at the start of output, and returns their number. */
    default int copyIntegers(T value, long[] output) {
        return 0;
    }

    /**
     * Returns an upper bound of value's encoded size if it has only immutable lists and decodes to the same contents. Otherwise returns at
     * least UNMEASURABLE, or throws what {@link #encode} would.
     */
    default long measureMaxBytes(T value) {
        return UNMEASURABLE;
    }

    /**
     * Returns true only if the result of {@link #measureMaxBytes} for measuredValue, which is measurable, also holds for
     * value. It reads no string and no list, and can throw what {@link #encode} would.
     */
    default boolean hasSameMaxBytes(T value, T measuredValue) {
        return value == measuredValue;
    }

    /** Returns a value with the same contents that shares nothing mutable with value. The default suits immutable types. */
    default T copyValue(T value) {
        return value;
    }
}
