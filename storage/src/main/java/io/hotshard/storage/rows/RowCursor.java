package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

/**
 * A key and its location in a partition's trie. A search descends by the key's digits and compares no prefix, since the
 * {@link Leaf} or {@link DensePage} that it reaches knows its rows' whole keys.
 */
final class RowCursor {
    final TrieKey key = new TrieKey();

    private final PageCache pages;
    private long partitionEntry;

    /** The addresses of the words of the selected subtree and of its parent, or NULL if it is the root. */
    private long subtreeAddress;

    private long parentAddress;
    private int rowOffset;

    RowCursor(PageCache pages) {
        this.pages = pages;
    }

    /** Selects the leaf or page of key in a partition, and returns the row's cell or NULL. */
    long seekRow(long entry) {
        long parent = NULL;
        long address = entry;
        long subtree = getLong(address);
        while (Subtree.isNode(subtree)) {
            parent = address;
            address = TrieNode.findChildAddress(subtree, key);
            subtree = getLong(address);
        }
        partitionEntry = entry;
        parentAddress = parent;
        subtreeAddress = address;
        return Subtree.isLeaf(subtree) ? seekInLeaf(subtree) : seekInPage(subtree);
    }

    /** Repeats the last search, after the key or the trie has changed. */
    void repeatSeek() {
        seekRow(partitionEntry);
    }

    /** Replaces a search if the last insertion and key both follow all other rows of the partition. */
    void seekAfterLastRow() {
        rowOffset = Leaf.getUsedBytes(getSubtree());
    }

    /** Selects the highest node or page on the path of key that does not cover key. There must be one. */
    void seekMismatchedPrefix() {
        parentAddress = NULL;
        subtreeAddress = partitionEntry;
        while (Subtree.coversKey(getSubtree(), key)) {
            parentAddress = subtreeAddress;
            subtreeAddress = TrieNode.findChildAddress(getSubtree(), key);
        }
    }

    long getPartitionHash() {
        return PartitionEntry.getHash(partitionEntry);
    }

    long getSubtree() {
        return getLong(subtreeAddress);
    }

    void setSubtree(long subtree) {
        setLong(subtreeAddress, subtree);
    }

    /** Replaces the selected page, which can hold key, with another page or EMPTY. */
    void replacePage(long subtree) {
        if (subtree != getSubtree()) {
            setSubtree(subtree);
            pages.setPage(getPartitionHash(), key, subtree == Subtree.EMPTY ? NULL : subtree);
        }
    }

    /** Returns the offset in the selected leaf at which the row is or belongs. */
    int getRowOffset() {
        return rowOffset;
    }

    /** Returns whether key has the prefixes of all nodes above the selected subtree. */
    boolean isOnKeyPath() {
        return parentAddress == NULL || Subtree.coversKey(getLong(parentAddress), key);
    }

    /** Returns whether the parent of the selected subtree is indexed by the digit at position. */
    boolean hasParentAt(int position) {
        return parentAddress != NULL && Subtree.getPosition(getLong(parentAddress)) == position;
    }

    /**
     * Replaces the selected subtree with two. Their keys match key above position, and those of right have at least
     * boundaryDigit there. This ends the selection.
     */
    void splitSubtree(BlockAllocator allocator, int position, int boundaryDigit, long left, long right) {
        boolean hasParent = hasParentAt(position);
        setSubtree(hasParent ? left : TrieNode.createNode(allocator, key, position, left));
        long nodeAddress = hasParent ? parentAddress : subtreeAddress;
        setLong(nodeAddress, TrieNode.insertChild(allocator, getLong(nodeAddress), boundaryDigit, right));
    }

    /** Removes the selected subtree from its parent if it is EMPTY. This ends the selection. */
    void removeSubtreeIfEmpty(BlockAllocator allocator) {
        if (parentAddress != NULL && getSubtree() == Subtree.EMPTY) {
            setLong(parentAddress, TrieNode.removeChild(allocator, getLong(parentAddress), subtreeAddress));
        }
    }

    private long seekInPage(long page) {
        if (!DensePage.canHoldKey(page, key)) {
            return NULL;
        }
        pages.setPage(getPartitionHash(), key, page);
        return DensePage.getCell(page, key);
    }

    private long seekInLeaf(long leaf) {
        int offset = Leaf.findRow(leaf, key);
        rowOffset = offset < 0 ? ~offset : offset;
        return offset < 0 ? NULL : Leaf.getCell(Subtree.getAddress(leaf) + offset);
    }
}
