package io.hotshard.engine.call;

import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.ExportFrame;
import java.util.List;

/** A request for one page of a table, in the format of {@link ExportFrame}. */
public final class ExportPageCall extends ExecutorCall {

    public final Caller caller;
    public final RowKey startKey;
    public final long lastHash;
    /** Empty if all partitions are read. */
    public final long[] selectedHashes;

    public final long arrivalNs;

    public ExportPageCall(Caller caller, ExportFrame frame, long arrivalNs) {
        this.arrivalNs = arrivalNs;
        this.caller = caller;
        this.selectedHashes = frame.selectedHashes();
        this.lastHash = frame.lastHash();
        this.startKey = new RowKey(frame.partitionHash(), frame.tableId(), frame.firstKey(), frame.secondKey());
    }

    @Override
    public List<Caller> getCallers() {
        return List.of(caller);
    }

    @Override
    public int getChargedBytes() {
        return PARKED_OVERHEAD_BYTES + Long.BYTES * selectedHashes.length;
    }
}
