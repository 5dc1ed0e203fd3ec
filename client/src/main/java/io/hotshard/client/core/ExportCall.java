package io.hotshard.client.core;

import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one page of a table. Its result is the page as {@link ExportFrame} describes it. */
public final class ExportCall extends PendingCall<ByteReader> {
    /** The first key of a page. */
    public record Cursor(long partitionHash, long firstKey, long secondKey) {}

    private final int tableId;
    private final ExportRange range;

    public ExportCall(int tableId, ExportRange range, CallCallback<ByteReader> callback) {
        super(callback);
        this.tableId = tableId;
        this.range = range;
    }

    /** Passes the rows of page, which starts range, to consumer. Returns the rest of range, or null. */
    public static <R extends Record> @Nullable ExportRange readPage(
            Table<R> table, ByteReader page, ExportRange range, Consumer<? super R> consumer) {
        ByteReader value = new ByteReader();
        while (page.readBoolean()) {
            long partitionHash = page.readLong();
            long firstKey = page.readLong();
            long secondKey = page.readLong();
            int valueBytes = page.readLength();
            value.wrap(page.getArray(), page.skipBytes(valueBytes), valueBytes);
            if (partitionHash <= range.lastHash()) {
                long partitionId = table.getPartitionKind().getPartitionId(partitionHash);
                consumer.accept(table.getRowCodec().decodeRow(partitionId, firstKey, secondKey, value));
            }
        }
        return page.readBoolean()
                ? range.findRemainder(new Cursor(page.readLong(), page.readLong(), page.readLong()))
                : null;
    }

    byte[] encodeAttempt() {
        Cursor cursor = range.start();
        return new ExportFrame(
                        callId,
                        tableId,
                        cursor.partitionHash(),
                        cursor.firstKey(),
                        cursor.secondKey(),
                        range.lastHash(),
                        range.selectedHashes(),
                        getSeenPosition())
                .encodeFrame(shardId);
    }

    @Override
    int findShardId(Directory directory) {
        return directory.findShardId(range.start().partitionHash());
    }

    @Override
    long getPartitionHash() {
        return 0;
    }

    @Override
    Priority getPriority() {
        return Priority.NORMAL;
    }

    @Override
    boolean requiresAdminToken() {
        return true;
    }

    @Override
    int getArgumentBytes() {
        return 0;
    }

    @Override
    @Nullable
    RequestId getRequestId() {
        return null;
    }

    @Override
    ByteReader decodeResult(ByteReader reader) {
        return new ByteReader(reader.getArray(), reader.getPosition(), reader.getRemainingBytes());
    }
}
