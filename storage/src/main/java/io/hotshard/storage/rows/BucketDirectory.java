package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

/**
 * Maps the leading bits of a partition's hash to its {@link PartitionBucket}, as in extendible hashing: a node doubles when
 * a bucket needs another bit, and a bucket with fewer bits fills several of its slots. A node of the largest size gets
 * child nodes instead, which bounds both the pause and the cost of clustered hashes. Two levels reach a million buckets.
 *
 * <p>A slot is NULL, a bucket, or a node:
 *
 * <pre>
 * | 1: 1 bit | 0: 7 bits | digitBits: 8 bits | address: 48 bits |
 * </pre>
 */
final class BucketDirectory {
    private static final int MAX_DIGIT_BITS =
            Integer.numberOfTrailingZeros(BlockAllocator.MAX_SMALL_BYTES / Long.BYTES);

    private final BlockAllocator allocator;
    private long root = NULL;

    BucketDirectory(BlockAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns the bucket in which partitionHash is or belongs, or NULL. */
    long findBucket(long partitionHash) {
        long word = root;
        for (long bits = getOrderedBits(partitionHash); isNode(word); bits <<= MAX_DIGIT_BITS) {
            word = getLong(getSlot(word, getDigit(word, bits)));
        }
        return word;
    }

    /** Returns the address of the slot that {@link #findBucket} reads below the root, or NULL. The root is usually cached. */
    long findChildSlot(long partitionHash) {
        long bits = getOrderedBits(partitionHash);
        long child = isNode(root) ? getLong(getSlot(root, getDigit(root, bits))) : NULL;
        return isNode(child) ? getSlot(child, getDigit(child, bits << MAX_DIGIT_BITS)) : NULL;
    }

    /** Returns the number of hash bits that select the slot of partitionHash. */
    int countSlotBits(long partitionHash) {
        int bitCount = 0;
        for (long word = root; isNode(word); ) {
            long slot = getSlot(word, getDigit(word, getOrderedBits(partitionHash) << bitCount));
            bitCount += getDigitBits(word);
            word = getLong(slot);
        }
        return bitCount;
    }

    /** Maps the hashes that start with the prefixBits of partitionHash to bucket or NULL. They had one bucket or none. */
    void setBucket(long partitionHash, int prefixBits, long bucket) {
        root = setBucket(root, getOrderedBits(partitionHash), prefixBits, bucket);
    }

    /** Lists the first bucket that has entries from minHash on, as {@link PartitionBucket#listEntries} does. */
    int listEntries(long minHash, long[] entries) {
        return listEntries(root, getOrderedBits(minHash), minHash, entries);
    }

    /** Applies {@link BlockAllocator#compactBlock} to the nodes on the path of partitionHash. */
    void compactNodes(long partitionHash) {
        root = compactNodes(root, getOrderedBits(partitionHash));
    }

    private long compactNodes(long word, long bits) {
        if (!isNode(word)) {
            return word;
        }
        long address = getSlot(word, 0);
        long node = word - address + allocator.compactBlock(address, getSlotCount(word) * Long.BYTES);
        long slot = getSlot(node, getDigit(node, bits));
        setLong(slot, compactNodes(getLong(slot), bits << MAX_DIGIT_BITS));
        return node;
    }

    /** Returns the subtree's new word. bits and prefixBits exclude the digits of the levels above. */
    private long setBucket(long word, long bits, int prefixBits, long bucket) {
        if (prefixBits == 0 && !isNode(word)) {
            return bucket;
        }
        long node = word;
        while (!isNode(node) || getDigitBits(node) < Math.min(prefixBits, MAX_DIGIT_BITS)) {
            node = doubleSlots(node);
        }
        if (prefixBits > MAX_DIGIT_BITS) {
            long slot = getSlot(node, getDigit(node, bits));
            setLong(slot, setBucket(getLong(slot), bits << MAX_DIGIT_BITS, prefixBits - MAX_DIGIT_BITS, bucket));
        } else {
            int slotCount = 1 << (getDigitBits(node) - prefixBits);
            for (int index = 0; index < slotCount; index++) {
                setLong(getSlot(node, (getDigit(node, bits) & -slotCount) + index), bucket);
            }
        }
        return bucket == NULL ? freeNodeIfEmpty(node) : node;
    }

    private static int listEntries(long word, long minBits, long minHash, long[] entries) {
        if (!isNode(word)) {
            return PartitionBucket.listEntries(word, minHash, entries);
        }
        int firstDigit = getDigit(word, minBits);
        int count = listEntries(getLong(getSlot(word, firstDigit)), minBits << MAX_DIGIT_BITS, minHash, entries);
        for (int digit = firstDigit + 1; digit < getSlotCount(word) && count == 0; digit++) {
            long child = getLong(getSlot(word, digit));
            if (child != getLong(getSlot(word, digit - 1))) {
                count = listEntries(child, 0, minHash, entries);
            }
        }
        return count;
    }

    /** Returns a node with two slots for each of word's. A bucket or NULL counts as one slot. */
    private long doubleSlots(long word) {
        int digitBits = isNode(word) ? getDigitBits(word) + 1 : 1;
        long node = Long.MIN_VALUE
                | (long) digitBits << BlockAllocator.ADDRESS_BITS
                | allocator.allocate(Long.BYTES << digitBits);
        for (int digit = 0; digit < getSlotCount(node); digit++) {
            setLong(getSlot(node, digit), isNode(word) ? getLong(getSlot(word, digit / 2)) : word);
        }
        if (isNode(word)) {
            freeNode(word);
        }
        return node;
    }

    private long freeNodeIfEmpty(long node) {
        for (int digit = 0; digit < getSlotCount(node); digit++) {
            if (getLong(getSlot(node, digit)) != NULL) {
                return node;
            }
        }
        freeNode(node);
        return NULL;
    }

    private void freeNode(long node) {
        allocator.free(getSlot(node, 0), getSlotCount(node) * Long.BYTES);
    }

    private static boolean isNode(long word) {
        return word < 0;
    }

    private static int getDigitBits(long node) {
        return (int) (node >>> BlockAllocator.ADDRESS_BITS) & 0xFF;
    }

    private static int getSlotCount(long node) {
        return 1 << getDigitBits(node);
    }

    private static int getDigit(long node, long bits) {
        return (int) (bits >>> (Long.SIZE - getDigitBits(node)));
    }

    private static long getSlot(long node, int digit) {
        return (node & ((1L << BlockAllocator.ADDRESS_BITS) - 1)) + (long) digit * Long.BYTES;
    }

    /** Inverting the sign bit turns signed order into the order of the digits. */
    private static long getOrderedBits(long partitionHash) {
        return partitionHash ^ Long.MIN_VALUE;
    }
}
