package io.hotshard.engine.transaction;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Limits;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.EncodedKey;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.engine.batch.ScheduledCallHeader;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.protocol.CallError;
import io.hotshard.storage.rows.RowStore;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The shard's rows under the running function's private write set. Reused for every call, so functions get an {@link ExecutionContext}. */
public final class Transaction {
    private final RowStore rows;
    private final ShardMetadata metadata;
    private final LoanManager loans;
    private final ScheduledCallEncoder scheduler;
    private final RowCache rowCache;
    private final DeletionLimit deletionLimit;
    private final AccessSet accessSet = new AccessSet();
    private final ByteWriter values = accessSet.getValues();
    private final UnknownFields unknownFields;
    private final ColdAccesses coldAccesses = new ColdAccesses();
    private final LendableAccesses lendableAccesses;
    private final ByteWriter storedValue = new ByteWriter();
    private final ByteReader valueReader = new ByteReader();
    private final EncodedKey keyBuffer = new EncodedKey();

    private @Nullable Catalog catalog;
    private @Nullable TransactionCall call;

    private long homeHash;
    private boolean readOnly;
    private boolean bulk;
    private int scannedRowCount;
    private int scheduledCallCount;
    private long predictedTimeMs = Long.MIN_VALUE;
    /** Whether the write set has come near its limits, and so holds all writes. */
    private boolean bypassesCache;

    private boolean hasReplacedRowOfId;
    private @Nullable CallError decodingFailure;

    public Transaction(
            RowStore rows,
            ShardMetadata metadata,
            LoanManager loans,
            ScheduledCallEncoder scheduler,
            RowCache rowCache,
            DeletionLimit deletionLimit) {
        this.rows = rows;
        this.metadata = metadata;
        this.loans = loans;
        this.scheduler = scheduler;
        this.rowCache = rowCache;
        this.unknownFields = new UnknownFields(metadata.getLineage());
        this.deletionLimit = deletionLimit;
        this.lendableAccesses = new LendableAccesses(loans, accessSet);
    }

    void begin(TransactionCall newCall) {
        rowCache.rollBackChanges();
        // Each version of the application has its own record classes.
        if (catalog != newCall.catalog || rowCache.isFull()) {
            catalog = newCall.catalog;
            unknownFields.setCatalog(catalog);
            rowCache.clear();
        }
        call = newCall;
        if (!newCall.keepsTransactionId) {
            newCall.transactionId = 0;
        }
        homeHash = newCall.partitionHash;
        readOnly = newCall.function.isReadOnly();
        bulk = newCall.function.isBulk();
        accessSet.clear();
        unknownFields.clear();
        coldAccesses.clear();
        lendableAccesses.reset();
        scannedRowCount = 0;
        scheduledCallCount = 0;
        bypassesCache = false;
        hasReplacedRowOfId = false;
        decodingFailure = null;
    }

    ExecutionContext createContext() {
        return new ExecutionContext(this, keyBuffer);
    }

    /** Shows a future time to the functions that execution runs. The caller must discard their writes and results. */
    public <T> T runAtPredictedTime(long timeMs, Supplier<T> execution) {
        predictedTimeMs = timeMs;
        try {
            return execution.get();
        } finally {
            predictedTimeMs = Long.MIN_VALUE;
        }
    }

    public LendableAccesses getLendableAccesses() {
        return lendableAccesses;
    }

    /** Returns whether the execution has put a row that existed before it, although the key is that of its transaction ID. */
    public boolean hasReplacedRowOfId() {
        return hasReplacedRowOfId;
    }

    /** Returns why this version could not decode or reach a row, even if the function caught that, or null. */
    @Nullable
    CallError getDecodingFailure() {
        return decodingFailure;
    }

    /** See {@link DeletionLimit#checkWrites}. */
    void checkWrites() {
        deletionLimit.checkWrites(accessSet);
    }

    public ColdAccesses getColdAccesses() {
        return coldAccesses;
    }

    public AccessSet getAccessSet() {
        return accessSet;
    }

    /** Forgets the last execution, and keeps about maxBytes for the accesses of the next one. */
    public void trimBuffers(int maxBytes) {
        accessSet.trimBuffers(maxBytes);
    }

    <R extends Record> @Nullable R getRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, @Nullable EncodedKey key) {
        if (table.isLendable()) {
            return decodeRow(
                    table,
                    partitionId,
                    firstKey,
                    secondKey,
                    hideOtherRow(key, readLendableValue(table, partitionId, firstKey, secondKey)));
        }
        RowCache.Entry entry = findCacheEntry(table, partitionId, firstKey, secondKey);
        if (entry == null) {
            return readUncachedRow(table, partitionId, firstKey, secondKey, key);
        }
        // A cached row has the originals of its stored value.
        return key != null && hideOtherRow(key, readEncodedRow(table, partitionId, firstKey, secondKey)) == null
                ? null
                : RowCache.readRow(table, entry);
    }

    /** Returns null if value belongs to another row with the digests of key. */
    private static @Nullable ByteReader hideOtherRow(@Nullable EncodedKey key, @Nullable ByteReader value) {
        return key != null && value != null && key.collidesWithRow(value) ? null : value;
    }

    @Nullable
    ByteReader readEncodedRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        RowAccess access = table.isLendable()
                ? accessLendableRow(table, partitionId, firstKey, secondKey)
                : findAccess(table, partitionId, firstKey, secondKey);
        return access != null
                ? readValue(access)
                : readStoredValue(resolvePartition(table, partitionId), table.getId(), firstKey, secondKey);
    }

    <R extends Record> void putRow(Table<R> table, long partitionId, long firstKey, long secondKey, R row) {
        RowCodec<R> codec = table.getRowCodec();
        RowCache.Entry entry = findCacheEntry(table, partitionId, firstKey, secondKey);
        if (entry == null || readOnly || bypassesCache || !rowCache.tryReplaceRow(entry, codec, row)) {
            int offset = values.getLength();
            RowEncoder.encodeRow(table, row, values);
            appendUnknownFields(table, partitionId, firstKey, secondKey, row, offset);
            putEncodedRow(table, partitionId, firstKey, secondKey, prepareWrite(offset));
            invalidateCacheEntry(entry);
        }
        long id = getCall().transactionId;
        if (id != 0 && !hasReplacedRowOfId) {
            hasReplacedRowOfId = isStoredRowOfId(table, partitionId, firstKey, secondKey, id);
        }
    }

    /** The execution must have put the row. */
    private boolean isStoredRowOfId(Table<?> table, long partitionId, long firstKey, long secondKey, long id) {
        if (IdKeys.isKeyOfId(firstKey, id) || IdKeys.isKeyOfId(secondKey, id) || IdKeys.isKeyOfId(partitionId, id)) {
            return hasStoredRow(table, partitionId, firstKey, secondKey);
        }
        return table.getKeyLayout().hasOriginals()
                && hasStoredRow(table, partitionId, firstKey, secondKey)
                && IdKeys.hasIdInStringKey(
                        Objects.requireNonNull(readEncodedRow(table, partitionId, firstKey, secondKey)), id);
    }

    /** Ignores this execution's writes. */
    private boolean hasStoredRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        RowAccess access = findAccess(table, partitionId, firstKey, secondKey);
        if (access == null) {
            // The put has replaced a cached row.
            return true;
        }
        return access.borrowedRow != null
                ? access.borrowedRow.getValueLength(access) != RowStore.ABSENT
                : !access.isMissing
                        && rows.get(access.partitionHash, access.tableId, firstKey, secondKey, null) != RowStore.ABSENT;
    }

    /** The encoding of row is the end of values from offset on. */
    private void appendUnknownFields(
            Table<?> table, long partitionId, long firstKey, long secondKey, Record row, int offset) {
        if (!unknownFields.isEmpty()
                && !unknownFields.tryAppendFields(
                        table, createKey(table, partitionId, firstKey, secondKey), row, values, offset)) {
            decodingFailure = FunctionRunner.describeUnknownSchema(getCall().catalog, table);
            throw new IllegalStateException(decodingFailure.message());
        }
    }

    /**
     * Precedes each write to the write set, whose value is the end of values from offset on. Near the limits, it moves the
     * rows that the function has put in the cache there, so that they count too. Returns the value's new offset.
     */
    private int prepareWrite(int offset) {
        return bypassesCache || !accessSet.isNearLimit(values.getLength() - offset, RowCache.MAX_CHANGED_ENTRIES + 1)
                ? offset
                : moveCachedWrites(offset);
    }

    private int moveCachedWrites(int offset) {
        byte[] value = Arrays.copyOfRange(values.getArray(), offset, values.getLength());
        values.truncate(offset);
        for (RowCache.Entry entry : rowCache.listReplacedEntries()) {
            int entryOffset = values.getLength();
            rowCache.writeValue(entry, values);
            putEncodedRow(entry.table, entry.partitionId, entry.firstKey, entry.secondKey, entryOffset);
            invalidateCacheEntry(entry);
        }
        bypassesCache = true;
        values.writeBytes(value);
        return values.getLength() - value.length;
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

    private @Nullable ByteReader readLendableValue(Table<?> table, long partitionId, long firstKey, long secondKey) {
        RowAccess access = accessLendableRow(table, partitionId, firstKey, secondKey);
        recordColdAccess(table, partitionId, access.partitionHash, firstKey, secondKey);
        return readValue(access);
    }

    private <R extends Record> @Nullable R readUncachedRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, @Nullable EncodedKey key) {
        RowAccess access = findAccess(table, partitionId, firstKey, secondKey);
        if (access != null) {
            return decodeRow(table, partitionId, firstKey, secondKey, hideOtherRow(key, readValue(access)));
        }
        long partitionHash = resolvePartition(table, partitionId);
        recordColdAccess(table, partitionId, partitionHash, firstKey, secondKey);
        ByteReader value = readStoredValue(partitionHash, table.getId(), firstKey, secondKey);
        R row = decodeRow(table, partitionId, firstKey, secondKey, hideOtherRow(key, value));
        if (row != null && unknownFields.isEmpty()) {
            rowCache.offerRow(table, partitionId, partitionHash, firstKey, secondKey, row);
        }
        return row;
    }

    private void recordColdAccess(Table<?> table, long partitionId, long partitionHash, long firstKey, long secondKey) {
        if (partitionHash != homeHash) {
            coldAccesses.recordForeignPartition(table.getId(), partitionId);
        } else if (table.getKeyCount() > 0) {
            coldAccesses.recordHomeRow(table.getId(), firstKey, secondKey);
        }
    }

    /** The row's value is the end of values from offset on. */
    private void putEncodedRow(Table<?> table, long partitionId, long firstKey, long secondKey, int offset) {
        RowAccess access = accessWrittenRow(table, partitionId, firstKey, secondKey);
        int length = values.getLength() - offset;
        if (length > Limits.MAX_ROW_BYTES) {
            values.truncate(offset);
            throw AccessSet.createLimitError("a row of table " + access.table + " has " + length
                    + " bytes; the limit is " + Limits.MAX_ROW_BYTES);
        }
        accessSet.setEffect(access, RowAccess.PUT, offset);
    }

    void deleteRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        int offset = prepareWrite(values.getLength());
        RowAccess access = accessWrittenRow(table, partitionId, firstKey, secondKey);
        accessSet.setEffect(access, RowAccess.DELETE, offset);
        invalidateCacheEntry(rowCache.findEntry(table, partitionId, firstKey, secondKey));
        if (!unknownFields.isEmpty()) {
            unknownFields.removeFields(access.getKey());
        }
    }

    <R extends Record> List<R> scanRows(
            Table<R> table,
            long partitionId,
            long firstKey,
            long secondKey,
            @Nullable EncodedKey encodedStartKey,
            int limit) {
        long partitionHash = resolvePartition(table, partitionId);
        requireHome(table, partitionHash, partitionId);
        if (limit < 1) {
            throw new IllegalArgumentException("limit=" + limit + " of a scan is not positive");
        }
        RowKey startKey = new RowKey(partitionHash, table.getId(), firstKey, secondKey);
        FunctionMonitor monitor = getCall().catalog.getMonitor();
        TableScan<R> scan = new TableScan<>(
                accessSet.listWritesFrom(startKey, monitor),
                startKey,
                Math.min(limit, Limits.MAX_SCANNED_ROWS + 1),
                monitor,
                write -> isInOtherPartition(encodedStartKey, readValue(write))
                        ? null
                        : decodeRow(table, partitionId, write.firstKey, write.secondKey, readValue(write)),
                (rowFirstKey, rowSecondKey, value, length) -> {
                    if (isInOtherPartition(encodedStartKey, valueReader.wrap(value, 0, length))) {
                        return null;
                    }
                    RowCache.Entry entry = rowCache.findEntry(table, partitionId, rowFirstKey, rowSecondKey);
                    return entry != null
                            ? RowCache.readRow(table, entry)
                            : decodeRow(
                                    table, partitionId, rowFirstKey, rowSecondKey, valueReader.wrap(value, 0, length));
                });
        List<R> found;
        try {
            found = scan.readRows(rows);
        } finally {
            // The stored value of a lent row is outdated, so a failure to decode it must not end the call.
            if (table.isLendable()) {
                lendableAccesses.accessRange(table, partitionId, startKey, scan.getLastKey());
            }
        }
        scannedRowCount += found.size();
        if (scannedRowCount > Limits.MAX_SCANNED_ROWS) {
            throw AccessSet.createLimitError("the function scans more than " + Limits.MAX_SCANNED_ROWS + " rows");
        }
        return Collections.unmodifiableList(found);
    }

    private static boolean isInOtherPartition(@Nullable EncodedKey key, @Nullable ByteReader value) {
        return key != null && value != null && key.collidesWithPartition(value);
    }

    void prefetchRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        if (table.isLendable()) {
            accessLendableRow(table, partitionId, firstKey, secondKey);
        } else {
            resolvePartition(table, partitionId);
        }
    }

    long getTimeMs() {
        return Math.max(metadata.observeTimeMs(homeHash), predictedTimeMs);
    }

    long getTransactionId() {
        TransactionCall writingCall = requireWritingCall();
        if (writingCall.transactionId == 0) {
            writingCall.transactionId = metadata.allocateId();
        }
        return writingCall.transactionId;
    }

    <A extends Record> ScheduledCall schedule(long timeMs, TransactionFunction<A, ?> function, A arguments) {
        TransactionCall caller = requireWritingCall();
        if (caller.catalog.findFunction(function.getId()) != function) {
            throw new IllegalArgumentException("function " + function + " is not one of the application's functions");
        }
        if (function.isBulk()) {
            throw new IllegalArgumentException("bulk function " + function + " cannot be scheduled");
        }
        ScheduledCallHeader header = ScheduledCallHomes.createHeader(caller, function, arguments);
        if (header == null) {
            recordForeignAccess();
            throw new IllegalArgumentException("scheduled function " + function + " has another home partition");
        }
        int offset = values.getLength();
        long id = caller.starvation == null
                ? metadata.allocateScheduledCallId()
                : caller.starvation.scheduledCallIds.getId(scheduledCallCount++, metadata::allocateScheduledCallId);
        ScheduledCall scheduled =
                scheduler.encodeCall(Math.max(timeMs, predictedTimeMs), id, header, function, arguments, values);
        offset = prepareWrite(offset);
        accessSet.setEffect(accessScheduledCall(scheduled), RowAccess.PUT, offset);
        return scheduled;
    }

    void cancel(ScheduledCall scheduled) {
        TransactionCall caller = requireWritingCall();
        deleteScheduledCall(scheduled, header -> ScheduledCallHomes.isInHomeOf(caller, header));
    }

    void deleteScheduledCall(ScheduledCall scheduled, Predicate<ScheduledCallHeader> condition) {
        int offset = prepareWrite(values.getLength());
        RowAccess access = accessScheduledCall(scheduled);
        ByteReader value = readValue(access);
        if (value != null && condition.test(ScheduledCallHeader.decodeHeader(value))) {
            accessSet.setEffect(access, RowAccess.DELETE, offset);
        }
    }

    SystemFunctions.ImportResult importRows(SystemFunctions.RowBatch batch) {
        Catalog callCatalog = requireCallOf(SystemFunctions.IMPORT_ROWS).catalog;
        Table<?> table = callCatalog.findTable(batch.tableId());
        if (table == null) {
            throw new InvalidArgumentException("no table has tableId=" + batch.tableId());
        }
        return new RowImporter(this, metadata, callCatalog, table, batch).importRows();
    }

    SystemFunctions.DeletionResult deleteRows(SystemFunctions.DeletionStep step) {
        return new PartitionDeleter(this, rows, requireCallOf(SystemFunctions.DELETE_ROWS).catalog, step).deleteRows();
    }

    private TransactionCall requireCallOf(TransactionFunction<?, ?> function) {
        if (getCall().function != function) {
            throw new IllegalStateException("function " + getCall().function + " cannot run " + function);
        }
        return getCall();
    }

    boolean hasMissingRows() {
        return lendableAccesses.hasMissingRows();
    }

    /** Returns whether a bulk function can access a row without waiting. */
    boolean isRowPresent(Table<?> table, long partitionId, long firstKey, long secondKey) {
        return loans.isOwned(table.getPartitionKind().hashPartition(partitionId))
                && (!table.isLendable()
                        || loans.tryAccessOwnedRow(prepareAccess(table, partitionId, firstKey, secondKey)));
    }

    /** Writes a row's value without decoding it. Returns false if there is no row. */
    boolean tryCopyValue(Table<?> table, long partitionId, long firstKey, long secondKey, ByteWriter output) {
        RowCache.Entry entry = findCacheEntry(table, partitionId, firstKey, secondKey);
        if (entry != null) {
            rowCache.writeValue(entry, output);
            return true;
        }
        ByteReader value = readEncodedRow(table, partitionId, firstKey, secondKey);
        if (value != null) {
            output.writeBytes(value.getArray(), value.getPosition(), value.getRemainingBytes());
        }
        return value != null;
    }

    /** Puts a row whose value is the remainder of value, which any version can have encoded. */
    void putValue(Table<?> table, long partitionId, long firstKey, long secondKey, ByteReader value) {
        int offset = values.getLength();
        values.writeBytes(value.getArray(), value.getPosition(), value.getRemainingBytes());
        putEncodedRow(table, partitionId, firstKey, secondKey, prepareWrite(offset));
        invalidateCacheEntry(rowCache.findEntry(table, partitionId, firstKey, secondKey));
    }

    private RowAccess accessScheduledCall(ScheduledCall scheduled) {
        int tableId = SystemTables.SCHEDULED_CALLS;
        RowAccess access = accessSet.findAccess(null, tableId, 0, scheduled.timeMs(), scheduled.callId());
        return access != null
                ? access
                : accessSet.prepareAccess(
                        null, tableId, 0, SystemTables.PARTITION_HASH, scheduled.timeMs(), scheduled.callId());
    }

    private RowAccess accessWrittenRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        requireWritingCall();
        RowAccess access = findAccess(table, partitionId, firstKey, secondKey);
        if (access != null) {
            return access;
        }
        access = prepareAccess(table, partitionId, firstKey, secondKey);
        return table.isLendable() ? trackRow(access) : access;
    }

    private RowAccess accessLendableRow(Table<?> table, long partitionId, long firstKey, long secondKey) {
        RowAccess access = findAccess(table, partitionId, firstKey, secondKey);
        return access != null ? access : trackRow(prepareAccess(table, partitionId, firstKey, secondKey));
    }

    /** A bulk function waits only for the rows that are lent, so only those count toward MAX_LENDABLE_ROWS. */
    private RowAccess trackRow(RowAccess access) {
        return bulk && loans.tryAccessOwnedRow(access) ? access : lendableAccesses.trackRow(access);
    }

    private @Nullable RowAccess findAccess(Table<?> table, long partitionId, long firstKey, long secondKey) {
        return accessSet.findAccess(table, table.getId(), partitionId, firstKey, secondKey);
    }

    private RowAccess prepareAccess(Table<?> table, long partitionId, long firstKey, long secondKey) {
        return accessSet.prepareAccess(
                table, table.getId(), partitionId, resolvePartition(table, partitionId), firstKey, secondKey);
    }

    private <R extends Record> @Nullable R decodeRow(
            Table<R> table, long partitionId, long firstKey, long secondKey, @Nullable ByteReader value) {
        if (value == null) {
            return null;
        }
        R row;
        try {
            row = table.getRowCodec().decodeRow(partitionId, firstKey, secondKey, value);
        } catch (MalformedDataException e) {
            decodingFailure = FunctionRunner.describeUndecodableRow(getCall().catalog, table, e);
            throw e;
        }
        if (value.hasRemaining()) {
            unknownFields.retainFields(
                    table, createKey(table, partitionId, firstKey, secondKey), row, value, !readOnly);
        }
        return row;
    }

    private static RowKey createKey(Table<?> table, long partitionId, long firstKey, long secondKey) {
        return new RowKey(table.getPartitionKind().hashPartition(partitionId), table.getId(), firstKey, secondKey);
    }

    private @Nullable ByteReader readValue(RowAccess access) {
        if (access.isWritten()) {
            return access.type == RowAccess.DELETE
                    ? null
                    : valueReader.wrap(values.getArray(), access.offset, access.length);
        } else if (access.borrowedRow != null) {
            return access.borrowedRow.readValue(access, valueReader);
        }
        return access.isMissing
                ? null
                : readStoredValue(access.partitionHash, access.tableId, access.firstKey, access.secondKey);
    }

    private @Nullable ByteReader readStoredValue(long partitionHash, int tableId, long firstKey, long secondKey) {
        storedValue.clear();
        int length = rows.get(partitionHash, tableId, firstKey, secondKey, storedValue);
        return length == RowStore.ABSENT ? null : valueReader.wrap(storedValue.getArray(), 0, length);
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
                recordForeignAccess();
                throw AccessSet.createLimitError(
                        table.getPartitionKind() + ":" + partitionId + " is not on the home partition's shard");
            }
        } else if (!table.isLendable()) {
            requireHome(table, partitionHash, partitionId);
        }
    }

    private void requireHome(Table<?> table, long partitionHash, long partitionId) {
        if (partitionHash != homeHash) {
            recordForeignAccess();
            throw new IllegalArgumentException(table.getPartitionKind() + ":" + partitionId
                    + " is not the home partition, so table " + table + " can be accessed there only by key, and only"
                    + " if it is lendable");
        }
    }

    /** Precedes an exception about the home partition, which must not become the result of a call outside its version's home. */
    private void recordForeignAccess() {
        if (getCall().isOutsideSelectedHome()) {
            decodingFailure = FunctionRunner.describeOtherHome(getCall().catalog);
        }
    }

    private TransactionCall requireWritingCall() {
        if (readOnly) {
            throw new IllegalStateException("function " + getCall().function + " is declared read-only");
        }
        return getCall();
    }

    private TransactionCall getCall() {
        return Objects.requireNonNull(call);
    }
}
