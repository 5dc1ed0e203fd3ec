package io.hotshard.engine.heap;

import io.hotshard.engine.heap.HeapBudget.PoolUsage;
import io.hotshard.protocol.MemoryLease;

/**
 * The large units of work of one user, each of which can exceed a whole {@link HeapPool}. Unlike a {@link HeapAccount}, a lease
 * has no reservation, so all leases together exceed the pool's shared half by at most one unit. Nothing signals a release, so
 * a refused user tries again later. Thread-safe.
 */
public final class HeapLease implements MemoryLease, AutoCloseable {
    private final PoolUsage pool;

    // These are guarded by pool.
    private long heldBytes;
    private boolean closed;

    HeapLease(PoolUsage pool) {
        this.pool = pool;
    }

    /** Charges byteCount, of any size, unless this lease is closed or the pool's leases fill its shared half. */
    @Override
    public boolean tryAcquireBytes(long byteCount) {
        synchronized (pool) {
            if (closed || pool.leasedBytes > pool.limitBytes / 2) {
                return false;
            }
            addBytes(byteCount);
            return true;
        }
    }

    /** Has no effect on a closed lease. */
    @Override
    public void releaseBytes(long byteCount) {
        synchronized (pool) {
            if (!closed) {
                addBytes(-byteCount);
            }
        }
    }

    /** Releases all bytes. Can be repeated. */
    @Override
    public void close() {
        synchronized (pool) {
            releaseBytes(heldBytes);
            closed = true;
        }
    }

    private void addBytes(long deltaBytes) {
        heldBytes += deltaBytes;
        assert heldBytes >= 0 : "a lease has heldBytes=" + heldBytes;
        pool.leasedBytes += deltaBytes;
        pool.usedBytes.addAndGet(deltaBytes);
    }
}
