package io.hotshard.client.core;

import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import org.jspecify.annotations.Nullable;

/** Reads one page of a table. Its result is the page as {@link ExportFrame} describes it. */
public final class ExportCall extends PendingCall<ByteReader> {
    /** The first key of a page. */
    public record Cursor(long partitionHash, long firstKey, long secondKey) {}

    private final int tableId;
    private final Cursor cursor;

    public ExportCall(int tableId, Cursor cursor, CallCallback<ByteReader> callback) {
        super(callback);
        this.tableId = tableId;
        this.cursor = cursor;
    }

    byte[] encodeAttempt() {
        return new ExportFrame(callId, tableId, cursor.partitionHash(), cursor.firstKey(), cursor.secondKey())
                .encodeFrame(shardId);
    }

    @Override
    int findShardId(Directory directory) {
        return directory.findShardId(cursor.partitionHash());
    }

    @Override
    Priority getPriority() {
        return Priority.NORMAL;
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
