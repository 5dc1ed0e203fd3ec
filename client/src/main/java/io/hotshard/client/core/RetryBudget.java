package io.hotshard.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Limits the retries that add load to one shard: a burst, and then one retry per five new calls plus 100 a second.
 * Under sustained overload a client therefore sends about 1.2 attempts per call. A failover does not use the budget.
 */
final class RetryBudget {
    static final int BURST_RETRIES = 2_000;
    static final int CALLS_PER_RETRY = 5;
    /** The balance is kept in nanoseconds of refill time. */
    private static final long RETRY_COST_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_BALANCE_NS = BURST_RETRIES * RETRY_COST_NS;

    private long balanceNs = MAX_BALANCE_NS;
    private long lastRefillTimeNs;

    void recordNewCall() {
        balanceNs = Math.min(MAX_BALANCE_NS, balanceNs + RETRY_COST_NS / CALLS_PER_RETRY);
    }

    boolean tryAcquireRetry(long nowNs) {
        balanceNs = Math.min(MAX_BALANCE_NS, balanceNs + (nowNs - lastRefillTimeNs));
        lastRefillTimeNs = nowNs;
        if (balanceNs < RETRY_COST_NS) {
            return false;
        }
        balanceNs -= RETRY_COST_NS;
        return true;
    }
}
