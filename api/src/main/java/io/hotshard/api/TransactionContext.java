package io.hotshard.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function's access to the database, valid until the function returns. Reads see the function's own writes. All
 * writes take effect together if the function returns {@link Result#ok} or {@link Result#rejectAndCommit}, and not at
 * all otherwise.
 *
 * <p>A function can access any row of its home partition, and rows of lendable tables in any partition. A lendable
 * row that is on another shard reads as absent; that execution is then discarded, whatever it returns or throws, and
 * the function runs again once every row that it accessed is present.
 *
 * <p>Each method takes as many keys as the table has {@link Key} components, and throws IllegalArgumentException
 * otherwise. Only a scan can omit keys. The overloads that take objects serve tables with a String, UUID or byte[] in their
 * key. Each argument must have its component's type, and equality is exact.
 */
public interface TransactionContext {
    /** Returns the row with this key, or null. */
    <R extends Record> @Nullable R get(Table<R> table, long partitionId, long firstKey, long secondKey);

    <R extends Record> @Nullable R get(Table<R> table, long partitionId, long key);

    <R extends Record> @Nullable R get(Table<R> table, long partitionId);

    <R extends Record> @Nullable R get(Table<R> table, Object partitionId, Object... keys);

    /**
     * Inserts row, or replaces the row with the same key. Throws IllegalStateException if another row's key has the same digests,
     * which for two given keys has a probability of at most 2^-64.
     */
    <R extends Record> void put(Table<R> table, R row);

    /** Deletes the row with this key, if there is one. */
    void delete(Table<?> table, long partitionId, long firstKey, long secondKey);

    void delete(Table<?> table, long partitionId, long key);

    void delete(Table<?> table, long partitionId);

    void delete(Table<?> table, Object partitionId, Object... keys);

    /** Returns up to limit rows of the home partition in the order of their {@link Key}s, starting at the given key inclusive. */
    <R extends Record> List<R> scan(Table<R> table, long partitionId, long firstKey, long secondKey, int limit);

    <R extends Record> List<R> scan(Table<R> table, long partitionId, long key, int limit);

    /** A null key starts at the first row: of the partition, or with the given first key. */
    <R extends Record> List<R> scan(
            Table<R> table, Object partitionId, @Nullable Object firstKey, @Nullable Object secondKey, int limit);

    <R extends Record> List<R> scan(Table<R> table, Object partitionId, @Nullable Object key, int limit);

    /** Without this overload, a call with a long partition ID and a boxed key would be ambiguous. */
    <R extends Record> List<R> scan(Table<R> table, long partitionId, @Nullable Object key, int limit);

    /** Names a lendable row that the function may access later, so that one round trip borrows it with the others. */
    void prefetch(Table<?> table, long partitionId, long firstKey, long secondKey);

    void prefetch(Table<?> table, long partitionId, long key);

    void prefetch(Table<?> table, long partitionId);

    void prefetch(Table<?> table, Object partitionId, Object... keys);

    /**
     * Returns the shard's logged time in milliseconds since the epoch. It decreases only if the clocks of all the shard's
     * replicas are over 60 s behind it, as after the correction of a majority that was ahead.
     */
    long getTimeMs();

    /**
     * Returns a positive ID of up to 63 bits that no other transaction of the home partition has. IDs increase in commit
     * order, with gaps.
     */
    long getTransactionId();

    /**
     * Runs function once, as its own transaction, when the logged time reaches timeMs. The home partition of
     * arguments must be the caller's.
     */
    <A extends Record> ScheduledCall schedule(long timeMs, TransactionFunction<A, ?> function, A arguments);

    /** Cancels a scheduled call of the home partition, unless it has run. */
    void cancel(ScheduledCall call);
}
