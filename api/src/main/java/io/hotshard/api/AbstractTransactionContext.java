package io.hotshard.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the number of keys in each access, so that an implementation sees two keys, with 0 for an undeclared one. */
public abstract class AbstractTransactionContext implements TransactionContext {
    protected abstract <R extends Record> @Nullable R getRow(
            Table<R> table, long partitionId, long firstKey, long secondKey);

    protected abstract void deleteRow(Table<?> table, long partitionId, long firstKey, long secondKey);

    protected abstract void prefetchRow(Table<?> table, long partitionId, long firstKey, long secondKey);

    protected abstract <R extends Record> List<R> scanRows(
            Table<R> table, long partitionId, long firstKey, long secondKey, int limit);

    @Override
    public final <R extends Record> @Nullable R get(Table<R> table, long partitionId, long firstKey, long secondKey) {
        return getRow(requireKeyCount(table, 2), partitionId, firstKey, secondKey);
    }

    @Override
    public final <R extends Record> @Nullable R get(Table<R> table, long partitionId, long key) {
        return getRow(requireKeyCount(table, 1), partitionId, key, 0);
    }

    @Override
    public final <R extends Record> @Nullable R get(Table<R> table, long partitionId) {
        return getRow(requireKeyCount(table, 0), partitionId, 0, 0);
    }

    @Override
    public final void delete(Table<?> table, long partitionId, long firstKey, long secondKey) {
        deleteRow(requireKeyCount(table, 2), partitionId, firstKey, secondKey);
    }

    @Override
    public final void delete(Table<?> table, long partitionId, long key) {
        deleteRow(requireKeyCount(table, 1), partitionId, key, 0);
    }

    @Override
    public final void delete(Table<?> table, long partitionId) {
        deleteRow(requireKeyCount(table, 0), partitionId, 0, 0);
    }

    @Override
    public final void prefetch(Table<?> table, long partitionId, long firstKey, long secondKey) {
        prefetchRow(requireKeyCount(table, 2), partitionId, firstKey, secondKey);
    }

    @Override
    public final void prefetch(Table<?> table, long partitionId, long key) {
        prefetchRow(requireKeyCount(table, 1), partitionId, key, 0);
    }

    @Override
    public final void prefetch(Table<?> table, long partitionId) {
        prefetchRow(requireKeyCount(table, 0), partitionId, 0, 0);
    }

    @Override
    public final <R extends Record> List<R> scan(
            Table<R> table, long partitionId, long firstKey, long secondKey, int limit) {
        return scanRows(requireKeyCount(table, 2), partitionId, firstKey, secondKey, limit);
    }

    @Override
    public final <R extends Record> List<R> scan(Table<R> table, long partitionId, long key, int limit) {
        return scanRows(
                table.getKeyCount() == 2 ? table : requireKeyCount(table, 1), partitionId, key, Long.MIN_VALUE, limit);
    }

    private static <R extends Record> Table<R> requireKeyCount(Table<R> table, int keyCount) {
        if (keyCount != table.getKeyCount()) {
            throw createKeyCountError(table, keyCount);
        }
        return table;
    }

    private static IllegalArgumentException createKeyCountError(Table<?> table, int keyCount) {
        return new IllegalArgumentException("the call passes keyCount=" + keyCount
                + " after the partition ID, but table " + table + " has " + table.getKeyCount() + " @Key components");
    }
}
