package io.hotshard.engine.heap;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that all the replicas of one node use, however many they are. Thread-safe.
 *
 * <p>Half of each {@link HeapPool} is reserved in equal parts for its open accounts, and any account can use the other
 * half. So an account whose work is stalled never stops another, and a pool holds at most its limit plus one unit of work
 * for each account. Units that are too large for that take a {@link HeapLease}.
 */
public final class HeapBudget {
    /** About the budget of a server's default heap, for tests and simulations, which must not depend on their own JVM. */
    public static final long DEFAULT_BYTES = 690L << 20;

    static final class PoolUsage {
        final long limitBytes;
        final AtomicLong usedBytes = new AtomicLong();
        final AtomicInteger accountCount = new AtomicInteger();

        /** The part of usedBytes that leases hold. Guarded by this object. */
        long leasedBytes;

        PoolUsage(long limitBytes) {
            this.limitBytes = limitBytes;
        }
    }

    private final Map<HeapPool, PoolUsage> usageByPool = new EnumMap<>(HeapPool.class);

    /** Divides budgetBytes among the pools. */
    public HeapBudget(long budgetBytes) {
        for (HeapPool pool : HeapPool.values()) {
            usageByPool.put(pool, new PoolUsage(pool.computeLimitBytes(budgetBytes)));
        }
    }

    /** The caller must close the account. A replica uses {@link HeapAccounts}, which does that. */
    public HeapAccount openAccount(HeapPool pool) {
        return new HeapAccount(getUsage(pool));
    }

    /** The caller must close the lease. */
    public HeapLease openLease(HeapPool pool) {
        return new HeapLease(getUsage(pool));
    }

    public long getLimitBytes(HeapPool pool) {
        return getUsage(pool).limitBytes;
    }

    /** Returns the sum of the pool's accounts, each of which reports its bytes in steps. */
    public long getUsedBytes(HeapPool pool) {
        return getUsage(pool).usedBytes.get();
    }

    private PoolUsage getUsage(HeapPool pool) {
        return Objects.requireNonNull(usageByPool.get(pool));
    }
}
