package io.hotshard.testkit.history;

import java.util.List;
import java.util.Optional;

/**
 * The arguments of a list-append request.
 *
 * @param guard decides, after all operations have run, whether they take effect
 * @param guardLength what the guard compares the initial length of the first operation's list with
 * @param scheduledOperations run as a transaction of their own, scheduleDelayMs after this one takes effect
 */
public record Transaction(
        long homePartitionId,
        List<Operation> operations,
        Guard guard,
        int guardLength,
        List<Operation> scheduledOperations,
        int scheduleDelayMs) {
    public enum Guard {
        NONE,
        /** Rejects with TOO_SHORT if the list has fewer than guardLength elements. */
        REQUIRE_AT_LEAST,
        /** Rejects with TOO_LONG unless the list has fewer than guardLength elements. */
        REQUIRE_FEWER,
        /** Makes the function throw. */
        THROW
    }

    public Transaction(long homePartitionId, List<Operation> operations) {
        this(homePartitionId, operations, Guard.NONE, 0, List.of(), 0);
    }

    /** Returns a read of the first list to which this appends. All transactions give the same one for a list. */
    public Optional<Transaction> findAppendedListRead() {
        return operations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.APPEND)
                .findFirst()
                .map(append -> new Transaction(
                        append.list().partitionId(), List.of(new Operation(Operation.Kind.READ, append.list(), 0))));
    }

    public boolean needsRequestId() {
        return !scheduledOperations.isEmpty()
                || operations.stream().anyMatch(operation -> operation.kind() == Operation.Kind.APPEND);
    }
}
