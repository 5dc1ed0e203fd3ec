package io.hotshard.api.codec;

/** Passes each call to delegate, so that a subclass overrides only what its encoding changes. */
abstract class ForwardingRowCodec<R> extends RowCodec<R> {
    final RowCodec<R> delegate;

    ForwardingRowCodec(RecordSchema schema, RowCodec<R> delegate) {
        super(schema, Mode.EVOLVABLE);
        this.delegate = delegate;
    }

    @Override
    public long getPartitionId(R row) {
        return delegate.getPartitionId(row);
    }

    @Override
    public long getFirstKey(R row) {
        return delegate.getFirstKey(row);
    }

    @Override
    public long getSecondKey(R row) {
        return delegate.getSecondKey(row);
    }

    @Override
    public Object[] getKey(R row) {
        return delegate.getKey(row);
    }

    @Override
    public R decodeColumns(Object[] key, ByteReader reader) {
        return delegate.decodeColumns(key, reader);
    }

    @Override
    public long measureMaxBytes(R row) {
        return delegate.measureMaxBytes(row);
    }

    @Override
    public boolean hasSameMaxBytes(R row, R measuredRow) {
        return delegate.hasSameMaxBytes(row, measuredRow);
    }

    @Override
    public R copyValue(R row) {
        return delegate.copyValue(row);
    }

    @Override
    public R copyRow(R row) {
        return delegate.copyRow(row);
    }
}
