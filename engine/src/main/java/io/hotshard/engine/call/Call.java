package io.hotshard.engine.call;

import io.hotshard.engine.loan.Reservation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A unit of work for the executor. It runs to its end, or is parked and runs again from its start. */
public abstract sealed class Call permits FunctionCall, ExportCall {
    static final int PARKED_OVERHEAD_BYTES = 512;

    /** Set from the first time that the call waits for a row. */
    @Nullable
    public Reservation reservation;

    /** The ownership epoch in which the call started. */
    public int ownershipEpoch;

    /** Returns everyone who waits for the reply. */
    public abstract List<Caller> getCallers();

    /** Returns roughly how much heap the call holds while it is parked. */
    public abstract int getParkedBytes();
}
