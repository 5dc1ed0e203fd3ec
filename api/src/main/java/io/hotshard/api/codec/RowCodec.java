package io.hotshard.api.codec;

/**
 * Splits a row into its key and its encoded value. A key component that the row does not declare is 0. It is a class
 * because its call sites see every table's codec, and a virtual call is cheaper than an interface call.
 */
public abstract class RowCodec<R> extends GeneratedCodec {

    protected RowCodec(RecordSchema schema, Mode mode) {
        super(schema, mode);
    }

    public abstract long getPartitionId(R row);

    public abstract long getFirstKey(R row);

    public abstract long getSecondKey(R row);

    /** Returns the partition ID and then the keys of row, with each integer as a Long. */
    public abstract Object[] getKey(R row);

    /** Writes the {@link OriginalKeys} of row, if it has any, and the components that are not part of its key. */
    public abstract void encodeValue(R row, ByteWriter writer);

    /** Decodes one row, whose value extends to the end of reader. */
    public abstract R decodeRow(long partitionId, long firstKey, long secondKey, ByteReader reader);

    /** Decodes a row with the result of {@link KeyLayout#decodeKey}, which has advanced reader. */
    public abstract R decodeColumns(Object[] key, ByteReader reader);

    /** Returns what {@link Codec#measureMaxBytes} does. */
    public abstract long measureMaxBytes(R row);

    /** Returns what {@link Codec#hasSameMaxBytes} does. */
    public abstract boolean hasSameMaxBytes(R row, R measuredRow);

    /** Returns what {@link Codec#copyValue} does. */
    public abstract R copyValue(R row);

    /** Copies row only if its type holds arrays. That suffices for a row that is measurable, as its lists are immutable. */
    public abstract R copyRow(R row);
}
