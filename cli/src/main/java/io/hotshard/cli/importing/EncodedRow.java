package io.hotshard.cli.importing;

import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.SystemFunctions.RowBatch;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.protocol.json.RecordJson;
import java.util.Arrays;

/** A row of the input. bytes is its part of a {@link RowBatch}. */
@SuppressWarnings("ArrayRecordComponent")
record EncodedRow(long lineNumber, long partitionHash, byte[] bytes) {
    /** Runs the row's constructor, so that no function later fails to read it. buffer is scratch space. */
    static <R extends Record> EncodedRow encodeRow(Table<R> table, long lineNumber, byte[] json, ByteWriter buffer) {
        try {
            R row = RecordJson.parseRow(table.getRowType(), json);
            RowCodec<R> codec = table.getRowCodec();
            buffer.clear();
            codec.encodeValue(row, buffer);
            int valueLength = buffer.getLength();
            if (valueLength > Limits.MAX_ROW_BYTES) {
                throw new IllegalArgumentException(
                        "the row has " + valueLength + " bytes; the limit is " + Limits.MAX_ROW_BYTES);
            }
            long partitionId = codec.getPartitionId(row);
            buffer.writeSignedVarLong(partitionId);
            buffer.writeSignedVarLong(codec.getFirstKey(row));
            buffer.writeSignedVarLong(codec.getSecondKey(row));
            buffer.writeSizedBytes(buffer.getArray(), 0, valueLength);
            byte[] bytes = Arrays.copyOfRange(buffer.getArray(), valueLength, buffer.getLength());
            return new EncodedRow(lineNumber, table.getPartitionKind().hashPartition(partitionId), bytes);
        } catch (HotshardException | IllegalArgumentException e) {
            throw new LineException(lineNumber, String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            throw new LineException(lineNumber, "the row's constructor has thrown " + e);
        }
    }
}
