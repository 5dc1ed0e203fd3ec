package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileAppender;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;

/**
 * A reusable buffer for one block of a rows file. The file is one or more blocks, with rows in ascending key order.
 * Integers are encoded as by {@link ByteWriter}.
 *
 * <pre>
 * block: int magic, int version, int length of the rows, int checksum of the rows salted with blockIndex, row*
 * row:   varint valueLength * 8 + isRun * 4 + hasPartition * 2 + hasTable
 *        long   partitionHash, only if hasPartition
 *        byte   tableId, only if hasTable
 *        zigzag varint firstKey - previous firstKey
 *        zigzag varint secondKey - previous secondKey
 *        value
 * </pre>
 *
 * An omitted field repeats that of the previous row. Each block starts from a previous key of zeros. With isRun, the value is a
 * run of rows, as {@link RowStore#scanRuns} passes it. Version 1 has no such bit, and valueLength * 4. An increment
 * has no runs, and there the bit marks a deleted row.
 */
final class RowBlock {
    /** Receives the decoded rows. */
    @FunctionalInterface
    interface RowSink {
        void acceptRow(
                long partitionHash,
                int tableId,
                long firstKey,
                long secondKey,
                byte[] value,
                int offset,
                int length,
                boolean isRun);
    }

    private static final int MAGIC = 0x57525348; // "HSRW"
    private static final int FIRST_VERSION = 1;
    private static final int VERSION = 2;
    private static final int LENGTH_OFFSET = 8;
    private static final int CHECKSUM_OFFSET = 12;
    private static final int HEADER_BYTES = 16;
    private static final int MAX_LENGTH = 2 * RowStore.MAX_VALUE_BYTES;
    private static final int HAS_TABLE = 1;
    private static final int HAS_PARTITION = 2;
    private static final int IS_RUN = 4;
    private static final int FLAG_BITS = 3;

    private final ByteWriter bytes = new ByteWriter();
    /** While reading: the size at which the header, or once that is known the block, is complete. */
    private int expectedBytes = HEADER_BYTES;

    private long partitionHash;
    private int tableId;
    private long firstKey;
    private long secondKey;

    RowBlock() {
        clear();
    }

    /** Returns a block that lacks even its header, for {@link #receiveBytes}. */
    static RowBlock createForReading() {
        RowBlock block = new RowBlock();
        block.bytes.clear();
        return block;
    }

    void clear() {
        bytes.clear();
        bytes.writeInt(MAGIC);
        bytes.writeInt(VERSION);
        bytes.reserveBytes(HEADER_BYTES - LENGTH_OFFSET);
        setPreviousKey(0, 0, 0, 0);
    }

    int getSizeBytes() {
        return bytes.getLength();
    }

    void addRow(
            long rowPartitionHash,
            int rowTableId,
            long rowFirstKey,
            long rowSecondKey,
            byte[] value,
            int length,
            boolean isRun) {
        boolean hasPartition = rowPartitionHash != partitionHash;
        boolean hasTable = rowTableId != tableId;
        bytes.writeVarLong(length << FLAG_BITS
                | (isRun ? IS_RUN : 0)
                | (hasPartition ? HAS_PARTITION : 0)
                | (hasTable ? HAS_TABLE : 0));
        if (hasPartition) {
            bytes.writeLong(rowPartitionHash);
        }
        if (hasTable) {
            bytes.writeByte(rowTableId);
        }
        bytes.writeSignedVarLong(rowFirstKey - firstKey);
        bytes.writeSignedVarLong(rowSecondKey - secondKey);
        bytes.writeBytes(value, 0, length);
        setPreviousKey(rowPartitionHash, rowTableId, rowFirstKey, rowSecondKey);
    }

    /**
     * Completes the header and appends this block. It runs in a disk task, keeping the checksum off the shard thread.
     */
    void appendTo(FileSystem files, FileAppender appender, long blockIndex) throws IOException {
        int length = bytes.getLength() - HEADER_BYTES;
        bytes.setInt(LENGTH_OFFSET, length);
        bytes.setInt(CHECKSUM_OFFSET, BlockChecksum.compute(blockIndex, bytes.getArray(), HEADER_BYTES, length));
        appender.append(files, bytes.getArray(), bytes.getLength());
    }

    /** Copies up to length bytes of a file, as far as the header or the block lacks them, and returns their number. */
    int receiveBytes(byte[] source, int offset, int length) {
        int copiedBytes = Math.min(length, expectedBytes - bytes.getLength());
        bytes.writeBytes(source, offset, copiedBytes);
        return copiedBytes;
    }

    /** If the block is complete, verifies it, passes its rows to sink, starts the next block and returns true. */
    boolean decodeIfComplete(String fileName, long blockIndex, RowSink sink) throws DamagedFileException {
        if (bytes.getLength() < expectedBytes) {
            return false;
        }
        ByteReader input = new ByteReader(bytes.getArray(), 0, bytes.getLength());
        int magic = input.readInt();
        int version = input.readInt();
        int length = input.readInt();
        int expectedChecksum = input.readInt();
        UnsupportedFormatException.checkVersion(fileName, version, FIRST_VERSION, VERSION);
        if (magic != MAGIC || length < 0 || length > MAX_LENGTH) {
            throw new DamagedFileException(
                    fileName, "blockIndex=" + blockIndex + " has magic=" + magic + ", length=" + length);
        }
        expectedBytes = HEADER_BYTES + length;
        if (bytes.getLength() < expectedBytes) {
            return false;
        }
        if (BlockChecksum.compute(blockIndex, bytes.getArray(), HEADER_BYTES, length) != expectedChecksum) {
            throw new DamagedFileException(fileName, "checksum mismatch in blockIndex=" + blockIndex);
        }
        decodeRows(input, version == FIRST_VERSION ? FLAG_BITS - 1 : FLAG_BITS, sink);
        bytes.clear();
        expectedBytes = HEADER_BYTES;
        return true;
    }

    private void decodeRows(ByteReader input, int flagBits, RowSink sink) {
        setPreviousKey(0, 0, 0, 0);
        while (input.hasRemaining()) {
            int header = input.readVarInt();
            if ((header & HAS_PARTITION) != 0) {
                partitionHash = input.readLong();
            }
            if ((header & HAS_TABLE) != 0) {
                tableId = input.readByte();
            }
            firstKey += input.readSignedVarLong();
            secondKey += input.readSignedVarLong();
            int length = header >>> flagBits;
            int offset = input.skipBytes(length);
            boolean isRun = flagBits == FLAG_BITS && (header & IS_RUN) != 0;
            sink.acceptRow(partitionHash, tableId, firstKey, secondKey, input.getArray(), offset, length, isRun);
        }
    }

    private void setPreviousKey(long newPartitionHash, int newTableId, long newFirstKey, long newSecondKey) {
        partitionHash = newPartitionHash;
        tableId = newTableId;
        firstKey = newFirstKey;
        secondKey = newSecondKey;
    }
}
