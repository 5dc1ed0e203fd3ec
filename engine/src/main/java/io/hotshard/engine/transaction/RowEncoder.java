package io.hotshard.engine.transaction;

import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.LengthLimitException;
import io.hotshard.api.codec.RowCodec;

/** Encodes the rows of a function. One that is small in the heap can have any length, since its elements can share objects. */
final class RowEncoder {
    private RowEncoder() {}

    /** Appends the value of row, or throws TOO_LARGE. A value that fits in the capacity of output can exceed the limit. */
    static <R extends Record> void encodeRow(Table<R> table, R row, ByteWriter output) {
        if (!tryEncodeRow(table.getRowCodec(), row, output)) {
            throw createLimitError(table);
        }
    }

    /** Overwrites scratch. */
    static <R extends Record> boolean isWithinLimit(RowCodec<R> codec, R row, ByteWriter scratch) {
        scratch.clear();
        return tryEncodeRow(codec, row, scratch) && scratch.getLength() <= Limits.MAX_ROW_BYTES;
    }

    private static <R extends Record> boolean tryEncodeRow(RowCodec<R> codec, R row, ByteWriter output) {
        int offset = output.getLength();
        // The margin lets the error for a slightly oversized row state its length.
        output.limitAppendedBytes(4 * Limits.MAX_ROW_BYTES);
        try {
            codec.encodeValue(row, output);
            return true;
        } catch (LengthLimitException _) {
            output.truncate(offset);
            return false;
        } finally {
            output.removeLimit();
        }
    }

    private static HotshardException createLimitError(Table<?> table) {
        return AccessSet.createLimitError(
                "a row of table " + table + " exceeds the limit of " + Limits.MAX_ROW_BYTES + " bytes");
    }
}
