package io.hotshard.client;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.client.core.ExportCall;
import io.hotshard.client.core.ExportCall.Cursor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads a table from several shards at once, with one page per shard in flight or in memory. */
final class TableExport<R extends Record> {
    private static final int MAX_PARALLEL_SHARDS = 16;

    private record PendingPage(int shardId, CompletableFuture<ByteReader> page) {}

    private final CoreDriver driver;
    private final Table<R> table;
    private final long pageTimeoutNs;
    private final Queue<PendingPage> pendingPages = new ArrayDeque<>();

    TableExport(CoreDriver driver, Table<R> table, long pageTimeoutNs) {
        this.driver = driver;
        this.table = table;
        this.pageTimeoutNs = pageTimeoutNs;
    }

    void exportRows(int shardCount, Consumer<? super R> consumer) {
        int nextShardId = 0;
        while (nextShardId < shardCount || !pendingPages.isEmpty()) {
            while (nextShardId < shardCount && pendingPages.size() < MAX_PARALLEL_SHARDS) {
                requestPage(nextShardId++, Cursor.START);
            }
            PendingPage pending = pendingPages.remove();
            ByteReader page = Futures.awaitResult(pending.page());
            consumeRows(page, consumer);
            if (page.readBoolean()) {
                requestPage(pending.shardId(), new Cursor(page.readLong(), page.readLong(), page.readLong()));
            }
        }
    }

    private void requestPage(int shardId, Cursor cursor) {
        CompletableFuture<ByteReader> page = new CompletableFuture<>();
        pendingPages.add(new PendingPage(shardId, page));
        driver.submitCall(new ExportCall(shardId, table.getId(), cursor, new FutureCallback<>(page)), pageTimeoutNs);
    }

    private void consumeRows(ByteReader page, Consumer<? super R> consumer) {
        ByteReader value = new ByteReader();
        while (page.readBoolean()) {
            long partitionId = table.getPartitionKind().getPartitionId(page.readLong());
            long firstKey = page.readLong();
            long secondKey = page.readLong();
            int valueBytes = page.readLength();
            value.wrap(page.getArray(), page.skipBytes(valueBytes), valueBytes);
            consumer.accept(table.getRowCodec().decodeRow(partitionId, firstKey, secondKey, value));
        }
    }
}
