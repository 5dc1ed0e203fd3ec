package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

/**
 * Operates on an inner node of a partition's trie. Each child has a range of the 64 values of one digit, so finding it
 * takes a population count and no comparison.
 *
 * <pre>
 * node: | prefix, padded to 24 bytes | boundaries u64 | children: one {@link Subtree} word each, at least two |
 * </pre>
 *
 * Bit d of boundaries is set if the range of a child other than the first starts at digit d.
 */
final class TrieNode {
    private static final int BOUNDARIES_OFFSET = 24;
    private static final int HEADER_BYTES = 32;

    private TrieNode() {}

    static long createNode(BlockAllocator allocator, TrieKey prefix, int position, long onlyChild) {
        long address = allocator.allocate(measureBytes(1));
        prefix.storePrefix(address);
        setLong(address + BOUNDARIES_OFFSET, 0);
        setLong(address + HEADER_BYTES, onlyChild);
        return Subtree.NODE_TAG | Subtree.packPosition(address, position);
    }

    static int getChildCount(long node) {
        return Long.bitCount(getBoundaries(node)) + 1;
    }

    static int getBytes(long node) {
        return measureBytes(getChildCount(node));
    }

    /** Returns the address of the word of the child whose range has digit. */
    static long findChildAddress(long node, int digit) {
        return getChildAddress(node, Long.bitCount(getBoundaries(node) << ~digit));
    }

    /** Returns the address of the word of the child that would hold key. The prefix is not compared. */
    static long findChildAddress(long node, TrieKey key) {
        return findChildAddress(node, key.getDigit(Subtree.getPosition(node)));
    }

    static long getChildAddress(long node, int childIndex) {
        return Subtree.getAddress(node) + measureBytes(childIndex);
    }

    /** Gives child the digits of an existing range from boundaryDigit on, and returns the node's new word. */
    static long insertChild(BlockAllocator allocator, long node, int boundaryDigit, long child) {
        int offset = (int) (findChildAddress(node, boundaryDigit) - Subtree.getAddress(node)) + Long.BYTES;
        long grownNode = moveChildren(allocator, node, offset, Long.BYTES);
        setLong(Subtree.getAddress(grownNode) + offset, child);
        toggleBoundary(grownNode, 1L << boundaryDigit);
        return grownNode;
    }

    /** Gives a child's range to its neighbor. Returns the node's new word, or that of its only other child. */
    static long removeChild(BlockAllocator allocator, long node, long childAddress) {
        int childIndex = (int) (childAddress - getChildAddress(node, 0)) / Long.BYTES;
        if (getChildCount(node) == 2) {
            long otherChild = getLong(getChildAddress(node, 1 - childIndex));
            allocator.free(Subtree.getAddress(node), measureBytes(2));
            return otherChild;
        }
        long shrunkNode = moveChildren(allocator, node, measureBytes(childIndex + 1), -Long.BYTES);
        toggleBoundary(shrunkNode, Long.expand(1L << Math.max(0, childIndex - 1), getBoundaries(shrunkNode)));
        return shrunkNode;
    }

    /** Moves the children from offset on by distance, in a new block if the size class changes. */
    private static long moveChildren(BlockAllocator allocator, long node, int offset, int distance) {
        int oldBytes = measureBytes(getChildCount(node));
        long source = Subtree.getAddress(node);
        return node - source + allocator.moveTail(source, oldBytes, oldBytes + distance, offset, oldBytes, distance);
    }

    private static long getBoundaries(long node) {
        return getLong(Subtree.getAddress(node) + BOUNDARIES_OFFSET);
    }

    private static void toggleBoundary(long node, long bit) {
        setLong(Subtree.getAddress(node) + BOUNDARIES_OFFSET, getBoundaries(node) ^ bit);
    }

    private static int measureBytes(int childCount) {
        return HEADER_BYTES + childCount * Long.BYTES;
    }
}
