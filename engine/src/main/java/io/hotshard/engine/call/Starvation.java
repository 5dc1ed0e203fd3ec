package io.hotshard.engine.call;

/** What a parked call keeps once the keys of its borrowed rows have changed between executions. */
public final class Starvation {
    /** When the call was last parked. */
    public long parkedNs;
    /** The time for which the call has requested its rows, or 0 if their keys do not depend on the time. */
    public long plannedTimeMs;
    /** How far plannedTimeMs was ahead. */
    public long leadMs;
    /** Whether the call has missed a row although it executed at its planned time. */
    public boolean dependsOnRows;
}
