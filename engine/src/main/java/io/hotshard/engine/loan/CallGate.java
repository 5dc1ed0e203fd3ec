package io.hotshard.engine.loan;

import io.hotshard.protocol.Frames;

/** An event that calls claim like a missing row, so while they wait, they yield their rows as usual. It opens once. */
public sealed class CallGate extends TrackedRow permits OutboxGate {
    /** No table has this ID, so the key matches no row. */
    private static final int NO_TABLE_ID = -1;

    public CallGate() {
        this.tableId = NO_TABLE_ID;
    }

    public final void openGate() {
        setPresent(true);
    }

    public final boolean isOpen() {
        return isPresent();
    }

    @Override
    final void releaseUnlessRetained() {}

    @Override
    int getAwaitedShardId() {
        return Frames.NO_SHARD;
    }
}
