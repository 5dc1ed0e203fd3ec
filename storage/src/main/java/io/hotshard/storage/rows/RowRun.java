package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

import io.hotshard.storage.NativeMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Converts between a {@link Leaf} or {@link DensePage} and a <em>run</em>, the form in which a checkpoint stores its rows.
 * A run has the rows' encoding in memory, so neither direction decodes them. It has no external {@link Cell}.
 *
 * <pre>
 * run = LEAF:1 row+
 *     | position:1 digitBitmap:8 cell+      the first row's key, which is stored beside the run, supplies the prefix
 * </pre>
 */
final class RowRun {
    static final int MAX_BYTES = BlockAllocator.MAX_SMALL_BYTES;

    /** The length that stands for rows that must be stored one by one. */
    static final int NO_RUN = 0;

    private static final int LEAF = 1;
    private static final int KIND_BYTES = 1;
    private static final int PAGE_HEADER_BYTES = KIND_BYTES + Long.BYTES;

    /** For fewer bytes, repeating the first key would lengthen the checkpoint noticeably. */
    private static final int MIN_LEAF_BYTES = 128;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The keys of the first and the last row of the run that was converted last. */
    final TrieKey minKey = new TrieKey();

    final TrieKey maxKey = new TrieKey();
    private int decodedRowCount;

    int getDecodedRowCount() {
        return decodedRowCount;
    }

    /** Stores the rows from offset on in run, and returns its length or NO_RUN. */
    int encodeLeaf(long leaf, int offset, byte[] run) {
        int byteCount = Leaf.getUsedBytes(leaf) - offset;
        if (byteCount < MIN_LEAF_BYTES) {
            return NO_RUN;
        }
        long start = Subtree.getAddress(leaf) + offset;
        for (long end = Leaf.getEnd(leaf); end > start; end = Leaf.getPreviousRow(end)) {
            if (Cell.isExternal(Leaf.getCell(Leaf.getPreviousRow(end)))) {
                return NO_RUN;
            }
        }
        Leaf.loadKey(start, minKey);
        Leaf.loadKey(Leaf.getPreviousRow(Leaf.getEnd(leaf)), maxKey);
        run[0] = LEAF;
        NativeMemory.readBytes(start, run, KIND_BYTES, byteCount);
        return KIND_BYTES + byteCount;
    }

    /** Stores the rows from firstDigit on in run, and returns its length or NO_RUN. */
    int encodePage(long page, int firstDigit, byte[] run) {
        long digitBitmap = 0;
        int length = PAGE_HEADER_BYTES;
        for (int digit = firstDigit; digit < TrieKey.RADIX; ) {
            long start = DensePage.getCell(page, digit);
            if (start == NULL) {
                digit++;
                continue;
            }
            // Cells that were added in key order are adjacent, and take one copy.
            long end = start;
            for (; digit < TrieKey.RADIX && DensePage.getCell(page, digit) == end; digit++) {
                if (Cell.isExternal(end)) {
                    return NO_RUN;
                }
                digitBitmap |= 1L << digit;
                end += Cell.getBytes(end);
            }
            NativeMemory.readBytes(start, run, length, (int) (end - start));
            length += (int) (end - start);
        }
        run[0] = (byte) Subtree.getPosition(page);
        LONG.set(run, KIND_BYTES, digitBitmap);
        setPageKeys(page, digitBitmap);
        return digitBitmap == 0 ? NO_RUN : length;
    }

    /** Returns a new leaf or page with the rows of a run that starts at key. Throws if the run is malformed. */
    long decodeRun(BlockAllocator allocator, TrieKey key, byte[] source, int offset, int length) {
        checkRun(length > PAGE_HEADER_BYTES && length <= MAX_BYTES, length);
        return source[offset] == LEAF
                ? decodeLeaf(allocator, source, offset, length)
                : decodePage(allocator, key, source, offset, length);
    }

    private long decodeLeaf(BlockAllocator allocator, byte[] source, int offset, int length) {
        int byteCount = length - KIND_BYTES;
        checkRun(byteCount <= Leaf.MAX_BYTES, length);
        long leaf = Leaf.moveRows(allocator, Subtree.EMPTY, 0, byteCount, Leaf.roundUpCapacity(byteCount));
        long start = Subtree.getAddress(leaf);
        NativeMemory.writeBytes(start, source, offset + KIND_BYTES, byteCount);
        decodedRowCount = 0;
        for (long end = Leaf.getEnd(leaf); end > start; end = Leaf.getPreviousRow(end)) {
            long row = Leaf.getPreviousRow(end);
            checkRun(
                    row >= start
                            && Leaf.isInlineRow(row, end)
                            && (end == Leaf.getEnd(leaf) || Leaf.compareKey(row, minKey) < 0),
                    length);
            Leaf.loadKey(row, minKey);
            decodedRowCount++;
        }
        Leaf.loadKey(Leaf.getPreviousRow(Leaf.getEnd(leaf)), maxKey);
        return leaf;
    }

    private long decodePage(BlockAllocator allocator, TrieKey key, byte[] source, int offset, int length) {
        int position = source[offset];
        int byteCount = length - PAGE_HEADER_BYTES;
        checkRun(
                position == TrieKey.SECOND_KEY_POSITION
                        || (position == TrieKey.FIRST_KEY_POSITION && key.secondKey == 0),
                length);
        long page = DensePage.createPage(allocator, key, position, byteCount);
        long digitBitmap = (long) LONG.get(source, offset + KIND_BYTES);
        checkRun(DensePage.tryFillPage(page, digitBitmap, source, offset + PAGE_HEADER_BYTES, byteCount), length);
        setPageKeys(page, digitBitmap);
        decodedRowCount = Long.bitCount(digitBitmap);
        return page;
    }

    private void setPageKeys(long page, long digitBitmap) {
        int position = Subtree.getPosition(page);
        minKey.loadPrefix(Subtree.getAddress(page)).setLastDigit(position, Long.numberOfTrailingZeros(digitBitmap));
        maxKey.loadPrefix(Subtree.getAddress(page))
                .setLastDigit(position, Long.SIZE - 1 - Long.numberOfLeadingZeros(digitBitmap));
    }

    private static void checkRun(boolean isValid, int length) {
        if (!isValid) {
            throw new IllegalStateException("a run of rows with length=" + length + " is malformed");
        }
    }
}
