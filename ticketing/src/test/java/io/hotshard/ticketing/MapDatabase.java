package io.hotshard.ticketing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.AbstractTransactionContext;
import io.hotshard.api.Call;
import io.hotshard.api.Limits;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codec;
import io.hotshard.api.codec.EncodedKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Runs functions on a sorted map of encoded rows, by the contract of {@link TransactionContext}. Every partition but
 * the home partition is remote: its rows read as absent in the first execution that accesses them.
 */
final class MapDatabase extends AbstractTransactionContext {
    private record RowKey(int tableId, long partitionId, long firstKey, long secondKey) {}

    /** The work of one call. Only executionCount includes discarded executions. */
    static final class Cost {
        int executionCount;
        int getCount;
        int putCount;
        int writtenBytes;
    }

    private static final Comparator<RowKey> KEY_ORDER = Comparator.comparingInt(RowKey::tableId)
            .thenComparingLong(RowKey::partitionId)
            .thenComparingLong(RowKey::firstKey)
            .thenComparingLong(RowKey::secondKey);

    private final NavigableMap<RowKey, byte[]> rows = new TreeMap<>(KEY_ORDER);
    private final NavigableMap<ScheduledCall, Call<?, ?>> scheduledCalls =
            new TreeMap<>(Comparator.comparingLong(ScheduledCall::timeMs).thenComparingLong(ScheduledCall::callId));
    private final List<Runnable> undoLog = new ArrayList<>();
    private final Set<RowKey> borrowedKeys = new HashSet<>();
    private final Set<Long> unavailableFanIds = new HashSet<>();
    private long timeMs = 1_800_000_000_000L;
    private long lastId;
    private long transactionId;
    private long homeHash;
    private Cost cost = new Cost();

    /** Runs a call through its codecs. Returns null if it needs a row of an unavailable fan. */
    <A extends Record, V extends Record> Result<V> call(TransactionFunction<A, V> function, A arguments) {
        A decodedArguments = copyValue(function.getArgumentCodec(), arguments);
        homeHash = function.hashHomePartition(decodedArguments);
        transactionId = ++lastId;
        borrowedKeys.clear();
        for (int executionCount = 1; ; executionCount++) {
            cost = new Cost();
            cost.executionCount = executionCount;
            int borrowedCount = borrowedKeys.size();
            Result<V> result = executeOnce(() -> function.getBody().execute(this, decodedArguments), borrowedCount);
            if (borrowedKeys.stream().anyMatch(key -> unavailableFanIds.contains(key.partitionId()))) {
                return null;
            }
            if (borrowedKeys.size() == borrowedCount) {
                assertTrue(!function.isReadOnly() || cost.putCount == 0, function + " is read-only");
                return copyValue(function.getResultCodec(), result);
            }
        }
    }

    <A extends Record, V extends Record> List<Call<?, ?>> runCall(Call<A, V> call, Set<String> outcomes) {
        Result<V> result = call(call.function(), call.arguments());
        outcomes.add(call.function() + ":" + result.getStatus());
        return call.followUps().apply(result);
    }

    /** Advances the time and runs the scheduled calls that are due, except those that need an unavailable fan. */
    void advanceTime(long elapsedMs) {
        skipTime(elapsedMs);
        Map<ScheduledCall, Call<?, ?>> parkedCalls = new HashMap<>();
        while (!scheduledCalls.isEmpty() && scheduledCalls.firstKey().timeMs() <= timeMs) {
            Map.Entry<ScheduledCall, Call<?, ?>> entry = scheduledCalls.pollFirstEntry();
            if (!tryCall(entry.getValue())) {
                parkedCalls.put(entry.getKey(), entry.getValue());
            }
        }
        scheduledCalls.putAll(parkedCalls);
    }

    /** Advances the time without running scheduled calls. */
    void skipTime(long elapsedMs) {
        timeMs += elapsedMs;
    }

    Set<Long> getUnavailableFanIds() {
        return unavailableFanIds;
    }

    Cost getLastCost() {
        return cost;
    }

    int getScheduledCallCount() {
        return scheduledCalls.size();
    }

    int getRowCount() {
        return rows.size();
    }

    <R extends Record> List<R> exportTable(Table<R> table) {
        return readRows(
                table,
                new RowKey(table.getId(), Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE),
                Long.MAX_VALUE,
                Integer.MAX_VALUE);
    }

    @Override
    protected <R extends Record> R getRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, EncodedKey encodedKey) {
        cost.getCount++;
        RowKey key = new RowKey(table.getId(), partitionId, firstKey, secondKey);
        int borrowedCount = borrowedKeys.size();
        prefetchRow(table, partitionId, firstKey, secondKey);
        byte[] value = borrowedKeys.size() == borrowedCount ? rows.get(key) : null;
        return value == null ? null : decodeRow(table, key, value);
    }

    @Override
    protected ByteReader readEncodedRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        throw new AssertionError("table " + table + " has keys that are not integers");
    }

    @Override
    protected <R extends Record> void putRow(Table<R> table, long partitionId, long firstKey, long secondKey, R row) {
        ByteWriter writer = new ByteWriter();
        table.getRowCodec().encodeValue(row, writer);
        writeRow(table, new RowKey(table.getId(), partitionId, firstKey, secondKey), writer.toByteArray());
    }

    @Override
    protected void deleteRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        writeRow(table, new RowKey(table.getId(), partitionId, firstKey, secondKey), null);
    }

    @Override
    protected <R extends Record> List<R> scanRows(
            Table<R> table, long partitionId, long firstKey, long secondKey, EncodedKey startKey, int limit) {
        assertEquals(homeHash, table.getPartitionKind().hashPartition(partitionId), "scan outside the home partition");
        return readRows(table, new RowKey(table.getId(), partitionId, firstKey, secondKey), partitionId, limit);
    }

    @Override
    protected void prefetchRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        if (table.getPartitionKind().hashPartition(partitionId) != homeHash) {
            assertTrue(table.isLendable(), table + " is not lendable");
            borrowedKeys.add(new RowKey(table.getId(), partitionId, firstKey, secondKey));
        }
    }

    @Override
    public long getTimeMs() {
        return timeMs;
    }

    @Override
    public long getTransactionId() {
        return transactionId;
    }

    @Override
    public <A extends Record> ScheduledCall schedule(long callTimeMs, TransactionFunction<A, ?> function, A arguments) {
        assertEquals(homeHash, function.hashHomePartition(arguments), "call outside the home partition");
        ScheduledCall scheduledCall = new ScheduledCall(callTimeMs, ++lastId);
        replaceEntry(scheduledCalls, scheduledCall, new Call<>(function, arguments));
        return scheduledCall;
    }

    @Override
    public void cancel(ScheduledCall call) {
        replaceEntry(scheduledCalls, call, null);
    }

    private <V extends Record> Result<V> executeOnce(Supplier<Result<V>> execution, int borrowedCount) {
        try {
            Result<V> result = execution.get();
            if (result.commitsWrites() && borrowedKeys.size() == borrowedCount) {
                undoLog.clear();
            }
            return result;
        } finally {
            Collections.reverse(undoLog);
            undoLog.forEach(Runnable::run);
            undoLog.clear();
        }
    }

    private <A extends Record> boolean tryCall(Call<A, ?> call) {
        return call(call.function(), call.arguments()) != null;
    }

    /** Checks the limits strictly: a rewritten row counts again, and so does its key. */
    private void writeRow(Table<?> table, RowKey key, byte[] value) {
        prefetchRow(table, key.partitionId(), key.firstKey(), key.secondKey());
        int valueBytes = value == null ? 0 : value.length;
        cost.putCount++;
        cost.writtenBytes += valueBytes;
        assertTrue(valueBytes <= Limits.MAX_ROW_BYTES, "row bytes");
        assertTrue(cost.putCount <= Limits.MAX_WRITE_SET_ROWS, "write set rows");
        assertTrue(cost.writtenBytes + 32 * cost.putCount <= Limits.MAX_WRITE_SET_BYTES, "write set bytes");
        replaceEntry(rows, key, value);
    }

    private <K, V> void replaceEntry(Map<K, V> map, K key, V value) {
        V oldValue = map.get(key);
        map.compute(key, (unusedKey, unusedValue) -> value);
        undoLog.add(() -> map.compute(key, (unusedKey, unusedValue) -> oldValue));
    }

    private <R extends Record> List<R> readRows(Table<R> table, RowKey fromKey, long lastPartitionId, int limit) {
        RowKey lastKey = new RowKey(table.getId(), lastPartitionId, Long.MAX_VALUE, Long.MAX_VALUE);
        List<R> result = new ArrayList<>();
        for (Map.Entry<RowKey, byte[]> entry :
                rows.subMap(fromKey, true, lastKey, true).entrySet()) {
            if (result.size() == limit) {
                break;
            }
            result.add(decodeRow(table, entry.getKey(), entry.getValue()));
        }
        return result;
    }

    private static <R extends Record> R decodeRow(Table<R> table, RowKey key, byte[] value) {
        return table.getRowCodec().decodeRow(key.partitionId(), key.firstKey(), key.secondKey(), new ByteReader(value));
    }

    private static <T> T copyValue(Codec<T> codec, T value) {
        ByteWriter writer = new ByteWriter();
        codec.encode(value, writer);
        return codec.decode(new ByteReader(writer.toByteArray()));
    }
}
