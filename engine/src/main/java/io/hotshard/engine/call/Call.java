package io.hotshard.engine.call;

import io.hotshard.engine.loan.RowWaiter;
import java.util.List;

/** A unit of work for the executor. It runs to its end, or is parked and runs again from its start. */
public abstract sealed class Call extends RowWaiter permits FunctionCall, ExportCall {
    static final int PARKED_OVERHEAD_BYTES = 512;

    /** The ownership epoch in which the call started. */
    public int ownershipEpoch;

    /** What the call has charged to the heap budget while it is parked. */
    public int parkedHeapBytes;

    /** Returns everyone who waits for the reply. */
    public abstract List<Caller> getCallers();
}
