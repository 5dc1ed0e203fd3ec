package io.hotshard.storage.rows;

/**
 * The word that refers to a part of a partition's trie. It holds what a search needs to know before it loads the block.
 *
 * <pre>
 * {@link TrieNode}:  | 10 | 0: 6 bits | position: 8 bits | address: 48 bits |
 * {@link DensePage}: | 00 | 0: 6 bits | position: 8 bits | address: 48 bits |
 * {@link Leaf}:      | 01 | capacity / 64: 4 bits | usedBytes: 10 bits | address / 16: 44 bits | capacity % 64 / 16: 4 bits |
 * </pre>
 */
final class Subtree {
    static final long NODE_TAG = 1L << 63;
    static final long LEAF_TAG = 1L << 62;

    /** A leaf without a block. */
    static final long EMPTY = LEAF_TAG;

    private Subtree() {}

    static boolean isNode(long subtree) {
        return subtree < 0;
    }

    static boolean isLeaf(long subtree) {
        return subtree >= LEAF_TAG;
    }

    static long getAddress(long subtree) {
        return subtree & ((1L << BlockAllocator.ADDRESS_BITS) - BlockAllocator.GRANULE_BYTES);
    }

    /** Returns the position of the {@link TrieKey} digit by which a node or a page is indexed. */
    static int getPosition(long subtree) {
        return (int) (subtree >>> BlockAllocator.ADDRESS_BITS) & 0xFF;
    }

    static long packPosition(long address, int position) {
        return (long) position << BlockAllocator.ADDRESS_BITS | address;
    }

    /** Returns whether key has the prefix of a node or a page. */
    static boolean coversKey(long subtree, TrieKey key) {
        return key.findPrefixMismatch(getAddress(subtree)) <= getPosition(subtree);
    }
}
