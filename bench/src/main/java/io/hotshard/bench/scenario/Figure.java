package io.hotshard.bench.scenario;

/** The figures of a run. Rates and latencies exclude a stall, the 10 s after a zone's fault and the 2 s after any other. */
public enum Figure {
    ERROR_COUNT,
    MIN_DECISIONS_PER_SECOND,
    MIN_STATE_CHANGES_PER_SECOND,
    /** The rate that 95% of the seconds reach. */
    P5_PAID_ORDERS_PER_SECOND,
    PAID_P50_MS,
    PAID_P99_MS,
    REJECTED_P99_MS,
    BACKGROUND_P50_MS,
    BACKGROUND_P99_MS,
    SEND_LAG_P99_MS,
    /** To the mean of the reference's p99 before and after the run. */
    PAID_P99_RATIO,
    /** To the reference's paid p99. */
    REJECTED_P99_RATIO,
    BACKGROUND_P99_RATIO,
    LEADER_FAULT_GAP_MS,
    QUEUED_REQUEST_COUNT,
    /** From the end of the gap. */
    QUEUE_ANSWERED_MS,
    /** The longest time between two paid orders of one client, after a KILL of another node than the hot leader. */
    KILL_CLIENT_GAP_MS,
    /** The same after the other actions, which close no connection. */
    PAUSE_CLIENT_GAP_MS,
    OVERLOAD_DECISIONS_PER_SECOND,
    /** To the best other phase. */
    OVERLOAD_GOODPUT_RATIO,
    OVERLOAD_MIN_GOODPUT_RATIO,
    OVERLOAD_HIGH_PRIORITY_P99_MS,
    OVERLOAD_RECOVERY_SECONDS,
    /** This and the next five need several hot events, and describe the worst one. */
    MAX_EVENT_PAID_P99_MS,
    /** Over the whole run, like the next three. */
    MAX_EVENT_REFUSED_FRACTION,
    /** The sum over all hot events. */
    FAILED_CHECKOUT_COUNT,
    MAX_EVENT_GAP_MS,
    MAX_WALLET_SHARD_GAP_MS,
    /** From a fault until 5 s in which each event has a paid p99 of at most 250 ms, under 0.1% refusals and no failed checkout. */
    EVENT_RECOVERY_SECONDS,
    FEED_LAG_P99_MS,
    /** The age of what a watcher last saw, over the whole run. */
    AVAILABILITY_AGE_P99_MS,
    SEAT_MAP_AGE_P99_MS,
    /** Of one sample in each second. */
    ARCHIVE_LAG_P99_MS
}
