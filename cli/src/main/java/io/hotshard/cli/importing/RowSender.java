package io.hotshard.cli.importing;

import io.hotshard.api.Result;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.Conflict;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.ImportResult;
import io.hotshard.api.SystemFunctions.RowBatch;
import io.hotshard.api.SystemFunctions.RowCounts;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Sends rows in calls of {@link SystemFunctions#IMPORT_ROWS}. A partition's queue is fixed for the whole import, and a queue has
 * one pending call, so the rows of one key apply in their order even if their range moves. Thread-safe.
 */
final class RowSender {
    /** A power of two. A shard executes one queue's call while the others commit. */
    private static final int QUEUES_PER_SHARD = 8;
    /** Bounds the time for which a call occupies the executor. */
    private static final int MAX_CALL_ROWS = 1024;
    /** With one more row of the largest size, a call still fits the limit of arguments. */
    private static final int FULL_CALL_BYTES = 128 * 1024;
    /** Is less than the client's limit of pending arguments, also with one more chunk. */
    private static final long MAX_QUEUED_BYTES = 32 * 1024 * 1024;

    private static final int ROW_OVERHEAD_BYTES = 32;

    private static final class RowQueue {
        final Deque<EncodedRow> rows = new ArrayDeque<>();
        boolean hasPendingCall;
    }

    private final HotshardClient client;
    private final Table<?> table;
    private final ConflictPolicy onConflict;
    private final RangeMap initialRanges;
    private final Map<Integer, RowQueue> queuesById = new HashMap<>();
    private RowCounts counts = RowCounts.ZERO;
    private long queuedBytes;
    private int pendingCallCount;
    private @Nullable RuntimeException failure;

    RowSender(HotshardClient client, Table<?> table, ConflictPolicy onConflict) {
        this.client = client;
        this.table = table;
        this.onConflict = onConflict;
        this.initialRanges = client.getDirectory().getRangeMap();
    }

    /**
     * Blocks until every shard has executed a call without rows, which advances its transaction IDs past those of other clusters.
     * An ID of any shard can become the key of a row in the table.
     */
    void advanceTransactionIds() {
        Map<Integer, CompletableFuture<?>> callsByShardId = new HashMap<>();
        for (ShardRange range : initialRanges.getRanges()) {
            callsByShardId.computeIfAbsent(range.shardId(), _ -> sendRows(range.firstHash(), new byte[0]));
        }
        try {
            callsByShardId.values().forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private CompletableFuture<Result<ImportResult>> sendRows(long homeHash, byte[] rows) {
        long homeId = SystemFunctions.HOME_KIND.getPartitionId(homeHash);
        return client.callAsync(SystemFunctions.IMPORT_ROWS, new RowBatch(homeId, table.getId(), onConflict, rows));
    }

    int selectQueueId(EncodedRow row) {
        return initialRanges.findShardId(row.partitionHash()) * QUEUES_PER_SHARD
                + (int) (row.partitionHash() & (QUEUES_PER_SHARD - 1));
    }

    /** Blocks while the queues are full. Throws the first failure of a call. */
    synchronized void addRows(Map<Integer, List<EncodedRow>> rowsByQueueId) throws InterruptedException {
        while (queuedBytes > MAX_QUEUED_BYTES && failure == null) {
            wait();
        }
        if (failure != null) {
            awaitCalls();
        }
        rowsByQueueId.forEach((queueId, rows) -> {
            RowQueue queue = queuesById.computeIfAbsent(queueId, _ -> new RowQueue());
            queue.rows.addAll(rows);
            queuedBytes += measureBytes(rows);
            startCall(queue);
        });
    }

    /** Blocks until all rows are committed. After a failure, it throws that once no call is pending. */
    synchronized void awaitCalls() throws InterruptedException {
        while (pendingCallCount > 0) {
            wait();
        }
        if (failure != null) {
            throw failure;
        }
    }

    synchronized RowCounts getCounts() {
        return counts;
    }

    private void startCall(RowQueue queue) {
        if (queue.hasPendingCall || queue.rows.isEmpty() || failure != null) {
            return;
        }
        List<EncodedRow> rows = new ArrayList<>();
        ByteWriter bytes = new ByteWriter();
        while (!queue.rows.isEmpty() && rows.size() < MAX_CALL_ROWS && bytes.getLength() < FULL_CALL_BYTES) {
            rows.add(queue.rows.removeFirst());
            bytes.writeBytes(rows.getLast().bytes());
        }
        queue.hasPendingCall = true;
        pendingCallCount++;
        var _ = sendRows(rows.getFirst().partitionHash(), bytes.toByteArray())
                .whenCompleteAsync(
                        (result, error) -> endCall(queue, rows, error == null ? result.getValue() : null, error),
                        Thread::startVirtualThread);
    }

    private synchronized void endCall(
            RowQueue queue, List<EncodedRow> rows, @Nullable ImportResult result, @Nullable Throwable error) {
        queue.hasPendingCall = false;
        pendingCallCount--;
        notifyAll();
        if (result == null) {
            recordFailure(error instanceof RuntimeException runtime ? runtime : new CompletionException(error));
            return;
        }
        counts = counts.addCounts(result.counts());
        queuedBytes -= measureBytes(rows);
        for (int index = result.deferredIndexes().length - 1; index >= 0; index--) {
            EncodedRow row = rows.get(result.deferredIndexes()[index]);
            queue.rows.addFirst(row);
            queuedBytes += row.bytes().length + ROW_OVERHEAD_BYTES;
        }
        Conflict conflict = result.conflict();
        if (conflict != null) {
            recordFailure(new LineException(
                    rows.get(conflict.rowIndex()).lineNumber(),
                    conflict.isCollision()
                            ? "table " + table + " has another row whose key has the same digests"
                            : "table " + table
                                    + " has a different row with this key; choose --on-conflict skip or replace"));
        }
        startCall(queue);
    }

    private void recordFailure(RuntimeException newFailure) {
        if (failure == null) {
            failure = newFailure;
        }
    }

    private static long measureBytes(List<EncodedRow> rows) {
        long byteCount = 0;
        for (EncodedRow row : rows) {
            byteCount += row.bytes().length + ROW_OVERHEAD_BYTES;
        }
        return byteCount;
    }
}
