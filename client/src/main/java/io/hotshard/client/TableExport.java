package io.hotshard.client;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.client.core.ExportCall;
import io.hotshard.client.core.ExportRange;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a table in several hash ranges at once, with one page per range in flight. Ranges can move meanwhile. */
final class TableExport<R extends Record> {
    private static final int PARTS_PER_RANGE = 4;

    private static final int MIN_PARALLEL_RANGES = 16;
    /** Large pages are requested only this far ahead, so that they do not time out in a shard's queue. */
    private static final int READ_AHEAD_BYTES = 4 * 1024 * 1024;

    private record PendingPage(ExportRange range, CompletableFuture<ByteReader> page) {}

    private final CoreDriver driver;
    private final Table<R> table;
    private final long pageTimeoutNs;
    private final Queue<PendingPage> pendingPages = new ArrayDeque<>();

    TableExport(CoreDriver driver, Table<R> table, long pageTimeoutNs) {
        this.driver = driver;
        this.table = table;
        this.pageTimeoutNs = pageTimeoutNs;
    }

    /** Divides range, so that its shard prepares the next pages while the consumer works and replies travel. */
    static Stream<ShardRange> divideRange(ShardRange range) {
        long partWidth = Long.divideUnsigned(range.lastHash() - range.firstHash(), PARTS_PER_RANGE) + 1;
        if (partWidth < PARTS_PER_RANGE) {
            return Stream.of(range);
        }
        return IntStream.range(0, PARTS_PER_RANGE).mapToObj(part -> {
            long firstHash = range.firstHash() + part * partWidth;
            long lastHash = part == PARTS_PER_RANGE - 1 ? range.lastHash() : firstHash + partWidth - 1;
            return new ShardRange(firstHash, lastHash, range.shardId());
        });
    }

    void exportRows(Iterator<ExportRange> unstarted, int maxParallelRanges, Consumer<? super R> consumer) {
        int parallelRangeCount = MIN_PARALLEL_RANGES;
        while (unstarted.hasNext() || !pendingPages.isEmpty()) {
            while (unstarted.hasNext() && pendingPages.size() < Math.min(parallelRangeCount, maxParallelRanges)) {
                requestPage(unstarted.next());
            }
            PendingPage pending = pendingPages.remove();
            ByteReader page = Futures.awaitResult(pending.page());
            int readAheadCount = READ_AHEAD_BYTES / Math.max(1, page.getRemainingBytes());
            parallelRangeCount = Math.max(MIN_PARALLEL_RANGES, Math.min(parallelRangeCount + 1, readAheadCount));
            ExportRange remainder = ExportCall.readPage(table, page, pending.range(), consumer);
            if (remainder != null) {
                requestPage(remainder);
            }
        }
    }

    private void requestPage(ExportRange range) {
        CompletableFuture<ByteReader> page = new CompletableFuture<>();
        pendingPages.add(new PendingPage(range, page));
        driver.submitCall(new ExportCall(table.getId(), range, new FutureCallback<>(page)), pageTimeoutNs);
    }
}
