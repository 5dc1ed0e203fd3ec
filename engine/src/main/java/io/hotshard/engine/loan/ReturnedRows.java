package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.key.KeyView;
import java.util.function.Consumer;

/**
 * Writes and iterates the content of an outbox row or a return.
 *
 * <pre>
 * 0:1 { flagsAndRowIndex:1 [loanId:var] [length+1:var bytes] }*     loanId if it differs from the last; a value if it has changed
 * </pre>
 *
 * The value of an interval has its inserted rows. A key component is omitted if its span is 0, and otherwise relative to
 * the interval's:
 *
 * <pre>
 * { [firstKey:var] [secondKey:var] length:var bytes }*
 * </pre>
 *
 * An outbox row of system schema 1 starts with a loan ID, which is never 0, and returns whole loans:
 *
 * <pre>
 * { loanId:var changedRowMask:var { exists:1 [length:var bytes] }* }*     one value for each bit of the mask, from the lowest on
 * </pre>
 */
final class ReturnedRows {
    private static final int ROW_INDEX_MASK = LoanMessage.MAX_ROW_COUNT - 1;
    private static final int HAS_LOAN_ID = 0x40;
    private static final int HAS_VALUE = 0x80;

    /** Reusable. */
    static final class Writer {
        final ByteWriter bytes = new ByteWriter();
        private long lastLoanId;

        void clearAndTrim(int maxCapacity) {
            bytes.clearAndTrim(maxCapacity);
            lastLoanId = 0;
        }

        void writeChangedRow(long loanId, int rowIndex, byte[] value, int offset, int length) {
            writeHeader(loanId, rowIndex | HAS_VALUE);
            bytes.writeVarLong(length < 0 ? 0 : length + 1);
            if (length > 0) {
                bytes.writeBytes(value, offset, length);
            }
        }

        void writeUnchangedRows(long loanId, long rowMask) {
            for (long mask = rowMask; mask != 0; mask &= mask - 1) {
                writeHeader(loanId, Long.numberOfTrailingZeros(mask));
            }
        }

        private void writeHeader(long loanId, int flagsAndRowIndex) {
            if (loanId == lastLoanId) {
                bytes.writeByte(flagsAndRowIndex);
            } else {
                startLoan(loanId, flagsAndRowIndex);
            }
        }

        private void startLoan(long loanId, int flagsAndRowIndex) {
            if (bytes.getLength() == 0) {
                bytes.writeByte(0);
            }
            bytes.writeByte(flagsAndRowIndex | HAS_LOAN_ID);
            bytes.writeVarLong(loanId);
            lastLoanId = loanId;
        }
    }

    private final ByteReader reader;
    private final boolean hasWholeLoans;
    private long loanId;
    private long rowMask = LoanMessage.ALL_ROWS;
    private boolean isChanged;
    private int valueLength;

    /** The changed rows of the current whole loan that have yet to be read. */
    private long unreadRowMask;

    ReturnedRows(byte[] bytes) {
        hasWholeLoans = bytes.length == 0 || bytes[0] != 0;
        reader = new ByteReader(bytes);
        reader.skipBytes(hasWholeLoans ? 0 : 1);
    }

    /** Throws MalformedDataException unless all of bytes can be read. */
    static void validateRows(byte[] bytes) {
        ReturnedRows rows = new ReturnedRows(bytes);
        boolean hasEntry = true;
        while (hasEntry) {
            hasEntry = rows.readNextEntry();
        }
    }

    /** Moves to the next changed row or set of unchanged rows, or returns false at the end. */
    boolean readNextEntry() {
        if (hasWholeLoans) {
            return readEntryOfWholeLoan();
        }
        if (!reader.hasRemaining()) {
            return false;
        }
        int flagsAndRowIndex = reader.readByte();
        if ((flagsAndRowIndex & HAS_LOAN_ID) != 0) {
            loanId = reader.readVarLong();
        }
        rowMask = 1L << (flagsAndRowIndex & ROW_INDEX_MASK);
        readValue((flagsAndRowIndex & HAS_VALUE) != 0);
        return true;
    }

    /** Yields each changed row of a loan, and then all its rows as unchanged. */
    private boolean readEntryOfWholeLoan() {
        if (rowMask == LoanMessage.ALL_ROWS) {
            if (!reader.hasRemaining()) {
                return false;
            }
            loanId = reader.readVarLong();
            unreadRowMask = reader.readVarLong();
        }
        readValue(unreadRowMask != 0);
        rowMask = isChanged ? Long.lowestOneBit(unreadRowMask) : LoanMessage.ALL_ROWS;
        unreadRowMask &= ~rowMask;
        return true;
    }

    private void readValue(boolean hasValue) {
        isChanged = hasValue;
        if (hasValue) {
            valueLength = readValueLength();
            reader.skipBytes(Math.max(valueLength, 0));
        }
    }

    /** Returns -1 for a deleted row. */
    private int readValueLength() {
        if (hasWholeLoans) {
            return reader.readBoolean() ? reader.readVarInt() : -1;
        }
        return reader.readVarInt() - 1;
    }

    long getLoanId() {
        return loanId;
    }

    boolean isChanged() {
        return isChanged;
    }

    long getRowMask() {
        return rowMask;
    }

    /** Appends a row of interval to that interval's value. */
    static void writeInsertedRow(
            KeyInterval interval,
            long firstKey,
            long secondKey,
            byte[] value,
            int offset,
            int length,
            ByteWriter output) {
        if (KeySpans.getFirstSpan(interval.spans) != 0) {
            output.writeSignedVarLong(firstKey - interval.firstKey);
        }
        if (KeySpans.getSecondSpan(interval.spans) != 0) {
            output.writeSignedVarLong(secondKey - interval.secondKey);
        }
        output.writeSizedBytes(value, offset, length);
    }

    /** Writes the entry's changes to the row or interval lentKey, and passes onChange the key of each. */
    void applyChanges(KeyInterval lentKey, EffectSink effects, Consumer<KeyView> onChange) {
        if (!isChanged) {
            return;
        }
        if (!lentKey.isSingleKey()) {
            insertRows(lentKey, effects, onChange);
            return;
        }
        if (valueLength < 0) {
            effects.deleteRow(lentKey.partitionHash, lentKey.tableId, lentKey.firstKey, lentKey.secondKey);
        } else {
            putRow(lentKey, reader.getPosition() - valueLength, valueLength, effects);
        }
        onChange.accept(lentKey);
    }

    /** To allocate nothing, it reads the entry's value again with the same reader, and moves interval to each row's key. */
    private void insertRows(KeyInterval interval, EffectSink effects, Consumer<KeyView> onChange) {
        long firstStart = interval.firstKey;
        long secondStart = interval.secondKey;
        int remainingBytes = reader.getRemainingBytes();
        int length = Math.max(valueLength, 0);
        reader.wrap(reader.getArray(), reader.getPosition() - length, length);
        while (reader.hasRemaining()) {
            interval.firstKey = readComponent(firstStart, KeySpans.getFirstSpan(interval.spans));
            interval.secondKey = readComponent(secondStart, KeySpans.getSecondSpan(interval.spans));
            int rowLength = reader.readLength();
            putRow(interval, reader.skipBytes(rowLength), rowLength, effects);
            onChange.accept(interval);
        }
        reader.wrap(reader.getArray(), reader.getPosition(), remainingBytes);
        interval.firstKey = firstStart;
        interval.secondKey = secondStart;
    }

    private long readComponent(long start, int span) {
        long value = span == 0 ? start : start + reader.readSignedVarLong();
        if (!KeySpans.containsValue(start, span, value)) {
            throw new MalformedDataException("a return of loanId=" + loanId + " has key=" + value
                    + " outside the interval with start=" + start + " and span=" + span);
        }
        return value;
    }

    private void putRow(KeyView key, int offset, int length, EffectSink effects) {
        effects.putRow(key.partitionHash, key.tableId, key.firstKey, key.secondKey, reader.getArray(), offset, length);
    }
}
