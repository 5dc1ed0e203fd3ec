package io.hotshard.cli.importing;

import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.RowCounts;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.HotshardClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Encodes the chunks of an input in parallel, and passes their rows to a {@link RowSender} in the input's order. */
public final class TableImport {
    private static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());

    /** error is that of the line after the rows, or null. */
    private record EncodedChunk(
            Map<Integer, List<EncodedRow>> rowsByQueueId,
            @Nullable LineException error) {}

    private final Table<?> table;
    private final RowSender sender;

    public TableImport(HotshardClient client, Table<?> table, ConflictPolicy onConflict) {
        this.table = table;
        this.sender = new RowSender(client, table, onConflict);
    }

    /** Returns the counts of the committed calls. Thread-safe. */
    public RowCounts getCounts() {
        return sender.getCounts();
    }

    /** Blocks until all rows are committed. For an invalid line, it throws {@link LineException} once all earlier rows are. */
    public void importRows(RowSource source) throws IOException, InterruptedException {
        sender.advanceTransactionIds();
        Queue<CompletableFuture<EncodedChunk>> pendingChunks = new ArrayDeque<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            boolean hasMoreInput = true;
            while (hasMoreInput || !pendingChunks.isEmpty()) {
                while (hasMoreInput && pendingChunks.size() < 2 * THREAD_COUNT) {
                    hasMoreInput = tryStartChunk(source, threads, pendingChunks);
                }
                if (!pendingChunks.isEmpty()) {
                    sendChunk(pendingChunks.remove().join());
                }
            }
        }
        sender.awaitCalls();
    }

    private boolean tryStartChunk(
            RowSource source, ExecutorService threads, Queue<CompletableFuture<EncodedChunk>> pendingChunks)
            throws IOException {
        try {
            RowSource.Chunk chunk = source.readChunk();
            if (chunk != null) {
                pendingChunks.add(CompletableFuture.supplyAsync(() -> encodeChunk(chunk), threads));
            }
            return chunk != null;
        } catch (LineException e) {
            pendingChunks.add(CompletableFuture.completedFuture(new EncodedChunk(Map.of(), e)));
            return false;
        }
    }

    private EncodedChunk encodeChunk(RowSource.Chunk chunk) {
        Map<Integer, List<EncodedRow>> rowsByQueueId = new HashMap<>();
        ByteWriter buffer = new ByteWriter();
        try {
            chunk.convertRows((lineNumber, json) -> {
                EncodedRow row = EncodedRow.encodeRow(table, lineNumber, json, buffer);
                rowsByQueueId
                        .computeIfAbsent(sender.selectQueueId(row), _ -> new ArrayList<>())
                        .add(row);
            });
            return new EncodedChunk(rowsByQueueId, null);
        } catch (LineException e) {
            return new EncodedChunk(rowsByQueueId, e);
        }
    }

    private void sendChunk(EncodedChunk chunk) throws InterruptedException {
        sender.addRows(chunk.rowsByQueueId());
        if (chunk.error() != null) {
            sender.awaitCalls();
            throw chunk.error();
        }
    }
}
