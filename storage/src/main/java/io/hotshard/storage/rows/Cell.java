package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.getInt;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedByte;
import static io.hotshard.storage.NativeMemory.setInt;
import static io.hotshard.storage.NativeMemory.setLong;
import static io.hotshard.storage.NativeMemory.setUnsignedByte;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a stored value, which is the same in a {@link PartitionEntry}, a {@link Leaf} and a {@link DensePage}.
 * Checkpoints store inline cells too, in a {@link RowRun}.
 *
 * <pre>
 * inline:   | length u8 | value |
 * external: | EXTERNAL u8 | address of the value's own block u48 | length i32 |
 * </pre>
 */
final class Cell {
    /** Four rows of this size fit in a leaf, and 64 in the largest page. */
    static final int MAX_INLINE_LENGTH = 108;

    /** A shorter value is read as if it had this length, which takes no branch. */
    private static final int SHORT_COPY_BYTES = BlockAllocator.MAX_OVERREAD_BYTES;

    private static final int EXTERNAL = 255;
    private static final int PAYLOAD_OFFSET = 1;
    private static final int EXTERNAL_LENGTH_OFFSET = PAYLOAD_OFFSET + BlockAllocator.ADDRESS_BITS / Byte.SIZE;
    static final int EXTERNAL_BYTES = EXTERNAL_LENGTH_OFFSET + Integer.BYTES;

    private Cell() {}

    /** Returns the size of the cell for a value of valueLength bytes. */
    static int measureBytes(int valueLength) {
        return valueLength <= MAX_INLINE_LENGTH ? PAYLOAD_OFFSET + valueLength : EXTERNAL_BYTES;
    }

    static int getBytes(long cell) {
        return measureBytes(getUnsignedByte(cell));
    }

    static boolean isExternal(long cell) {
        return getUnsignedByte(cell) > MAX_INLINE_LENGTH;
    }

    static int getValueLength(long cell) {
        int lengthCode = getUnsignedByte(cell);
        return lengthCode == EXTERNAL ? getInt(cell + EXTERNAL_LENGTH_OFFSET) : lengthCode;
    }

    /** Returns whether a change passes the value on as a handle. A shorter one is copied, even from its own block. */
    static boolean isRetainable(long cell) {
        return getValueLength(cell) > MAX_INLINE_LENGTH;
    }

    static long getValueAddress(long cell) {
        return isExternal(cell) ? getBlock(cell) : cell + PAYLOAD_OFFSET;
    }

    /** Appends the value to output, unless that is null, and returns its length. */
    static int readValue(long cell, @Nullable ByteWriter output) {
        int length = getUnsignedByte(cell);
        if (output == null) {
            return getValueLength(cell);
        } else if (length > SHORT_COPY_BYTES || output.getLength() > output.getArray().length - SHORT_COPY_BYTES) {
            return readExactValue(cell, output);
        }
        // This can read past the end of the block, which BlockAllocator allows.
        int offset = output.getLength();
        output.truncate(offset + length);
        NativeMemory.readBytes(cell + PAYLOAD_OFFSET, output.getArray(), offset, SHORT_COPY_BYTES);
        return length;
    }

    private static int readExactValue(long cell, ByteWriter output) {
        int length = getValueLength(cell);
        int offset = output.reserveBytes(length);
        NativeMemory.readBytes(getValueAddress(cell), output.getArray(), offset, length);
        return length;
    }

    /** Initializes a cell of measureBytes(length) bytes except for its value, and returns the address of that. */
    static long initialize(BlockAllocator allocator, long cell, int length) {
        return initialize(allocator, cell, length, MAX_INLINE_LENGTH);
    }

    /** Does the same for a cell with space for an external value, or for an inline one of maxInlineLength. */
    static long initialize(BlockAllocator allocator, long cell, int length, int maxInlineLength) {
        if (length > maxInlineLength) {
            return initializeExternal(allocator, cell, length);
        }
        setUnsignedByte(cell, length);
        return cell + PAYLOAD_OFFSET;
    }

    private static long initializeExternal(BlockAllocator allocator, long cell, int length) {
        long address = allocator.allocate(length);
        setUnsignedByte(cell, EXTERNAL);
        // The length overwrites the two high bytes of address.
        setLong(cell + PAYLOAD_OFFSET, address);
        setInt(cell + EXTERNAL_LENGTH_OFFSET, length);
        return address;
    }

    /** Frees the block of an external value, and gives the cell another block with a value of the same length. */
    static void replaceBlock(BlockAllocator allocator, long cell, long block) {
        freeValue(allocator, cell, getValueLength(cell));
        setValueAddress(cell, block);
    }

    /** The cell must be external. */
    static void setValueAddress(long cell, long block) {
        setLong(cell + PAYLOAD_OFFSET, getLong(cell + PAYLOAD_OFFSET) - getBlock(cell) + block);
    }

    private static long getBlock(long cell) {
        return getLong(cell + PAYLOAD_OFFSET) & ((1L << BlockAllocator.ADDRESS_BITS) - 1);
    }

    /** Frees the block of an external value. */
    static void freeValue(BlockAllocator allocator, long cell, int valueLength) {
        if (isExternal(cell)) {
            allocator.free(getBlock(cell), valueLength);
        }
    }
}
