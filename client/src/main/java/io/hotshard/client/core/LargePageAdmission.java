package io.hotshard.client.core;

import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MemoryLease;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Charges the large pages of a consumer that shares a node's heap, from their request until its reader has processed them. The
 * consumer has one such page at a time. Its other requests make the replicas refuse large pages.
 */
final class LargePageAdmission {
    static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    static final int TIMEOUT_SECONDS = 60;

    /** A longer time without an attempt, as while the consumer's own reader is blocked, restarts the timeout. */
    private static final long MAX_ATTEMPT_GAP_NS = TimeUnit.SECONDS.toNanos(5);

    /** Charged while the size is unknown. It is about that of the largest log entry. */
    private static final long REQUEST_BYTES = 72L * 1024 * 1024;

    private final Set<Integer> refusedShardIds = new HashSet<>();
    private @Nullable MemoryLease lease;
    private int admittedShardId = Frames.NO_SHARD;
    private long pageBytes;
    private boolean isPageTaken;
    private long nextAttemptNs = Long.MIN_VALUE;
    private long waitStartNs = Long.MAX_VALUE;
    /** Of the current wait. */
    private long lastAttemptNs = Long.MIN_VALUE;

    /** Without a lease, all pages are accepted. */
    void setLease(@Nullable MemoryLease newLease) {
        lease = newLease;
    }

    boolean acceptsLargePage(int shardId) {
        return lease == null || shardId == admittedShardId;
    }

    /** Reports that the next page of shardId is large. */
    void recordRefusal(int shardId) {
        refusedShardIds.add(shardId);
    }

    /** Returns whether the next request of shardId may be sent. {@link #endRequest} must then follow. */
    boolean tryStartRequest(int shardId, long nowNs) {
        if (lease == null || !refusedShardIds.contains(shardId)) {
            return true;
        }
        if (admittedShardId != Frames.NO_SHARD || pageBytes > 0 || nowNs < nextAttemptNs) {
            return false;
        }
        boolean isAdmitted = lease.tryAcquireBytes(REQUEST_BYTES);
        admittedShardId = isAdmitted ? shardId : Frames.NO_SHARD;
        if (isAdmitted || lastAttemptNs < nowNs - MAX_ATTEMPT_GAP_NS) {
            waitStartNs = isAdmitted ? Long.MAX_VALUE : nowNs;
        }
        lastAttemptNs = isAdmitted ? Long.MIN_VALUE : nowNs;
        return isAdmitted;
    }

    /** Returns whether other consumers have held the memory for TIMEOUT_SECONDS. */
    boolean hasTimedOut(long nowNs) {
        return waitStartNs <= nowNs - TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    }

    /** Reports that a page of shardId has added chunkBytes to the buffer. */
    void recordPage(int shardId, int chunkBytes) {
        if (lease != null && shardId == admittedShardId) {
            refusedShardIds.remove(shardId);
            admittedShardId = Frames.NO_SHARD;
            pageBytes = chunkBytes;
            isPageTaken = false;
            lease.releaseBytes(REQUEST_BYTES - chunkBytes);
        }
    }

    /** Reports that shardId has no request in flight. */
    void endRequest(int shardId, long nowNs) {
        if (shardId == admittedShardId) {
            admittedShardId = Frames.NO_SHARD;
            releaseBytes(REQUEST_BYTES, nowNs);
        }
    }

    void markPageTaken() {
        isPageTaken = true;
    }

    void releaseTakenPage(long nowNs) {
        if (isPageTaken && pageBytes > 0) {
            releaseBytes(pageBytes, nowNs);
            pageBytes = 0;
        }
    }

    /** The delay lets the waiting consumers go first. */
    private void releaseBytes(long byteCount, long nowNs) {
        if (lease != null) {
            lease.releaseBytes(byteCount);
            nextAttemptNs = nowNs + 2 * RETRY_INTERVAL_NS;
        }
    }
}
