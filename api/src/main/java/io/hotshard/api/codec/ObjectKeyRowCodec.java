package io.hotshard.api.codec;

/** The codec of a row with a String, UUID or byte[] in its key. It adds the {@link KeyLayout} to the values of columnCodec. */
final class ObjectKeyRowCodec<R> extends ForwardingRowCodec<R> {
    private static final ThreadLocal<EncodedKey> ENCODED_KEYS = ThreadLocal.withInitial(EncodedKey::new);

    private final KeyLayout layout;

    ObjectKeyRowCodec(RecordSchema schema, RowCodec<R> columnCodec, KeyLayout layout) {
        super(schema, columnCodec);
        this.layout = layout;
    }

    @Override
    public long getPartitionId(R row) {
        return encodeKey(row).partitionId;
    }

    @Override
    public long getFirstKey(R row) {
        return encodeKey(row).firstKey;
    }

    @Override
    public long getSecondKey(R row) {
        return encodeKey(row).secondKey;
    }

    @Override
    public void encodeValue(R row, ByteWriter writer) {
        if (layout.hasOriginals()) {
            layout.writeOriginals(getKey(row), writer);
        }
        delegate.encodeValue(row, writer);
    }

    @Override
    public R decodeRow(long partitionId, long firstKey, long secondKey, ByteReader reader) {
        return delegate.decodeColumns(layout.decodeKey(partitionId, firstKey, secondKey, reader), reader);
    }

    private EncodedKey encodeKey(R row) {
        EncodedKey key = ENCODED_KEYS.get();
        layout.encodeKey(getKey(row), key);
        return key;
    }
}
