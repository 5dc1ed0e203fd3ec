package io.hotshard.engine.loan;

/** The capacity that the {@link Outbox} lacks for one owner's rows. It opens when the owner has acknowledged enough returns. */
final class OutboxGate extends CallGate {
    private final int ownerShardId;

    OutboxGate(int ownerShardId) {
        this.ownerShardId = ownerShardId;
    }

    @Override
    int getAwaitedShardId() {
        return ownerShardId;
    }
}
