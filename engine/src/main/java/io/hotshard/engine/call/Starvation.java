package io.hotshard.engine.call;

/** What a parked call keeps once the keys of its borrowed rows have changed between executions. */
public final class Starvation {
    /** When the call was last parked. */
    public long parkedNs;

    /** The call's count of key changes when it was last parked. */
    public int keyChangeCount;
    /** How many of them occurred although the call held the partition lock. */
    public int holderKeyChangeCount;
    /** The call does not request the partition lock before this time. */
    public long lockBackoffEndNs = Long.MIN_VALUE;
    /** The IDs of the calls that it schedules, from which it can compute a key. */
    public final RetainedIds scheduledCallIds = new RetainedIds();
}
