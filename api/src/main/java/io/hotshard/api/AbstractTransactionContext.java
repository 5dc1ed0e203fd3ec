package io.hotshard.api;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.EncodedKey;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.api.schema.Schema;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks and encodes the keys of each access, so that an implementation sees three integers, with 0 for an undeclared key. Where
 * those are digests, it compares the original keys: a row with other originals is neither read, nor deleted, nor replaced.
 */
public abstract class AbstractTransactionContext implements TransactionContext {
    private final EncodedKey encodedKey;

    /** Null after the execution. Another thread can read a stale value, but never itself. */
    private @Nullable Thread executingThread;
    /** False in a test double, which any thread can use. */
    private final boolean isThreadConfined;

    public AbstractTransactionContext() {
        encodedKey = new EncodedKey();
        isThreadConfined = false;
    }

    /** Permits accesses only on the current thread, until {@link #refuseAccesses}. Successive contexts can share keyBuffer. */
    protected AbstractTransactionContext(EncodedKey keyBuffer) {
        encodedKey = keyBuffer;
        executingThread = Thread.currentThread();
        isThreadConfined = true;
    }

    protected final void refuseAccesses() {
        executingThread = null;
    }

    /** Precedes each access, and throws IllegalStateException if the current thread must not use this context. */
    @SuppressWarnings("ReferenceEquality")
    protected final void checkCallingThread() {
        if (executingThread != Thread.currentThread() && isThreadConfined) {
            throw createThreadError();
        }
    }

    private static IllegalStateException createThreadError() {
        return new IllegalStateException(
                "a function's context is valid only during its call and on its thread, but thread "
                        + Thread.currentThread() + " has used it otherwise");
    }

    /** Accesses a row like {@link #getRow}, but returns its encoded value. Its columns can be older than the row's. */
    protected abstract @Nullable ByteReader readEncodedRow(
            Table<?> table, long partitionId, long firstKey, long secondKey);

    protected abstract <R extends Record> void putRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, R row);

    /** Returns null for a value for which {@link EncodedKey#collidesWithRow} of key is true. key is null if it has no digest. */
    protected abstract <R extends Record> @Nullable R getRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, @Nullable EncodedKey key);

    protected abstract void deleteRow(Table<?> table, long partitionId, long firstKey, long secondKey);

    protected abstract void prefetchRow(Table<?> table, long partitionId, long firstKey, long secondKey);

    /** Skips the rows for whose values {@link EncodedKey#collidesWithPartition} of startKey is true. It is null for integer keys. */
    protected abstract <R extends Record> List<R> scanRows(
            Table<R> table, long partitionId, long firstKey, long secondKey, @Nullable EncodedKey startKey, int limit);

    @Override
    public final <R extends Record> @Nullable R get(Table<R> table, long partitionId, long firstKey, long secondKey) {
        return getRow(requireIntegerKeys(table, 2), partitionId, firstKey, secondKey, null);
    }

    @Override
    public final <R extends Record> @Nullable R get(Table<R> table, long partitionId, long key) {
        return getRow(requireIntegerKeys(table, 1), partitionId, key, 0, null);
    }

    @Override
    public final <R extends Record> @Nullable R get(Table<R> table, long partitionId) {
        return getRow(requireIntegerKeys(table, 0), partitionId, 0, 0, null);
    }

    @Override
    public final <R extends Record> @Nullable R get(Table<R> table, Object partitionId, Object... keys) {
        EncodedKey key = encodeKey(table, partitionId, keys);
        return getRow(
                table,
                key.getPartitionId(),
                key.getFirstKey(),
                key.getSecondKey(),
                table.getKeyLayout().hasOriginals() ? key : null);
    }

    @Override
    public final <R extends Record> void put(Table<R> table, R row) {
        checkCallingThread();
        if (table.hasObjectKeys()) {
            putRowWithObjectKeys(table, row);
        } else {
            RowCodec<R> codec = table.getRowCodec();
            putRow(table, codec.getPartitionId(row), codec.getFirstKey(row), codec.getSecondKey(row), row);
        }
    }

    private <R extends Record> void putRowWithObjectKeys(Table<R> table, R row) {
        table.getKeyLayout().encodeKey(table.getRowCodec().getKey(row), encodedKey);
        if (hasCollision(table, encodedKey)) {
            throw new IllegalStateException("table " + table + " has another row whose key has the same digests, in "
                    + table.getPartitionKind() + ":" + encodedKey.getPartitionId());
        }
        putRow(table, encodedKey.getPartitionId(), encodedKey.getFirstKey(), encodedKey.getSecondKey(), row);
    }

    @Override
    public final void delete(Table<?> table, Object partitionId, Object... keys) {
        EncodedKey key = encodeKey(table, partitionId, keys);
        if (!hasCollision(table, key)) {
            deleteRow(table, key.getPartitionId(), key.getFirstKey(), key.getSecondKey());
        }
    }

    @Override
    public final void delete(Table<?> table, long partitionId, long firstKey, long secondKey) {
        deleteRow(requireIntegerKeys(table, 2), partitionId, firstKey, secondKey);
    }

    @Override
    public final void delete(Table<?> table, long partitionId, long key) {
        deleteRow(requireIntegerKeys(table, 1), partitionId, key, 0);
    }

    @Override
    public final void delete(Table<?> table, long partitionId) {
        deleteRow(requireIntegerKeys(table, 0), partitionId, 0, 0);
    }

    @Override
    public final void prefetch(Table<?> table, long partitionId, long firstKey, long secondKey) {
        prefetchRow(requireIntegerKeys(table, 2), partitionId, firstKey, secondKey);
    }

    @Override
    public final void prefetch(Table<?> table, long partitionId, long key) {
        prefetchRow(requireIntegerKeys(table, 1), partitionId, key, 0);
    }

    @Override
    public final void prefetch(Table<?> table, long partitionId) {
        prefetchRow(requireIntegerKeys(table, 0), partitionId, 0, 0);
    }

    @Override
    public final void prefetch(Table<?> table, Object partitionId, Object... keys) {
        EncodedKey key = encodeKey(table, partitionId, keys);
        prefetchRow(table, key.getPartitionId(), key.getFirstKey(), key.getSecondKey());
    }

    @Override
    public final <R extends Record> List<R> scan(
            Table<R> table, long partitionId, long firstKey, long secondKey, int limit) {
        return scanRows(requireIntegerKeys(table, 2), partitionId, firstKey, secondKey, null, limit);
    }

    @Override
    public final <R extends Record> List<R> scan(Table<R> table, long partitionId, long key, int limit) {
        if (table.hasObjectKeys()) {
            // The omitted second key can be the object.
            return scan(table, partitionId, Long.valueOf(key), limit);
        }
        requireKeyCount(table, getScanKeyCount(table));
        return scanRows(table, partitionId, key, Long.MIN_VALUE, null, limit);
    }

    @Override
    public final <R extends Record> List<R> scan(
            Table<R> table, Object partitionId, @Nullable Object firstKey, @Nullable Object secondKey, int limit) {
        requireKeyCount(table, 2);
        return secondKey == null || (firstKey == null && secondKey.equals(Long.MIN_VALUE))
                ? scan(table, partitionId, firstKey, limit)
                : scanFromKeys(table, partitionId, new @Nullable Object[] {firstKey, secondKey}, limit);
    }

    @Override
    public final <R extends Record> List<R> scan(Table<R> table, Object partitionId, @Nullable Object key, int limit) {
        requireKeyCount(table, getScanKeyCount(table));
        return scanFromKeys(table, partitionId, key == null ? new Object[0] : new Object[] {key}, limit);
    }

    @Override
    public final <R extends Record> List<R> scan(Table<R> table, long partitionId, @Nullable Object key, int limit) {
        return scan(table, Long.valueOf(partitionId), key, limit);
    }

    private <R extends Record> List<R> scanFromKeys(
            Table<R> table, Object partitionId, @Nullable Object[] keys, int limit) {
        table.getKeyLayout().encodeKey(partitionId, keys, encodedKey);
        return scanRows(
                table,
                encodedKey.getPartitionId(),
                encodedKey.getFirstKey(),
                encodedKey.getSecondKey(),
                encodedKey,
                limit);
    }

    /** The result is valid until the next access. */
    private EncodedKey encodeKey(Table<?> table, Object partitionId, Object[] keys) {
        requireKeyCount(table, Objects.requireNonNull(keys, "a key is null").length);
        table.getKeyLayout().encodeKey(partitionId, keys, encodedKey);
        return encodedKey;
    }

    private boolean hasCollision(Table<?> table, EncodedKey key) {
        if (!table.getKeyLayout().hasOriginals()) {
            return false;
        }
        ByteReader value = readEncodedRow(table, key.getPartitionId(), key.getFirstKey(), key.getSecondKey());
        return value != null && key.collidesWithRow(value);
    }

    /** A scan with one key can omit a second. */
    private static int getScanKeyCount(Table<?> table) {
        return Math.max(table.getKeyCount(), 1);
    }

    private <R extends Record> Table<R> requireIntegerKeys(Table<R> table, int keyCount) {
        requireKeyCount(table, keyCount);
        if (table.hasObjectKeys()) {
            throw createKeyTypeError(table);
        }
        return table;
    }

    /** Each access by key begins with this, so it also checks the thread. */
    private void requireKeyCount(Table<?> table, int keyCount) {
        checkCallingThread();
        if (keyCount != table.getKeyCount()) {
            throw createKeyCountError(table, keyCount);
        }
    }

    private static IllegalArgumentException createKeyTypeError(Table<?> table) {
        return new IllegalArgumentException("the call passes only integers, but the key of table " + table + " is "
                + Schema.describeTable(table).keys());
    }

    private static IllegalArgumentException createKeyCountError(Table<?> table, int keyCount) {
        return new IllegalArgumentException("the call passes keyCount=" + keyCount
                + " after the partition ID, but table " + table + " has " + table.getKeyCount() + " @Key components");
    }
}
