package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.CACHE_LINE_BYTES;
import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.copyBytes;

import org.agrona.BitUtil;

/**
 * Inserts, resizes and removes the row at a {@link RowCursor}, and chooses the trie's shape. A partition starts with one
 * {@link Leaf}. A full leaf splits at the first digit in which its keys differ, or becomes a {@link DensePage} if that
 * is a key's last digit. Blocks shrink with their rows, so they are never merged. A page with few rows becomes a leaf again.
 */
final class TrieEditor {
    /** Beyond this size a leaf grows by two cache lines at a time, because each growth copies all of it. */
    private static final int MAX_TIGHT_LEAF_BYTES = 4 * CACHE_LINE_BYTES;

    /** A leaf shrinks with its rows once its unused capacity exceeds this fraction of them. */
    private static final int UNUSED_LEAF_DIVISOR = 5;

    /** A leaf with up to this many rows gets no spare capacity, since many partitions never have more. */
    private static final int MAX_EXACT_LEAF_ROW_COUNT = 2;

    private final BlockAllocator allocator;
    private final DensityTracker densities;
    private final RowCursor cursor;
    private final TrieKey key;
    private final TrieKey rowKey = new TrieKey();

    /** True while a page's rows move to leaves, which must not become a page again. */
    private boolean isDissolvingPage;

    private int minLeafCapacity;

    TrieEditor(BlockAllocator allocator, DensityTracker densities, RowCursor cursor) {
        this.allocator = allocator;
        this.densities = densities;
        this.cursor = cursor;
        this.key = cursor.key;
    }

    /** Makes each leaf start at its full size, for a caller that fills it and then calls {@link #trimLeaf}. */
    void preallocateLeaves() {
        minLeafCapacity = Leaf.MAX_BYTES;
    }

    /** Frees the unused capacity of the selected subtree if it is a leaf. */
    void trimLeaf() {
        long subtree = cursor.getSubtree();
        if (Subtree.isLeaf(subtree)) {
            cursor.setSubtree(Leaf.truncateRows(allocator, subtree, Leaf.getUsedBytes(subtree)));
        }
    }

    /** Adds the row that the cursor did not find, leaves the cursor on it, and returns its uninitialized cell. */
    long insertCell(int cellBytes) {
        while (true) {
            long subtree = cursor.getSubtree();
            long cell = Subtree.isLeaf(subtree)
                    ? tryInsertIntoLeaf(subtree, cellBytes)
                    : tryInsertIntoPage(subtree, cellBytes);
            if (cell != NULL) {
                return cell;
            }
            restructureSubtree(subtree, cellBytes);
        }
    }

    /**
     * Adds the row of the cursor's key without a search, if the partition's trie is one leaf and the key follows its rows.
     * Returns the uninitialized cell, or NULL.
     */
    long tryAppendToRootLeaf(long entry, int cellBytes) {
        long leaf = PartitionEntry.getRoot(entry);
        if (!Subtree.isLeaf(leaf) || !Leaf.precedesKey(leaf, key)) {
            return NULL;
        }
        int rowBytes = Leaf.measureRowBytes(key, cellBytes);
        if (Leaf.getUsedBytes(leaf) + rowBytes > Leaf.getCapacity(leaf)) {
            return tryGrowRootLeaf(entry, rowBytes, cellBytes);
        }
        return appendToRootLeaf(entry, leaf, rowBytes);
    }

    private long tryGrowRootLeaf(long entry, int rowBytes, int cellBytes) {
        long leaf = PartitionEntry.getRoot(entry);
        int usedBytes = Leaf.getUsedBytes(leaf);
        if (usedBytes + rowBytes > Leaf.MAX_BYTES) {
            return NULL;
        }
        long grownLeaf = Leaf.moveRows(
                allocator, leaf, usedBytes, 0, chooseLeafCapacity(usedBytes + rowBytes, rowBytes, cellBytes));
        return appendToRootLeaf(entry, grownLeaf, rowBytes);
    }

    private long appendToRootLeaf(long entry, long leaf, int rowBytes) {
        long cell = Leaf.writeRow(Leaf.getEnd(leaf), rowBytes, key);
        PartitionEntry.setRoot(entry, Leaf.addUsedBytes(leaf, rowBytes));
        return cell;
    }

    /**
     * Adds a leaf or page whose rows follow all others, if the trie's shape allows it. The cursor has its first key, and
     * selects the last subtree. Its parent's position must be at least minPosition. Success ends the selection.
     */
    boolean tryAppendSubtree(long subtree, int minPosition) {
        trimLeaf();
        long lastSubtree = cursor.getSubtree();
        if (lastSubtree == Subtree.EMPTY) {
            cursor.setSubtree(subtree);
            return true;
        }
        boolean isCovered = isKeyCovered(lastSubtree);
        int requiredPosition = minPosition;
        if (Subtree.isLeaf(lastSubtree)) {
            requiredPosition =
                    Math.max(minPosition, key.findMismatch(Leaf.loadKey(Subtree.getAddress(lastSubtree), rowKey)));
            Leaf.loadKey(Leaf.getPreviousRow(Leaf.getEnd(lastSubtree)), rowKey);
        } else if (isCovered) {
            return false;
        } else {
            rowKey.loadPrefix(Subtree.getAddress(lastSubtree));
        }
        int position = key.findMismatch(rowKey);
        if (position < requiredPosition) {
            return false;
        }
        if (!isCovered) {
            cursor.seekMismatchedPrefix();
        }
        cursor.splitSubtree(allocator, position, rowKey.getDigit(position) + 1, cursor.getSubtree(), subtree);
        return true;
    }

    /** Replaces the cell that the cursor found with an uninitialized one, and returns that. */
    long resizeCell(long cell, int cellBytes) {
        int oldCellBytes = Cell.getBytes(cell);
        long subtree = cursor.getSubtree();
        if (cellBytes == oldCellBytes) {
            return cell;
        } else if (Subtree.isLeaf(subtree)) {
            cursor.setSubtree(removeFromLeaf(
                    subtree, Leaf.measureRowBytes(key, oldCellBytes), Leaf.measureRowBytes(key, cellBytes)));
        } else if (cellBytes < oldCellBytes) {
            return shortenPageCell(subtree, cell, cellBytes);
        } else {
            DensePage.removeCell(subtree, key, oldCellBytes);
            return appendToPage(subtree, cellBytes);
        }
        return insertCell(cellBytes);
    }

    private long shortenPageCell(long page, long cell, int cellBytes) {
        int oldCellBytes = Cell.getBytes(cell);
        if (DensePage.canAddGarbage(page, oldCellBytes - cellBytes)) {
            DensePage.addGarbage(page, oldCellBytes - cellBytes);
            return cell;
        }
        DensePage.removeCell(page, key, oldCellBytes);
        long shrunkPage = DensePage.shrinkPage(allocator, page, cellBytes);
        cursor.replacePage(shrunkPage);
        return DensePage.appendCell(shrunkPage, key, cellBytes);
    }

    /** Removes the row whose cell the cursor found. */
    void removeCell(long cell) {
        long subtree = cursor.getSubtree();
        if (Subtree.isLeaf(subtree)) {
            cursor.setSubtree(removeFromLeaf(subtree, Leaf.measureRowBytes(key, Cell.getBytes(cell)), 0));
        } else {
            removeFromPage(subtree, Cell.getBytes(cell));
        }
        cursor.removeSubtreeIfEmpty(allocator);
    }

    /** A page that must shrink becomes a leaf if its rows fit in one, and their keys are smaller than its header. */
    private void removeFromPage(long page, int cellBytes) {
        boolean keepsPage = DensePage.canRemoveInPlace(page, cellBytes);
        DensePage.removeCell(page, key, cellBytes);
        if (keepsPage) {
            return;
        }
        int leafBytes = measureLeafBytes(page);
        if (leafBytes <= Math.min(Leaf.MAX_BYTES, DensePage.getLiveBytes(page))) {
            convertToLeaf(page, leafBytes);
        } else {
            cursor.replacePage(DensePage.shrinkPage(allocator, page, 0));
        }
    }

    /** Returns the size of a page's rows in a leaf, or any larger number if that exceeds Leaf.MAX_BYTES. */
    private int measureLeafBytes(long page) {
        int leafBytes = 0;
        for (int digit = 0; digit < TrieKey.RADIX && leafBytes <= Leaf.MAX_BYTES; digit++) {
            long cell = DensePage.getCell(page, digit);
            if (cell != NULL) {
                leafBytes += Leaf.measureRowBytes(DensePage.loadKey(page, digit, rowKey), Cell.getBytes(cell));
            }
        }
        return leafBytes;
    }

    /** A page without rows becomes EMPTY. */
    private void convertToLeaf(long page, int leafBytes) {
        long leaf = Leaf.moveRows(allocator, Subtree.EMPTY, 0, leafBytes, Leaf.roundUpCapacity(leafBytes));
        long row = Subtree.getAddress(leaf);
        for (int digit = 0; row < Leaf.getEnd(leaf); digit++) {
            long cell = DensePage.getCell(page, digit);
            if (cell != NULL) {
                int rowBytes = Leaf.measureRowBytes(DensePage.loadKey(page, digit, rowKey), Cell.getBytes(cell));
                copyBytes(cell, Leaf.writeRow(row, rowBytes, rowKey), Cell.getBytes(cell));
                row += rowBytes;
            }
        }
        cursor.replacePage(Subtree.EMPTY);
        cursor.setSubtree(leaf);
        DensePage.freePage(allocator, page);
    }

    private long tryInsertIntoLeaf(long leaf, int cellBytes) {
        int rowBytes = Leaf.measureRowBytes(key, cellBytes);
        int requiredBytes = Leaf.getUsedBytes(leaf) + rowBytes;
        if (requiredBytes > Leaf.MAX_BYTES || !cursor.isOnKeyPath()) {
            return NULL;
        }
        int capacity = requiredBytes <= Leaf.getCapacity(leaf)
                ? Leaf.getCapacity(leaf)
                : chooseLeafCapacity(requiredBytes, rowBytes, cellBytes);
        long grownLeaf = Leaf.moveRows(allocator, leaf, cursor.getRowOffset(), rowBytes, capacity);
        cursor.setSubtree(grownLeaf);
        return Leaf.writeRow(Subtree.getAddress(grownLeaf) + cursor.getRowOffset(), rowBytes, key);
    }

    /**
     * Spare capacity would rarely hold another long row. Short inline rows always get it, since a further reallocation
     * slows their writes measurably; see journal/bugs/memory/rows-exceed-row-memory.md.
     */
    private int chooseLeafCapacity(int requiredBytes, int rowBytes, int cellBytes) {
        boolean isShortInlineRow = 2 * rowBytes <= CACHE_LINE_BYTES && cellBytes != Cell.EXTERNAL_BYTES;
        if (rowBytes >= CACHE_LINE_BYTES
                || (!isShortInlineRow && requiredBytes <= MAX_EXACT_LEAF_ROW_COUNT * rowBytes)) {
            return Math.max(minLeafCapacity, Leaf.roundUpCapacity(requiredBytes));
        }
        int stepBytes = requiredBytes <= MAX_TIGHT_LEAF_BYTES ? CACHE_LINE_BYTES : 2 * CACHE_LINE_BYTES;
        return Math.max(minLeafCapacity, BitUtil.align(requiredBytes, stepBytes));
    }

    /** Removes the cursor's row, and frees the capacity that its replacement of newRowBytes, or 0, does not need. */
    private long removeFromLeaf(long leaf, int rowBytes, int newRowBytes) {
        int requiredBytes = Leaf.getUsedBytes(leaf) - rowBytes + newRowBytes;
        int capacity = Leaf.getCapacity(leaf);
        if (newRowBytes < rowBytes && (capacity - requiredBytes) * UNUSED_LEAF_DIVISOR > requiredBytes) {
            capacity = Leaf.roundUpCapacity(requiredBytes);
        }
        return Leaf.moveRows(allocator, leaf, cursor.getRowOffset() + rowBytes, -rowBytes, capacity);
    }

    private long tryInsertIntoPage(long page, int cellBytes) {
        if (!DensePage.canHoldKey(page, key)) {
            return NULL;
        }
        densities.recordPageInsertion(cursor.getPartitionHash(), key);
        return appendToPage(page, cellBytes);
    }

    private long appendToPage(long page, int cellBytes) {
        long grownPage = DensePage.reserveBytes(allocator, page, cellBytes);
        cursor.replacePage(grownPage);
        return DensePage.appendCell(grownPage, key, cellBytes);
    }

    /** Takes one step toward a trie that can hold the key, which the selected subtree cannot. */
    private void restructureSubtree(long subtree, int cellBytes) {
        if (!isKeyCovered(subtree)) {
            addBranch(cellBytes);
        } else if (Subtree.isLeaf(subtree)) {
            replaceFullLeaf(subtree, cellBytes);
        } else {
            dissolvePage(subtree);
        }
        cursor.repeatSeek();
    }

    /** Returns whether the key has every prefix on the path to the selected subtree, which is a leaf or a page. */
    private boolean isKeyCovered(long subtree) {
        return Subtree.isLeaf(subtree) ? cursor.isOnKeyPath() : Subtree.coversKey(subtree, key);
    }

    /** Adds an empty subtree for the key beside the one whose prefix it lacks. */
    private void addBranch(int cellBytes) {
        cursor.seekMismatchedPrefix();
        long sibling = cursor.getSubtree();
        int position = key.findMismatch(rowKey.loadPrefix(Subtree.getAddress(sibling)));
        int siblingDigit = rowKey.getDigit(position);
        if (key.getDigit(position) > siblingDigit) {
            cursor.splitSubtree(
                    allocator, position, siblingDigit + 1, sibling, createEmptySubtree(position, cellBytes));
        } else {
            cursor.splitSubtree(allocator, position, siblingDigit, createEmptySubtree(position, cellBytes), sibling);
        }
    }

    /** Returns a subtree for the key, which differs from all rows at parentPosition or above. */
    private long createEmptySubtree(int parentPosition, int cellBytes) {
        int position = key.secondKey == 0 ? TrieKey.FIRST_KEY_POSITION : TrieKey.SECOND_KEY_POSITION;
        int rowCount = position < parentPosition && !isDissolvingPage
                ? densities.reservePageRows(cursor.getPartitionHash(), key.tableId)
                : 0;
        return rowCount == 0 ? Subtree.EMPTY : DensePage.createPage(allocator, key, position, rowCount * cellBytes);
    }

    private void replaceFullLeaf(long leaf, int cellBytes) {
        int position = Math.max(
                key.findMismatch(Leaf.loadKey(Subtree.getAddress(leaf), rowKey)),
                key.findMismatch(Leaf.loadKey(Leaf.getPreviousRow(Leaf.getEnd(leaf)), rowKey)));
        boolean isDense = position == TrieKey.SECOND_KEY_POSITION
                || (position == TrieKey.FIRST_KEY_POSITION && hasOnlyFirstKeys(leaf));
        if (isDense && !isDissolvingPage && !cursor.hasParentAt(position)) {
            convertToPage(leaf, position);
        } else {
            splitLeaf(leaf, position, cellBytes);
        }
    }

    private boolean hasOnlyFirstKeys(long leaf) {
        long secondKeyBits = key.secondKey;
        for (long row = Subtree.getAddress(leaf); row < Leaf.getEnd(leaf); row = Leaf.getNextRow(row)) {
            secondKeyBits |= Leaf.getSecondKey(row);
        }
        return secondKeyBits == 0;
    }

    /** A key at either end is probably part of a sequence, which leaves the existing rows together. */
    private int chooseBoundaryDigit(long leaf, int position) {
        int keyDigit = key.getDigit(position);
        if (cursor.getRowOffset() == Leaf.getUsedBytes(leaf)) {
            return Math.min(keyDigit, getDigit(Leaf.getPreviousRow(Leaf.getEnd(leaf)), position) + 1);
        }
        long firstRow = Subtree.getAddress(leaf);
        long row = firstRow;
        while (cursor.getRowOffset() > 0 && row - firstRow < Leaf.getUsedBytes(leaf) / 2) {
            row = Leaf.getNextRow(row);
        }
        return Math.max(getDigit(row, position), Math.min(keyDigit, getDigit(firstRow, position)) + 1);
    }

    /** A side without rows is the key's. */
    private void splitLeaf(long leaf, int position, int cellBytes) {
        int boundaryDigit = chooseBoundaryDigit(leaf, position);
        long start = Subtree.getAddress(leaf);
        long row = Leaf.getEnd(leaf);
        while (row > start && getDigit(Leaf.getPreviousRow(row), position) >= boundaryDigit) {
            row = Leaf.getPreviousRow(row);
        }
        int offset = (int) (row - start);
        long right = row == Leaf.getEnd(leaf)
                ? createEmptySubtree(position, cellBytes)
                : Leaf.copyRows(allocator, leaf, offset);
        cursor.splitSubtree(allocator, position, boundaryDigit, Leaf.truncateRows(allocator, leaf, offset), right);
    }

    private int getDigit(long row, int position) {
        return Leaf.loadKey(row, rowKey).getDigit(position);
    }

    private void convertToPage(long leaf, int position) {
        long page = DensePage.createPage(allocator, key, position, Leaf.MAX_BYTES);
        for (long row = Subtree.getAddress(leaf); row < Leaf.getEnd(leaf); row = Leaf.getNextRow(row)) {
            int cellBytes = Cell.getBytes(Leaf.getCell(row));
            page = DensePage.reserveBytes(allocator, page, cellBytes);
            copyBytes(Leaf.getCell(row), DensePage.appendCell(page, Leaf.loadKey(row, rowKey), cellBytes), cellBytes);
        }
        Leaf.truncateRows(allocator, leaf, 0);
        cursor.setSubtree(page);
    }

    /** Moves a page's rows to leaves, because the key has a secondKey, and so belongs between two of its slots. */
    private void dissolvePage(long page) {
        long firstKey = key.firstKey;
        long secondKey = key.secondKey;
        isDissolvingPage = true;
        key.secondKey = 0;
        cursor.replacePage(Subtree.EMPTY);
        for (int digit = 0; digit < TrieKey.RADIX; digit++) {
            long cell = DensePage.getCell(page, digit);
            if (cell != NULL) {
                key.setLastDigit(TrieKey.FIRST_KEY_POSITION, digit);
                cursor.repeatSeek();
                copyBytes(cell, insertCell(Cell.getBytes(cell)), Cell.getBytes(cell));
            }
        }
        DensePage.freePage(allocator, page);
        isDissolvingPage = false;
        key.setKey(key.tableId, firstKey, secondKey);
    }
}
