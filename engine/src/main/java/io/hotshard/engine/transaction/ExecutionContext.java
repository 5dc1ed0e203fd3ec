package io.hotshard.engine.transaction;

import io.hotshard.api.AbstractTransactionContext;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.EncodedKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution's access to the shard's {@link Transaction}. It is never reused, because a forked task or a static field can retain
 * it until a later execution on the same thread. The superclass checks the thread before it calls a protected method.
 */
final class ExecutionContext extends AbstractTransactionContext implements SystemFunctions.Host {
    private final Transaction transaction;

    ExecutionContext(Transaction transaction, EncodedKey keyBuffer) {
        super(keyBuffer);
        this.transaction = transaction;
    }

    /** Refuses all further accesses. The writes stay in the transaction. */
    void endExecution() {
        refuseAccesses();
    }

    @Override
    protected @Nullable ByteReader readEncodedRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        return transaction.readEncodedRow(table, partitionId, firstKey, secondKey);
    }

    @Override
    protected <R extends Record> void putRow(Table<R> table, long partitionId, long firstKey, long secondKey, R row) {
        transaction.putRow(table, partitionId, firstKey, secondKey, row);
    }

    @Override
    protected <R extends Record> @Nullable R getRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, @Nullable EncodedKey key) {
        return transaction.getRow(table, partitionId, firstKey, secondKey, key);
    }

    @Override
    protected void deleteRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        transaction.deleteRow(table, partitionId, firstKey, secondKey);
    }

    @Override
    protected void prefetchRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        transaction.prefetchRow(table, partitionId, firstKey, secondKey);
    }

    @Override
    protected <R extends Record> List<R> scanRows(
            Table<R> table, long partitionId, long firstKey, long secondKey, @Nullable EncodedKey startKey, int limit) {
        return transaction.scanRows(table, partitionId, firstKey, secondKey, startKey, limit);
    }

    @Override
    public long getTimeMs() {
        return requireTransaction().getTimeMs();
    }

    @Override
    public long getTransactionId() {
        return requireTransaction().getTransactionId();
    }

    @Override
    public <A extends Record> ScheduledCall schedule(long timeMs, TransactionFunction<A, ?> function, A arguments) {
        return requireTransaction().schedule(timeMs, function, arguments);
    }

    @Override
    public void cancel(ScheduledCall call) {
        requireTransaction().cancel(call);
    }

    @Override
    public SystemFunctions.ImportResult importRows(SystemFunctions.RowBatch batch) {
        return requireTransaction().importRows(batch);
    }

    @Override
    public SystemFunctions.DeletionResult deleteRows(SystemFunctions.DeletionStep step) {
        return requireTransaction().deleteRows(step);
    }

    private Transaction requireTransaction() {
        checkCallingThread();
        return transaction;
    }
}
