package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of loans. Each is sent after the state that it reflects has committed, except for an early {@link Grant},
 * and for {@link Acquire}, {@link Contention} and {@link RepeatRequest}, which only ask for rows. A rowMask has a bit for each row's index in
 * its acquire.
 */
public sealed interface LoanMessage extends LinkMessage {
    int ACQUIRE = 0;
    int GRANT = 1;
    int RETURN = 2;
    int RETURN_ACK = 3;
    int RECALL = 4;
    int REDIRECT = 5;
    int CONTENTION = 6;
    int DECLINE = 7;
    int EPOCH_REQUEST = 8;
    int FENCE = 9;
    int FENCE_REPLY = 10;
    int REPEAT_REQUEST = 11;

    int MAX_ROW_COUNT = Long.SIZE;
    long ALL_ROWS = -1;

    /**
     * Borrower to owner: lend each of these rows once it is free and no older call waits for it.
     *
     * @param timestamp NONE to ask for one grant of only the rows that are free now
     * @param keys by row index; an interval counts as one row
     */
    record Acquire(long acquireNumber, long timestamp, long rowMask, RowKeys keys) implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(ACQUIRE);
            writer.writeVarLong(acquireNumber);
            writer.writeLong(timestamp);
            writer.writeVarLong(rowMask);
            keys.encode(writer, rowMask);
        }

        @Override
        public int getDecodingOverheadBytes() {
            return OBJECT_BYTES + keys.getHeapBytes();
        }

        boolean canWait() {
            return timestamp != CallTimestamps.NONE;
        }

        private static Acquire decode(long acquireNumber, ByteReader reader) {
            long timestamp = reader.readLong();
            long rowMask = reader.readVarLong();
            return new Acquire(acquireNumber, timestamp, rowMask, RowKeys.decode(reader, rowMask));
        }
    }

    /**
     * Owner to borrower: some of an acquire's rows.
     *
     * @param isEarly whether the loan's record has yet to commit
     * @param growthBytes by how much the borrower's returns that are not applied yet may grow the owner's rows, since it
     *     cannot refuse a return
     * @param latestTimeMs see {@link CallTimestamps#getLatestTimeMs}
     * @param values one for each bit of rowMask, from the lowest on; see {@link GrantedValues}
     */
    record Grant(
            long loanId,
            long borrowerTerm,
            long acquireNumber,
            boolean isEarly,
            long growthBytes,
            long latestTimeMs,
            long rowMask,
            byte[] values)
            implements LoanMessage {

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(GRANT);
            writer.writeVarLong(loanId);
            writer.writeVarLong(borrowerTerm);
            writer.writeVarLong(acquireNumber);
            writer.writeBoolean(isEarly);
            writer.writeVarLong(growthBytes);
            writer.writeVarLong(latestTimeMs);
            writer.writeVarLong(rowMask);
            writer.writeSizedBytes(values);
        }

        int getValueOffset(int rowIndex) {
            return GrantedValues.getOffset(values, getValueIndex(rowIndex));
        }

        /** Returns RowStore.ABSENT if the row does not exist. */
        int getValueLength(int rowIndex) {
            return GrantedValues.getLength(values, getValueIndex(rowIndex));
        }

        int getValueIndex(int rowIndex) {
            return Long.bitCount(rowMask & ((1L << rowIndex) - 1));
        }

        private static Grant decode(long loanId, ByteReader reader) {
            long borrowerTerm = reader.readVarLong();
            long acquireNumber = reader.readVarLong();
            boolean isEarly = reader.readBoolean();
            long growthBytes = reader.readVarLong();
            long latestTimeMs = reader.readVarLong();
            long rowMask = reader.readVarLong();
            byte[] values = reader.readSizedBytes();
            GrantedValues.validateValues(values, Long.bitCount(rowMask));
            return new Grant(loanId, borrowerTerm, acquireNumber, isEarly, growthBytes, latestTimeMs, rowMask, values);
        }
    }

    /** Owner to borrower: no row of this acquire is free, and it cannot wait. */
    record Decline(long acquireNumber, long borrowerTerm) implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(DECLINE);
            writer.writeVarLong(acquireNumber);
            writer.writeVarLong(borrowerTerm);
        }
    }

    /** Owner to borrower: a call with timestamp waits for these lent rows, so no younger call may hold them. */
    record Contention(long acquireNumber, long borrowerTerm, long rowMask, long timestamp) implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(CONTENTION);
            writer.writeVarLong(acquireNumber);
            writer.writeVarLong(borrowerTerm);
            writer.writeVarLong(rowMask);
            writer.writeLong(timestamp);
        }
    }

    /**
     * Borrower to owner: the loan of these rows has ended.
     *
     * @param entryNumber what the owner must acknowledge once it has committed this return, or NO_ENTRY_NUMBER
     * @param previousEntryNumber the last unacknowledged return of changed rows before this one, or NO_ENTRY_NUMBER
     * @param rows see {@link ReturnedRows}
     */
    record Return(long entryNumber, long previousEntryNumber, byte[] rows) implements LoanMessage {
        static final long NO_ENTRY_NUMBER = 0;

        /** Has no effect. */
        static final Return EMPTY = new Return(NO_ENTRY_NUMBER, NO_ENTRY_NUMBER, new byte[0]);

        @Override
        public void encode(ByteWriter writer) {
            encodeFields(entryNumber, previousEntryNumber, rows, rows.length, writer);
        }

        static void encodeFields(
                long entryNumber, long previousEntryNumber, byte[] rows, int rowBytes, ByteWriter writer) {
            writer.writeByte(RETURN);
            writer.writeVarLong(entryNumber);
            writer.writeVarLong(previousEntryNumber);
            writer.writeSizedBytes(rows, 0, rowBytes);
        }

        private static Return decode(long entryNumber, ByteReader reader) {
            long previousEntryNumber = reader.readVarLong();
            byte[] rows = reader.readSizedBytes();
            ReturnedRows.validateRows(rows);
            return new Return(entryNumber, previousEntryNumber, rows);
        }
    }

    /** Owner to borrower: the return with entryNumber has committed, and so have all earlier ones. */
    record ReturnAck(long entryNumber) implements LoanMessage {

        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(RETURN_ACK);
            writer.writeVarLong(entryNumber);
        }
    }

    /** Owner to borrower: a message was not applied, so send the unacknowledged returns and pending acquires again. */
    record RepeatRequest() implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(REPEAT_REQUEST);
        }
    }

    /** Owner to borrower: return these rows unless they are in use, and do not accept their grant any more. */
    record Recall(long loanId, long borrowerTerm, long acquireNumber, long rowMask) implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(RECALL);
            writer.writeVarLong(loanId);
            writer.writeVarLong(borrowerTerm);
            writer.writeVarLong(acquireNumber);
            writer.writeVarLong(rowMask);
        }
    }

    /** Former owner to borrower: these rows will not be granted; ask the shard that range names. */
    record Redirect(long acquireNumber, long borrowerTerm, long rowMask, ShardRange range) implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(REDIRECT);
            writer.writeVarLong(acquireNumber);
            writer.writeVarLong(borrowerTerm);
            writer.writeVarLong(rowMask);
            range.encode(writer);
        }
    }

    /** Borrower to owner: this shard is hot, so open or prolong its lending epoch. */
    record EpochRequest() implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(EPOCH_REQUEST);
        }
    }

    /** An owner's new leader to the borrower of an inherited epoch: report the loans above lastLoggedId. */
    record Fence(long lastLoggedId) implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(FENCE);
            writer.writeVarLong(lastLoggedId);
        }
    }

    /** Borrower to owner: these are all the loans above lastLoggedId that this shard has accepted, or ever will. */
    record FenceReply(long lastLoggedId, List<Loan> loans) implements LoanMessage {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeByte(FENCE_REPLY);
            writer.writeVarLong(lastLoggedId);
            writer.writeVarLong(loans.size());
            for (Loan loan : loans) {
                writer.writeVarLong(loan.loanId);
                loan.encode(writer);
            }
        }

        private static FenceReply decode(long lastLoggedId, ByteReader reader) {
            List<Loan> loans = new ArrayList<>();
            for (int count = reader.readLength(); count > 0; count--) {
                loans.add(Loan.decode(reader.readVarLong(), reader));
            }
            return new FenceReply(lastLoggedId, loans);
        }
    }

    static LoanMessage decode(int type, ByteReader reader) {
        if (type == EPOCH_REQUEST) {
            return new EpochRequest();
        }
        if (type == REPEAT_REQUEST) {
            return new RepeatRequest();
        }
        long id = reader.readVarLong();
        return switch (type) {
            case ACQUIRE -> Acquire.decode(id, reader);
            case GRANT -> Grant.decode(id, reader);
            case DECLINE -> new Decline(id, reader.readVarLong());
            case CONTENTION -> new Contention(id, reader.readVarLong(), reader.readVarLong(), reader.readLong());
            case RETURN -> Return.decode(id, reader);
            case RETURN_ACK -> new ReturnAck(id);
            case RECALL -> new Recall(id, reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
            case REDIRECT -> new Redirect(id, reader.readVarLong(), reader.readVarLong(), ShardRange.decode(reader));
            case FENCE -> new Fence(id);
            case FENCE_REPLY -> FenceReply.decode(id, reader);
            default -> throw new MalformedDataException("unknown loan message type=" + type);
        };
    }

    /** rowCount is from 1 to MAX_ROW_COUNT. */
    static long getMaskOfFirstRows(int rowCount) {
        return ALL_ROWS >>> (MAX_ROW_COUNT - rowCount);
    }
}
