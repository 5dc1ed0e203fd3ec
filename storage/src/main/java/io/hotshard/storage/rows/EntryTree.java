package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.copyBytes;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

/**
 * The structure of a B+tree from fixed-width keys to 64-bit words. A subclass defines the key and the search, which
 * records the path that the next insertion or removal follows.
 *
 * <p>A node is a sorted array of entries, each a word followed by a key. Above height 0, the word refers to a child and
 * the key equals that child's first key. A node reference packs the height, entry count and address, so a node has no
 * header. Its block is the smallest that holds its entries, so nodes are dense in any insertion order and are never
 * merged. Any insertion or removal can therefore move entries.
 */
abstract class EntryTree {
    static final int KEY_OFFSET = Long.BYTES;

    private static final int COUNT_SHIFT = BlockAllocator.ADDRESS_BITS;
    private static final int COUNT_BITS = 9;
    private static final int HEIGHT_SHIFT = COUNT_SHIFT + COUNT_BITS;
    private static final int MAX_HEIGHT = 15;

    private final BlockAllocator allocator;
    private final int entryBytes;
    /** By height, the address of the entry that the last search selected. */
    private final long[] path = new long[MAX_HEIGHT + 1];

    EntryTree(BlockAllocator allocator, int entryBytes) {
        this.allocator = allocator;
        this.entryBytes = entryBytes;
    }

    /** Returns whether word is a node reference, as opposed to a plain address or a negative word. */
    static boolean isNode(long word) {
        return word >= 1L << COUNT_SHIFT;
    }

    static long getAddress(long node) {
        return node & ((1L << COUNT_SHIFT) - 1);
    }

    static int getEntryCount(long node) {
        return (int) (node >>> COUNT_SHIFT) & ((1 << COUNT_BITS) - 1);
    }

    static int getHeight(long node) {
        return (int) (node >>> HEIGHT_SHIFT);
    }

    /** At height 0, entry can be one entry before the node's address, for an insertion at index 0. */
    final void recordPath(long node, long entry) {
        path[getHeight(node)] = entry;
    }

    /** Returns an entry, at any height, with the key that follows the last search's entry, or NULL. */
    final long findSuccessor(long root) {
        int rootHeight = getHeight(root);
        for (int height = 0; height <= rootHeight; height++) {
            long node = height == rootHeight ? root : getLong(path[height + 1]);
            long next = path[height] + entryBytes;
            if (next < getEntry(node, getEntryCount(node))) {
                return next;
            }
        }
        return NULL;
    }

    /** Returns a node with uninitialized entries. */
    final long allocateNode(int height, int entryCount) {
        return packNode(allocator.allocate(entryCount * entryBytes), height, entryCount);
    }

    final void freeNode(long node) {
        allocator.free(getAddress(node), getEntryCount(node) * entryBytes);
    }

    /** Inserts an entry after the last search's entry, and returns the new root. newEntry holds its word and key. */
    final long insertAfterPath(long root, long[] newEntry) {
        long node = insertIntoSubtree(root, newEntry);
        if (!isFull(node)) {
            return node;
        }
        long parent = allocateNode(getHeight(node) + 1, 1);
        return splitChild(parent, getAddress(parent), node);
    }

    /** Removes the last search's entry, and returns the new root, or NULL if the tree is empty. */
    final long removeAtPath(long root) {
        long node = removeFromSubtree(root);
        while (getHeight(node) > 0 && getEntryCount(node) == 1) {
            long child = getLong(getAddress(node));
            freeNode(node);
            node = child;
        }
        return node;
    }

    static void writeEntry(long entry, long[] newEntry) {
        for (int i = 0; i < newEntry.length; i++) {
            setLong(entry + (long) i * Long.BYTES, newEntry[i]);
        }
    }

    private long insertIntoSubtree(long node, long[] newEntry) {
        long entry = path[getHeight(node)];
        if (getHeight(node) == 0) {
            long offset = entry + entryBytes - getAddress(node);
            long grownNode = insertGap(node, offset);
            writeEntry(getAddress(grownNode) + offset, newEntry);
            return grownNode;
        }
        long child = insertIntoSubtree(getLong(entry), newEntry);
        if (isFull(child)) {
            return splitChild(node, entry, child);
        }
        linkChild(entry, child);
        return node;
    }

    private long removeFromSubtree(long node) {
        long entry = path[getHeight(node)];
        long child = getHeight(node) == 0 ? NULL : removeFromSubtree(getLong(entry));
        if (child == NULL) {
            return removeEntry(node, entry - getAddress(node));
        }
        linkChild(entry, child);
        return node;
    }

    private long splitChild(long parent, long entry, long child) {
        long offset = entry - getAddress(parent);
        long grownParent = insertGap(parent, offset + entryBytes);
        long leftEntry = getAddress(grownParent) + offset;
        int halfCount = getEntryCount(child) / 2;
        linkChild(leftEntry, copyEntries(child, 0, halfCount));
        linkChild(leftEntry + entryBytes, copyEntries(child, halfCount, halfCount));
        freeNode(child);
        return grownParent;
    }

    private long copyEntries(long node, int fromIndex, int entryCount) {
        long copy = allocateNode(getHeight(node), entryCount);
        copyBytes(getEntry(node, fromIndex), getAddress(copy), (long) entryCount * entryBytes);
        return copy;
    }

    private void linkChild(long entry, long child) {
        setLong(entry, child);
        for (int offset = KEY_OFFSET; offset < entryBytes; offset += Long.BYTES) {
            setLong(entry + offset, getLong(getAddress(child) + offset));
        }
    }

    private long insertGap(long node, long offset) {
        return resizeNode(node, getEntryCount(node) + 1, offset, offset + entryBytes);
    }

    private long removeEntry(long node, long offset) {
        if (getEntryCount(node) == 1) {
            freeNode(node);
            return NULL;
        }
        return resizeNode(node, getEntryCount(node) - 1, offset + entryBytes, offset);
    }

    /** Moves the entries from sourceOffset on to targetOffset, in a new block if the size class changes. */
    private long resizeNode(long node, int newCount, long sourceOffset, long targetOffset) {
        int oldBytes = getEntryCount(node) * entryBytes;
        int newBytes = newCount * entryBytes;
        long source = getAddress(node);
        boolean isSameClass = BlockAllocator.roundUpSize(oldBytes) == BlockAllocator.roundUpSize(newBytes);
        long target = isSameClass ? source : allocator.allocate(newBytes);
        copyBytes(source + sourceOffset, target + targetOffset, oldBytes - sourceOffset);
        if (!isSameClass) {
            copyBytes(source, target, Math.min(sourceOffset, targetOffset));
            freeNode(node);
        }
        return packNode(target, getHeight(node), newCount);
    }

    private boolean isFull(long node) {
        return getEntryCount(node) * entryBytes == BlockAllocator.MAX_SMALL_BYTES;
    }

    private long getEntry(long node, int index) {
        return getAddress(node) + (long) index * entryBytes;
    }

    private static long packNode(long address, int height, int entryCount) {
        return (long) height << HEIGHT_SHIFT | (long) entryCount << COUNT_SHIFT | address;
    }
}
