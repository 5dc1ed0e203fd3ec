package io.hotshard.engine.call;

import io.hotshard.engine.loan.RowKeys;

/** What a parked call keeps once the keys of its borrowed rows have changed between executions. */
public final class Starvation {
    /** When the call was last parked. */
    public long parkedNs;
    /** The time for which the call has requested its rows, or 0 if their keys do not depend on the time. */
    public long plannedTimeMs;
    /** The rows that it has requested for that time. */
    public RowKeys plannedKeys = new RowKeys(0);
    /** How far plannedTimeMs was ahead. */
    public long leadMs;
    /** The least leadMs while the call holds the partition lock, from its last loan that was late for such a lead. */
    public long minHolderLeadMs;
    /** Whether the call has needed a row beyond plannedKeys at its planned time. */
    public boolean dependsOnRows;
    /** Whether a partition lock has delayed the call since it began to starve. */
    public boolean wasDelayedByLock;
    /** The call's count of key changes when it was last parked. */
    public int keyChangeCount;
    /** The IDs of the calls that it schedules, from which it can compute a key. */
    public final RetainedIds scheduledCallIds = new RetainedIds();
}
