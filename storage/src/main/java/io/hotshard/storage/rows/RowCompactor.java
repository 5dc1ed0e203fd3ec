package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

import org.agrona.collections.IntArrayList;

/**
 * Moves blocks out of sparse slabs, so that the gaps left by deleted and resized rows return to the kernel. A pass visits
 * all blocks in key order, in steps between which the store can change. Without such changes, it leaves gaps of at most a
 * seventh of the used bytes, plus one slab per size class and the slabs of retained values, which never move.
 */
final class RowCompactor {
    /** A pass starts when the gaps exceed usedBytes / GAP_DIVISOR + TOLERATED_GAP_BYTES. */
    private static final int GAP_DIVISOR = 5;

    private static final long TOLERATED_GAP_BYTES = 8L << 20;
    private static final long MIN_STEP_BYTES = 256L << 10;
    /** The growth before a pass's first step can be that of loading a whole checkpoint. */
    private static final long MAX_FIRST_STEP_BYTES = 4L << 20;
    /**
     * A step is longer by this multiple of the growth of resident memory, without a limit. The next writes wait for the
     * step, so they cannot create gaps faster than a pass frees them.
     */
    private static final int GROWTH_MULTIPLIER = 8;
    /** The work of a cache miss, in copied bytes. */
    private static final int MIN_BLOCK_WORK_BYTES = 256;

    private final BlockAllocator allocator;
    private final PartitionIndex partitions;
    private final PageCache pages;

    /** The path to the next subtree of nextHash, with the root's index last. After a change it skips or repeats blocks. */
    private final IntArrayList resumeChildIndexes = new IntArrayList();

    private long nextHash;
    private boolean isPassRunning;
    private long remainingWorkBytes;
    private long previousResidentBytes;
    private long initialGapBytes;
    /** The gaps after the last pass if it freed nothing, and otherwise 0. No pass starts until they change. */
    private long irreducibleGapBytes;

    RowCompactor(BlockAllocator allocator, PartitionIndex partitions, PageCache pages) {
        this.allocator = allocator;
        this.partitions = partitions;
        this.pages = pages;
    }

    /** See {@link RowStore#compactRows}. */
    boolean compactIfFragmented() {
        if (needsStep()) {
            long growthBytes = Math.max(0, allocator.getResidentBytes() - previousResidentBytes);
            long workBytes = MIN_STEP_BYTES + GROWTH_MULTIPLIER * growthBytes;
            advancePass(isPassRunning ? workBytes : Math.min(workBytes, MAX_FIRST_STEP_BYTES));
        }
        previousResidentBytes = allocator.getResidentBytes();
        return needsStep();
    }

    /** Visits about workBytes of blocks, at least one. Starts a pass if none is running. */
    void advancePass(long workBytes) {
        if (!isPassRunning) {
            allocator.flushRecentBlocks();
            initialGapBytes = getGapBytes();
            nextHash = Long.MIN_VALUE;
            resumeChildIndexes.clear();
        }
        remainingWorkBytes = workBytes;
        do {
            isPassRunning = compactNextBucket();
        } while (isPassRunning && remainingWorkBytes > 0);
        pages.clearSlots();
        irreducibleGapBytes = getGapBytes() == initialGapBytes ? initialGapBytes : 0;
    }

    private boolean needsStep() {
        long gapBytes = getGapBytes();
        return isPassRunning
                || (gapBytes > allocator.getUsedBytes() / GAP_DIVISOR + TOLERATED_GAP_BYTES
                        && gapBytes != irreducibleGapBytes);
    }

    private long getGapBytes() {
        return allocator.getResidentBytes() - allocator.getUsedBytes();
    }

    /** Compacts one bucket's partitions from nextHash on, and then the bucket. Returns whether the pass continues. */
    private boolean compactNextBucket() {
        long[] entries = partitions.listEntries(nextHash);
        if (entries.length == 0) {
            return false;
        }
        long lastHash = PartitionEntry.getHash(entries[entries.length - 1]);
        for (long entry : entries) {
            long partitionHash = PartitionEntry.getHash(entry);
            if (partitionHash >= nextHash && !compactPartition(entry, partitionHash)) {
                return true;
            }
        }
        partitions.compactBucket(lastHash);
        nextHash = lastHash + 1;
        return lastHash != Long.MAX_VALUE;
    }

    /** Returns false if the step ends before the partition does. */
    private boolean compactPartition(long entry, long partitionHash) {
        if (partitionHash != nextHash) {
            resumeChildIndexes.clear();
            nextHash = partitionHash;
        }
        if (remainingWorkBytes <= 0 || !compactSubtree(entry)) {
            return false;
        }
        remainingWorkBytes -= PartitionEntry.BYTES;
        if (PartitionEntry.hasInlineRow(entry)) {
            compactValue(PartitionEntry.getInlineCell(entry));
        }
        return true;
    }

    /** Compacts the subtree whose word is at wordAddress. Returns false if the step ends before the subtree does. */
    private boolean compactSubtree(long wordAddress) {
        long subtree = getLong(wordAddress);
        if (Subtree.isNode(subtree)) {
            return compactChildren(compactRootBlock(wordAddress, TrieNode.getBytes(subtree)));
        }
        resumeChildIndexes.clear();
        if (!Subtree.isLeaf(subtree)) {
            long page = compactRootBlock(wordAddress, DensePage.getCapacity(subtree));
            for (int digit = 0; digit < TrieKey.RADIX; digit++) {
                compactValue(DensePage.getCell(page, digit));
            }
        } else if (subtree != Subtree.EMPTY) {
            long leaf = compactRootBlock(wordAddress, Leaf.getCapacity(subtree));
            for (long row = Subtree.getAddress(leaf); row < Leaf.getEnd(leaf); row = Leaf.getNextRow(row)) {
                compactValue(Leaf.getCell(row));
            }
        }
        return true;
    }

    private boolean compactChildren(long node) {
        int firstIndex = resumeChildIndexes.isEmpty() ? 0 : resumeChildIndexes.popInt();
        if (firstIndex >= TrieNode.getChildCount(node)) {
            resumeChildIndexes.clear();
        }
        for (int index = firstIndex; index < TrieNode.getChildCount(node); index++) {
            if ((index > firstIndex && remainingWorkBytes <= 0)
                    || !compactSubtree(TrieNode.getChildAddress(node, index))) {
                resumeChildIndexes.addInt(index);
                return false;
            }
        }
        return true;
    }

    /** Compacts the block of the word at wordAddress, and returns the new word. */
    private long compactRootBlock(long wordAddress, int byteCount) {
        long subtree = getLong(wordAddress);
        long block = Subtree.getAddress(subtree);
        long movedSubtree = subtree - block + compactBlock(block, byteCount);
        setLong(wordAddress, movedSubtree);
        return movedSubtree;
    }

    private void compactValue(long cell) {
        if (cell != NULL && Cell.isExternal(cell)) {
            Cell.setValueAddress(cell, compactBlock(Cell.getValueAddress(cell), Cell.getValueLength(cell)));
        }
    }

    private long compactBlock(long block, int byteCount) {
        remainingWorkBytes -= Math.clamp(byteCount, MIN_BLOCK_WORK_BYTES, BlockAllocator.MAX_MEDIUM_BYTES);
        return allocator.compactBlock(block, byteCount);
    }
}
