package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.FREE_RUN_NODES;

import io.hotshard.api.TransactionContext;

/**
 * A tree over an event's seat blocks that finds the first block with a free run of a given length in logarithmic time.
 * Its height follows from the seat count, and an absent node is all zeros.
 */
final class FreeRunTree {
    static final int NO_BLOCK = Integer.MAX_VALUE;

    private static final int FANOUT = FreeRunNode.CHILD_COUNT;
    private static final int FANOUT_BITS = Integer.numberOfTrailingZeros(FANOUT);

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
            int maxRun = readNode(rootLevel, 0).findMaxRun();
            rootLevel++;
            updateNodes(rootLevel, 0, maxRun);
        }
    }

    private int searchNode(int level, int nodeIndex, int fromBlockIndex, int runLength) {
        FreeRunNode node = readNode(level, nodeIndex);
        int firstChildIndex = nodeIndex * FANOUT;
        int fromChildIndex = fromBlockIndex >> (level * FANOUT_BITS);
        int firstSlot = Math.min(Math.max(0, fromChildIndex - firstChildIndex), FANOUT);
        for (int slots = node.matchSlots(runLength) & (-1 << firstSlot); slots != 0; slots &= slots - 1) {
            // The descent fails only in the child that contains fromBlockIndex, so at most once per level.
            int childIndex = firstChildIndex + Integer.numberOfTrailingZeros(slots);
            int blockIndex = level == 0 ? childIndex : searchNode(level - 1, childIndex, fromBlockIndex, runLength);
            if (blockIndex != NO_BLOCK) {
                return blockIndex;
            }
        }
        return NO_BLOCK;
    }

    private void updateNodes(int level, int childIndex, int maxRun) {
        int nodeIndex = childIndex / FANOUT;
        FreeRunNode oldNode = readNode(level, nodeIndex);
        if (oldNode.getMaxRun(childIndex % FANOUT) == maxRun) {
            return;
        }
        FreeRunNode newNode = oldNode.withMaxRun(childIndex % FANOUT, maxRun);
        context.put(FREE_RUN_NODES, newNode);
        if (level < rootLevel) {
            int nodeMaxRun = newNode.findMaxRun();
            if (nodeMaxRun != oldNode.findMaxRun()) {
                updateNodes(level + 1, nodeIndex, nodeMaxRun);
            }
        }
    }

    private FreeRunNode readNode(int level, int nodeIndex) {
        FreeRunNode node = context.get(FREE_RUN_NODES, eventId, level, nodeIndex);
        return node == null ? new FreeRunNode(eventId, level, nodeIndex, Bits256.ZERO) : node;
    }

    private static int computeRootLevel(int seatCount) {
        int level = 0;
        for (int nodeIndex = SeatBlock.getBlockIndex(seatCount - 1) / FANOUT; nodeIndex > 0; nodeIndex /= FANOUT) {
            level++;
        }
        return level;
    }
}
