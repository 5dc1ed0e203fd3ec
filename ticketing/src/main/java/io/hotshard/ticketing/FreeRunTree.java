package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.FREE_RUN_NODES;

import io.hotshard.api.TransactionContext;

/**
 * A tree over an event's seat blocks that finds the first block with a free run of a given length in logarithmic time.
 * Its height follows from the seat count, and an absent node is all zeros.
 */
final class FreeRunTree {
    static final int NO_BLOCK = Integer.MAX_VALUE;

    private static final int FANOUT_BITS = 4;
    private static final int FANOUT = 1 << FANOUT_BITS;

    private final TransactionContext context;
    private final long eventId;
    private int rootLevel;

    FreeRunTree(TransactionContext context, Event event) {
        this.context = context;
        this.eventId = event.eventId();
        this.rootLevel = computeRootLevel(event.seatCount());
    }

    /** Returns the first block from fromBlockIndex on with a free run of at least runLength, or NO_BLOCK. */
    int findBlock(int fromBlockIndex, int runLength) {
        return searchNode(rootLevel, 0, fromBlockIndex, runLength);
    }

    /** Records a block's longest free run, and rewrites only the nodes that this changes. */
    void setMaxRun(int blockIndex, int runLength) {
        updateNodes(0, blockIndex, runLength);
    }

    /** Adds the levels that seatCount seats need. */
    void growTo(int seatCount) {
        while (rootLevel < computeRootLevel(seatCount)) {
            int maxRun = findMaximum(readNode(rootLevel, 0));
            rootLevel++;
            updateNodes(rootLevel, 0, maxRun);
        }
    }

    private int searchNode(int level, int nodeIndex, int fromBlockIndex, int runLength) {
        int[] maxRuns = readNode(level, nodeIndex);
        int firstChildIndex = nodeIndex * FANOUT;
        int fromChildIndex = fromBlockIndex >> (level * FANOUT_BITS);
        for (int slot = Math.max(0, fromChildIndex - firstChildIndex); slot < FANOUT; slot++) {
            if (maxRuns[slot] >= runLength) {
                // The descent fails only in the child that contains fromBlockIndex, so at most once per level.
                int childIndex = firstChildIndex + slot;
                int blockIndex = level == 0 ? childIndex : searchNode(level - 1, childIndex, fromBlockIndex, runLength);
                if (blockIndex != NO_BLOCK) {
                    return blockIndex;
                }
            }
        }
        return NO_BLOCK;
    }

    private void updateNodes(int level, int childIndex, int maxRun) {
        int nodeIndex = childIndex / FANOUT;
        int[] oldMaxRuns = readNode(level, nodeIndex);
        if (oldMaxRuns[childIndex % FANOUT] == maxRun) {
            return;
        }
        int[] newMaxRuns = oldMaxRuns.clone();
        newMaxRuns[childIndex % FANOUT] = maxRun;
        context.put(FREE_RUN_NODES, new FreeRunNode(eventId, level, nodeIndex, newMaxRuns));
        int newMaximum = findMaximum(newMaxRuns);
        if (level < rootLevel && newMaximum != findMaximum(oldMaxRuns)) {
            updateNodes(level + 1, nodeIndex, newMaximum);
        }
    }

    private int[] readNode(int level, int nodeIndex) {
        FreeRunNode node = context.get(FREE_RUN_NODES, eventId, level, nodeIndex);
        return node == null ? new int[FANOUT] : node.maxRuns();
    }

    private static int findMaximum(int[] values) {
        int maximum = 0;
        for (int value : values) {
            maximum = Math.max(maximum, value);
        }
        return maximum;
    }

    private static int computeRootLevel(int seatCount) {
        int level = 0;
        for (int nodeIndex = SeatBlock.getBlockIndex(seatCount - 1) / FANOUT; nodeIndex > 0; nodeIndex /= FANOUT) {
            level++;
        }
        return level;
    }
}
