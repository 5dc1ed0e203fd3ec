package io.hotshard.engine.transaction;

import io.hotshard.api.AbstractTransactionContext;
import io.hotshard.api.Catalog;
import io.hotshard.api.Limits;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.call.FunctionCall;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.transaction.LendableAccesses.Access;
import io.hotshard.engine.transaction.WriteSet.Write;
import io.hotshard.storage.rows.RowStore;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The context of the running function: the shard's rows under a private write set. Reused for every call. */
public final class Transaction extends AbstractTransactionContext {
    private final RowStore rows;
    private final ShardMetadata metadata;
    private final Loans loans;
    private final ScheduledCallEncoder scheduler;
    private final RowCache rowCache;
    private final WriteSet writeSet = new WriteSet();
    private final UnknownFields unknownFields = new UnknownFields();
    private final ColdAccesses coldAccesses = new ColdAccesses();
    private final LendableAccesses lendableAccesses;
    private final ByteWriter storedValue = new ByteWriter();
    private final ByteReader valueReader = new ByteReader();

    private @Nullable Catalog catalog;
    private @Nullable FunctionCall call;
    private long homeHash;
    private boolean readOnly;
    private boolean bulk;
    private int scannedRowCount;

    public Transaction(
            RowStore rows, ShardMetadata metadata, Loans loans, ScheduledCallEncoder scheduler, RowCache rowCache) {
        this.rows = rows;
        this.metadata = metadata;
        this.loans = loans;
        this.scheduler = scheduler;
        this.rowCache = rowCache;
        this.lendableAccesses = new LendableAccesses(loans);
    }

    void begin(FunctionCall newCall) {
        rowCache.rollBackChanges();
        // Each version of the application has its own record classes.
        if (catalog != newCall.catalog || rowCache.isFull()) {
            catalog = newCall.catalog;
            rowCache.clear();
        }
        call = newCall;
        homeHash = newCall.partitionHash;
        readOnly = newCall.function.isReadOnly();
        bulk = newCall.function.isBulk();
        writeSet.clear();
        unknownFields.clear();
        coldAccesses.clear();
        lendableAccesses.reset();
        scannedRowCount = 0;
    }

    public LendableAccesses getLendableAccesses() {
        return lendableAccesses;
    }

    public ColdAccesses getColdAccesses() {
        return coldAccesses;
    }

    public WriteSet getWriteSet() {
        return writeSet;
    }

    @Override
    protected <R extends Record> @Nullable R getRow(Table<R> table, long partitionId, long firstKey, long secondKey) {
        RowCache.Entry entry = findCacheEntry(table, partitionId, firstKey, secondKey);
        return entry != null ? RowCache.readRow(table, entry) : readEncodedRow(table, partitionId, firstKey, secondKey);
    }

    @Override
    public <R extends Record> void put(Table<R> table, R row) {
        RowCodec<R> codec = table.getRowCodec();
        long partitionId = codec.getPartitionId(row);
        long firstKey = codec.getFirstKey(row);
        long secondKey = codec.getSecondKey(row);
        RowCache.Entry entry = findCacheEntry(table, partitionId, firstKey, secondKey);
        if (entry == null || readOnly || !rowCache.tryReplaceRow(entry, codec, row)) {
            putEncodedRow(table, partitionId, firstKey, secondKey, row);
            invalidateCacheEntry(entry);
        }
    }

    private RowCache.@Nullable Entry findCacheEntry(Table<?> table, long partitionId, long firstKey, long secondKey) {
        RowCache.Entry entry = rowCache.findEntry(table, partitionId, firstKey, secondKey);
        if (entry != null && entry.partitionHash != homeHash) {
            checkForeignAccess(table, entry.partitionHash, partitionId);
        }
        return entry;
    }

    /** Follows each write of a row to the write set. */
    private void invalidateCacheEntry(RowCache.@Nullable Entry entry) {
        if (entry != null) {
            rowCache.invalidateRow(entry);
        }
    }

    private <R extends Record> @Nullable R readEncodedRow(
            Table<R> table, long partitionId, long firstKey, long secondKey) {
        long partitionHash = resolvePartition(table, partitionId);
        Access access = accessIfLendable(table, partitionHash, firstKey, secondKey);
        Write write = writeSet.findWrite(partitionHash, table.getId(), firstKey, secondKey);
        if (write != null) {
            return readWrite(table, partitionId, write);
        }
        ByteReader value = readValue(access, partitionHash, table.getId(), firstKey, secondKey);
        if (partitionHash != homeHash) {
            coldAccesses.recordForeignPartition(table.getId(), partitionId);
        } else if (table.getKeyCount() > 0) {
            coldAccesses.recordHomeRow(table.getId(), firstKey, secondKey);
        }
        if (value == null) {
            return null;
        }
        R row = decodeRow(table, partitionId, firstKey, secondKey, value);
        if (!table.isLendable() && unknownFields.isEmpty()) {
            rowCache.offerRow(table, partitionId, partitionHash, firstKey, secondKey, row);
        }
        return row;
    }

    private <R extends Record> void putEncodedRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, R row) {
        long partitionHash = resolveWrittenPartition(table, partitionId);
        ByteWriter values = writeSet.getValues();
        int offset = values.getLength();
        table.getRowCodec().encodeValue(row, values);
        if (!unknownFields.isEmpty()) {
            unknownFields.appendFields(new RowKey(partitionHash, table.getId(), firstKey, secondKey), values);
        }
        int length = values.getLength() - offset;
        if (length > Limits.MAX_ROW_BYTES) {
            throw WriteSet.createLimitError(
                    "a row of table " + table + " has " + length + " bytes; the limit is " + Limits.MAX_ROW_BYTES);
        }
        writeRow(table, partitionHash, firstKey, secondKey, offset, length);
    }

    @Override
    protected void deleteRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        long partitionHash = resolveWrittenPartition(table, partitionId);
        writeRow(table, partitionHash, firstKey, secondKey, 0, WriteSet.DELETED);
        invalidateCacheEntry(rowCache.findEntry(table, partitionId, firstKey, secondKey));
        if (!unknownFields.isEmpty()) {
            unknownFields.removeFields(new RowKey(partitionHash, table.getId(), firstKey, secondKey));
        }
    }

    @Override
    protected <R extends Record> List<R> scanRows(
            Table<R> table, long partitionId, long firstKey, long secondKey, int limit) {
        long partitionHash = resolvePartition(table, partitionId);
        requireHome(table, partitionHash, partitionId);
        if (limit < 1) {
            throw new IllegalArgumentException("limit=" + limit + " of a scan is not positive");
        }
        RowKey startKey = new RowKey(partitionHash, table.getId(), firstKey, secondKey);
        List<R> found = TableScan.readRows(
                rows,
                writeSet.listWritesFrom(startKey),
                startKey,
                Math.min(limit, Limits.MAX_SCANNED_ROWS + 1),
                write -> readWrite(table, partitionId, write),
                (rowFirstKey, rowSecondKey, value, length) -> {
                    RowCache.Entry entry = rowCache.findEntry(table, partitionId, rowFirstKey, rowSecondKey);
                    return entry != null
                            ? RowCache.readRow(table, entry)
                            : decodeRow(
                                    table, partitionId, rowFirstKey, rowSecondKey, valueReader.wrap(value, 0, length));
                });
        scannedRowCount += found.size();
        if (scannedRowCount > Limits.MAX_SCANNED_ROWS) {
            throw WriteSet.createLimitError("the function scans more than " + Limits.MAX_SCANNED_ROWS + " rows");
        }
        if (table.isLendable()) {
            RowCodec<R> codec = table.getRowCodec();
            lendableAccesses.accessRange(
                    startKey,
                    found.size() == limit
                            ? createKey(
                                    table,
                                    partitionId,
                                    codec.getFirstKey(found.getLast()),
                                    codec.getSecondKey(found.getLast()))
                            : startKey.getTableEnd());
        }
        return Collections.unmodifiableList(found);
    }

    @Override
    protected void prefetchRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        accessIfLendable(table, resolvePartition(table, partitionId), firstKey, secondKey);
    }

    @Override
    public long getTimeMs() {
        return metadata.observeTimeMs();
    }

    @Override
    public long getTransactionId() {
        FunctionCall writingCall = requireWritingCall();
        if (writingCall.transactionId == 0) {
            writingCall.transactionId = metadata.allocateId();
        }
        return writingCall.transactionId;
    }

    @Override
    public <A extends Record> ScheduledCall schedule(long timeMs, TransactionFunction<A, ?> function, A arguments) {
        FunctionCall caller = requireWritingCall();
        if (caller.catalog.findFunction(function.getId()) != function) {
            throw new IllegalArgumentException("function " + function + " is not one of the application's functions");
        }
        if (function.isBulk()) {
            throw new IllegalArgumentException("bulk function " + function + " cannot be scheduled");
        }
        if (function.hashHomePartition(arguments) != caller.partitionHash) {
            throw new IllegalArgumentException("scheduled function " + function + " has another home partition");
        }
        ByteWriter values = writeSet.getValues();
        int offset = values.getLength();
        ScheduledCall scheduled = scheduler.encodeCall(timeMs, caller.partitionHash, function, arguments, values);
        writeScheduledCall(scheduled, offset, values.getLength() - offset);
        return scheduled;
    }

    @Override
    public void cancel(ScheduledCall scheduled) {
        requireWritingCall();
        long systemHash = SystemTables.PARTITION_HASH;
        Write write =
                writeSet.findWrite(systemHash, SystemTables.SCHEDULED_CALLS, scheduled.timeMs(), scheduled.callId());
        ByteReader value = write != null
                ? readWrittenValue(write)
                : readValue(
                        LendableAccesses.NO_ACCESS,
                        systemHash,
                        SystemTables.SCHEDULED_CALLS,
                        scheduled.timeMs(),
                        scheduled.callId());
        if (value != null && SystemTables.readHomeHash(value.getArray(), value.getPosition()) == homeHash) {
            writeScheduledCall(scheduled, 0, WriteSet.DELETED);
        }
    }

    private void writeScheduledCall(ScheduledCall scheduled, int offset, int length) {
        writeSet.addWrite(
                SystemTables.PARTITION_HASH,
                SystemTables.SCHEDULED_CALLS,
                scheduled.timeMs(),
                scheduled.callId(),
                offset,
                length);
    }

    private void writeRow(Table<?> table, long partitionHash, long firstKey, long secondKey, int offset, int length) {
        Access access = accessIfLendable(table, partitionHash, firstKey, secondKey);
        Write write = writeSet.addWrite(partitionHash, table.getId(), firstKey, secondKey, offset, length);
        write.borrowedRow = access.borrowedRow;
    }

    private <R extends Record> @Nullable R readWrite(Table<R> table, long partitionId, Write write) {
        ByteReader value = readWrittenValue(write);
        return value == null ? null : decodeRow(table, partitionId, write.firstKey, write.secondKey, value);
    }

    private <R extends Record> R decodeRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, ByteReader value) {
        R row = table.getRowCodec().decodeRow(partitionId, firstKey, secondKey, value);
        if (value.hasRemaining()) {
            unknownFields.retainFields(createKey(table, partitionId, firstKey, secondKey), value);
        }
        return row;
    }

    private static RowKey createKey(Table<?> table, long partitionId, long firstKey, long secondKey) {
        return new RowKey(table.getPartitionKind().hashPartition(partitionId), table.getId(), firstKey, secondKey);
    }

    private @Nullable ByteReader readValue(
            Access access, long partitionHash, int tableId, long firstKey, long secondKey) {
        if (access.isMissing) {
            return null;
        }
        if (access.borrowedRow != null) {
            return access.borrowedRow.readValue(valueReader);
        }
        int length = readStored(partitionHash, tableId, firstKey, secondKey);
        return length == RowStore.ABSENT ? null : valueReader.wrap(storedValue.getArray(), 0, length);
    }

    private @Nullable ByteReader readWrittenValue(Write write) {
        return write.length == WriteSet.DELETED
                ? null
                : valueReader.wrap(writeSet.getValues().getArray(), write.offset, write.length);
    }

    private int readStored(long partitionHash, int tableId, long firstKey, long secondKey) {
        storedValue.clear();
        return rows.get(partitionHash, tableId, firstKey, secondKey, storedValue);
    }

    private long resolveWrittenPartition(Table<?> table, long partitionId) {
        requireWritingCall();
        return resolvePartition(table, partitionId);
    }

    /** Returns the partition's hash. The rule is the same wherever the partition is placed. */
    private long resolvePartition(Table<?> table, long partitionId) {
        if (getCall().catalog.findTable(table.getId()) != table) {
            throw new IllegalArgumentException("table " + table + " is not one of the application's tables");
        }
        long partitionHash = table.getPartitionKind().hashPartition(partitionId);
        if (partitionHash != homeHash) {
            checkForeignAccess(table, partitionHash, partitionId);
        }
        return partitionHash;
    }

    private void checkForeignAccess(Table<?> table, long partitionHash, long partitionId) {
        if (bulk) {
            if (!loans.isOwned(partitionHash)) {
                throw WriteSet.createLimitError(
                        table.getPartitionKind() + ":" + partitionId + " is not on the home partition's shard");
            }
        } else if (!table.isLendable()) {
            requireHome(table, partitionHash, partitionId);
        }
    }

    private void requireHome(Table<?> table, long partitionHash, long partitionId) {
        if (partitionHash != homeHash) {
            throw new IllegalArgumentException(table.getPartitionKind() + ":" + partitionId
                    + " is not the home partition, so table " + table + " can be accessed there only by key, and only"
                    + " if it is lendable");
        }
    }

    private Access accessIfLendable(Table<?> table, long partitionHash, long firstKey, long secondKey) {
        // A bulk function waits only for the rows that are lent, so only those count toward MAX_LENDABLE_ROWS.
        boolean isTracked = table.isLendable()
                && (!bulk || !loans.tryAccessOwnedRow(partitionHash, table.getId(), firstKey, secondKey));
        return isTracked
                ? lendableAccesses.accessRow(partitionHash, table.getId(), firstKey, secondKey)
                : LendableAccesses.NO_ACCESS;
    }

    private FunctionCall requireWritingCall() {
        if (readOnly) {
            throw new IllegalStateException("function " + getCall().function + " is declared read-only");
        }
        return getCall();
    }

    private FunctionCall getCall() {
        return Objects.requireNonNull(call);
    }
}
