package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.util.Arrays;

/**
 * Asks a shard for one page of a table, starting at a key inclusive. A page does not extend past lastHash, or
 * past the range that the shard owns there, so the next page may be another shard's. Each page is a linearizable read,
 * and its result is:
 *
 * <pre>
 * { true:1 partitionHash:8 firstKey:8 secondKey:8 length:var value }* false:1
 * hasNextPage:1 [ partitionHash:8 firstKey:8 secondKey:8 ]
 * </pre>
 *
 * @param selectedHashes the only partitions to read, in ascending order; if it is empty, all are read
 */
@SuppressWarnings("ArrayRecordComponent")
public record ExportFrame(
        int callId,
        int tableId,
        long partitionHash,
        long firstKey,
        long secondKey,
        long lastHash,
        long[] selectedHashes,
        HistoryPosition seenPosition) {
    public static final int MAX_SELECTED_HASHES = 256;

    /** Selects all partitions. */
    public ExportFrame(
            int callId,
            int tableId,
            long partitionHash,
            long firstKey,
            long secondKey,
            long lastHash,
            HistoryPosition seenPosition) {
        this(callId, tableId, partitionHash, firstKey, secondKey, lastHash, new long[0], seenPosition);
    }

    public ExportFrame withCallId(int newCallId) {
        return new ExportFrame(
                newCallId, tableId, partitionHash, firstKey, secondKey, lastHash, selectedHashes, seenPosition);
    }

    public byte[] encodeFrame(int shardId) {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.EXPORT, shardId);
        writer.writeInt(callId);
        writer.writeByte(tableId);
        writer.writeLong(partitionHash);
        writer.writeLong(firstKey);
        writer.writeLong(secondKey);
        writer.writeLong(lastHash);
        writer.writeVarLong(selectedHashes.length);
        Arrays.stream(selectedHashes).forEach(writer::writeLong);
        seenPosition.encodeFixed(writer);
        return writer.toByteArray();
    }

    public static ExportFrame decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        return new ExportFrame(
                reader.readInt(),
                reader.readByte(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                readHashes(reader),
                HistoryPosition.decodeFixed(reader));
    }

    private static long[] readHashes(ByteReader reader) {
        int hashCount = reader.readVarInt();
        if (hashCount > MAX_SELECTED_HASHES) {
            throw new MalformedDataException("hashCount=" + hashCount + " of an export exceeds " + MAX_SELECTED_HASHES);
        }
        long[] hashes = new long[hashCount];
        for (int index = 0; index < hashCount; index++) {
            hashes[index] = reader.readLong();
            if (index > 0 && hashes[index] <= hashes[index - 1]) {
                throw new MalformedDataException("the hashes of an export do not ascend at index=" + index);
            }
        }
        return hashes;
    }
}
