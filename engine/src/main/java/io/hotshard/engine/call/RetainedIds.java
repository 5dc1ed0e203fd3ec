package io.hotshard.engine.call;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Gives each execution of one call the same sequence of IDs. It stores ranges, since an execution's new IDs are consecutive. */
public final class RetainedIds {
    private final TreeMap<Integer, Long> firstIdsByIndex = new TreeMap<>();
    private long lastId;
    private int idCount;

    /** Returns the ID at index, which must count up from 0 in each execution. */
    public long getId(int index, LongSupplier allocator) {
        if (index < idCount) {
            Map.Entry<Integer, Long> range = Objects.requireNonNull(firstIdsByIndex.floorEntry(index));
            return range.getValue() + (index - range.getKey());
        }
        long id = allocator.getAsLong();
        if (idCount == 0 || id != lastId + 1) {
            firstIdsByIndex.put(idCount, id);
        }
        lastId = id;
        idCount++;
        return id;
    }
}
