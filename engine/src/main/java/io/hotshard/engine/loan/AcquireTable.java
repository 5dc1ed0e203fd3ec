package io.hotshard.engine.loan;

import io.hotshard.engine.link.ShardLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A borrower's groups that have pending or present rows. All owners share one table and one sequence of acquire numbers,
 * because hundreds of small tables would not stay in the processor's cache.
 */
final class AcquireTable {
    private static final int MIN_SLOT_COUNT = 64;
    private static final int MAX_IDLE_SLOT_COUNT = 4096;

    private final ShardLinks links;

    /** The groups that were added since the links' last flush. */
    private final List<RowGroup> newGroups = new ArrayList<>();

    /** By acquire number modulo the length. Numbers whose slot is in use are skipped, so no two groups collide. */
    private @Nullable RowGroup[] slots = new RowGroup[MIN_SLOT_COUNT];

    private int groupCount;
    private long lastAcquireNumber;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    AcquireTable(ShardLinks links) {
        this.links = links;
    }

    /** {@link #addGroup} must precede the next call. */
    long allocateAcquireNumber() {
        if (2 * groupCount >= slots.length) {
            RowGroup[] newSlots = new RowGroup[2 * slots.length];
            forEachGroup(group -> newSlots[(int) group.acquireNumber & (newSlots.length - 1)] = group);
            slots = newSlots;
        }
        do {
            lastAcquireNumber++;
        } while (slots[getSlot(lastAcquireNumber)] != null);
        return lastAcquireNumber;
    }

    /** The group can collect rows until the next flush, which sends its acquire. */
    void addGroup(RowGroup group) {
        if (newGroups.isEmpty()) {
            links.runBeforeFlush(this::sendNewGroups);
        }
        newGroups.add(group);
        slots[getSlot(group.acquireNumber)] = group;
        groupCount++;
    }

    /** Can be repeated. */
    void removeGroup(RowGroup group) {
        if (slots[getSlot(group.acquireNumber)] == group) {
            slots[getSlot(group.acquireNumber)] = null;
            if (--groupCount == 0 && slots.length > MAX_IDLE_SLOT_COUNT) {
                slots = new RowGroup[MIN_SLOT_COUNT];
            }
        }
    }

    @Nullable
    RowGroup findGroup(int ownerShardId, long acquireNumber) {
        RowGroup group = slots[getSlot(acquireNumber)];
        return group != null && group.acquireNumber == acquireNumber && group.owner.getShardId() == ownerShardId
                ? group
                : null;
    }

    void forEachGroup(Consumer<RowGroup> action) {
        for (RowGroup group : slots) {
            if (group != null) {
                action.accept(group);
            }
        }
    }

    private int getSlot(long acquireNumber) {
        return (int) acquireNumber & (slots.length - 1);
    }

    private void sendNewGroups() {
        long sum = 0;
        for (RowGroup group : newGroups) {
            sum += group.prefetchState() + group.owner.prefetchLink();
        }
        prefetchSink = sum;
        for (RowGroup group : newGroups) {
            group.owner.sendIfUnsent(group);
        }
        newGroups.clear();
    }
}
