package io.hotshard.cluster;

import java.util.concurrent.atomic.AtomicLong;

/** The row memory of all the replicas that one node hosts, however many they are. Thread-safe. */
public final class RowMemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public RowMemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void addUsedBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    boolean isExceeded() {
        return usedBytes.get() > limitBytes;
    }
}
