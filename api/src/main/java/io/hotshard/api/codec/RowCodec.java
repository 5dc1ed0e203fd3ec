package io.hotshard.api.codec;

/** Splits a row into its key and its encoded value. A key component that the row does not declare is 0. */
public interface RowCodec<R> {
    long getPartitionId(R row);

    long getFirstKey(R row);

    long getSecondKey(R row);

    /** Writes the components of row that are not part of its key. */
    void encodeValue(R row, ByteWriter writer);

    /** Decodes one row, whose value extends to the end of reader. */
    R decodeRow(long partitionId, long firstKey, long secondKey, ByteReader reader);
}
