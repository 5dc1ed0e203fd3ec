package io.hotshard.engine.execution;

import io.hotshard.engine.call.Starvation;
import io.hotshard.engine.loan.CallGate;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The future times for which calls have requested their rows, and how far ahead a call plans such a time. */
final class PlannedTimes {
    /** Planned times are multiples of this, so that few slices have one. It is also the least lead. */
    private static final long TIME_STEP_MS = 8;

    private static final long MAX_LEAD_MS = 2_048;

    /** The wait for a time with this lead is short enough for a holder of the {@link PartitionLock}. */
    private static final long MAX_LOCKING_LEAD_MS = 64;

    private final NavigableMap<Long, CallGate> gatesByTimeMs = new TreeMap<>();

    /** The lead of the lock's holders, during which other calls wait. It falls until a loan takes longer. */
    private long holderLeadMs = MAX_LOCKING_LEAD_MS;

    /** The last time that a call with a reserved ID has planned. */
    private long lastReservedTimeMs;

    /** Returns the least planned time, or Long.MAX_VALUE. */
    long getFirstTimeMs() {
        return gatesByTimeMs.isEmpty() ? Long.MAX_VALUE : gatesByTimeMs.firstKey();
    }

    /** Returns timeMs or a later time, since calls with reserved IDs must execute in the order of those. */
    long orderReservedTimeMs(long timeMs) {
        return gatesByTimeMs.containsKey(lastReservedTimeMs) ? Math.max(timeMs, lastReservedTimeMs) : timeMs;
    }

    CallGate obtainGate(long timeMs, boolean hasReservedId) {
        if (hasReservedId) {
            lastReservedTimeMs = timeMs;
        }
        return gatesByTimeMs.computeIfAbsent(timeMs, _ -> new CallGate());
    }

    void openDueGates(long shardTimeMs) {
        // The time can also go back, after all clocks were wrong.
        while (!gatesByTimeMs.isEmpty()
                && (gatesByTimeMs.firstKey() <= shardTimeMs
                        || gatesByTimeMs.firstKey() > shardTimeMs + 2 * MAX_LEAD_MS)) {
            gatesByTimeMs.pollFirstEntry().getValue().openGate();
        }
    }

    static long computeTimeMs(long shardTimeMs, long leadMs) {
        return Math.ceilDiv(shardTimeMs + leadMs, TIME_STEP_MS) * TIME_STEP_MS;
    }

    /** Sets the lead of the lock's holder, whose last wait took waitMs. */
    void adjustHolderLead(Starvation starvation, boolean wasLate, long waitMs) {
        holderLeadMs = Math.clamp(wasLate ? waitMs * 3 / 2 : holderLeadMs * 7 / 8, TIME_STEP_MS, MAX_LOCKING_LEAD_MS);
        if (wasLate) {
            starvation.minHolderLeadMs = holderLeadMs;
        }
        starvation.leadMs = Math.max(holderLeadMs, starvation.minHolderLeadMs);
    }

    /** Sets the lead of a call for which no other call waits. */
    static void adjustLead(Starvation starvation, boolean wasOnTime, boolean hasWaitedForLock) {
        if (wasOnTime) {
            starvation.leadMs = Math.min(starvation.leadMs, MAX_LOCKING_LEAD_MS);
        } else if (!hasWaitedForLock || starvation.leadMs == 0) {
            starvation.leadMs =
                    starvation.leadMs == MAX_LEAD_MS ? TIME_STEP_MS : Math.max(2 * starvation.leadMs, TIME_STEP_MS);
        }
    }
}
