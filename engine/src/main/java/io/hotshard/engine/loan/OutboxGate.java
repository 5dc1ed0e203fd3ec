package io.hotshard.engine.loan;

/**
 * The capacity that the {@link Outbox} lacks for one owner's rows. Calls claim it like a missing row, so while they wait,
 * they yield their other rows as usual. It becomes present once, when the owner has acknowledged enough returns.
 */
final class OutboxGate extends TrackedRow {
    /** No table has this ID, so the key matches no row. */
    private static final int NO_TABLE_ID = -1;

    private final int ownerShardId;

    OutboxGate(int ownerShardId) {
        this.ownerShardId = ownerShardId;
        this.tableId = NO_TABLE_ID;
    }

    @Override
    void releaseUnlessRetained() {}

    @Override
    int getAwaitedShardId() {
        return ownerShardId;
    }
}
