package io.hotshard.engine.heap;

import io.hotshard.engine.heap.HeapBudget.PoolUsage;

/**
 * The bytes that one user holds in one {@link HeapPool}. The user tests {@link #hasCapacity} before each unit of work, and
 * then charges what that unit really holds. Nothing signals that another account has released bytes, so a user that
 * waits tests again at its next poll. Not thread-safe.
 */
public final class HeapAccount implements AutoCloseable {
    /** Smaller changes are not reported to the pool, whose counter all threads share. */
    private static final int MAX_REPORT_STEP_BYTES = 32 * 1024;

    private final PoolUsage pool;
    private final long reportStepBytes;
    private long usedBytes;
    private long reportedBytes;
    private boolean closed;

    HeapAccount(PoolUsage pool) {
        this.pool = pool;
        this.reportStepBytes = Math.min(MAX_REPORT_STEP_BYTES, pool.limitBytes / 1024);
        pool.accountCount.incrementAndGet();
    }

    /** Returns whether the user may start another unit of work, as it always may while it holds no bytes. */
    public boolean hasCapacity() {
        return usedBytes <= reportStepBytes
                || pool.usedBytes.get() < pool.limitBytes / 2
                || usedBytes < getReservedBytes();
    }

    /** Returns the bytes below which this account has capacity whatever the others hold. It falls as accounts open. */
    public long getReservedBytes() {
        return getShareBytes() / 2;
    }

    /** Returns an equal part of the pool, for a user that limits itself and charges nothing. It falls as accounts open. */
    public long getShareBytes() {
        return pool.limitBytes / Math.max(1, pool.accountCount.get());
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Charges deltaBytes, also without capacity, or releases them if negative. */
    public void addBytes(long deltaBytes) {
        setBytes(usedBytes + deltaBytes);
    }

    /** Has no effect on a closed account. */
    public void setBytes(long byteCount) {
        if (closed) {
            return;
        }
        usedBytes = byteCount;
        if (Math.abs(byteCount - reportedBytes) > reportStepBytes) {
            reportBytes();
        }
    }

    /** Releases all bytes, and the account's reservation. Can be repeated. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            usedBytes = 0;
            reportBytes();
            pool.accountCount.decrementAndGet();
        }
    }

    boolean isClosed() {
        return closed;
    }

    /** Asserts that the account has the bytes which its user holds. */
    public void checkBalance(long heldBytes) {
        assert closed || usedBytes == heldBytes
                : "an account has usedBytes=" + usedBytes + " for heldBytes=" + heldBytes;
    }

    private void reportBytes() {
        assert usedBytes >= 0 : "an account has usedBytes=" + usedBytes;
        pool.usedBytes.addAndGet(usedBytes - reportedBytes);
        reportedBytes = usedBytes;
    }
}
