package io.hotshard.engine.call;

import java.util.function.LongSupplier;

/** Gives each execution of one call the same sequence of IDs. It keeps only a consecutive range, so its size is constant. */
public final class RetainedIds {
    private long firstId;
    private int idCount;

    /** Returns the ID at index, which must count up from 0 in each execution. */
    public long getId(int index, LongSupplier allocator) {
        if (index < idCount) {
            return firstId + index;
        }
        long id = allocator.getAsLong();
        if (index == 0) {
            firstId = id;
        }
        // After a gap, the next execution allocates a whole new range.
        idCount = index == idCount && id == firstId + index ? index + 1 : 0;
        return id;
    }
}
