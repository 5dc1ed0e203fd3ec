package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.FunctionCall;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.LendableAccesses;
import io.hotshard.engine.transaction.Transaction;
import java.util.function.Predicate;

/**
 * Runs a call so that transaction IDs increase in commit order. Later calls can have committed while it waited for rows,
 * so it gets a new ID, unless those rows depend on the one that it has. See journal/bugs/clocks-and-ids/transaction-ids-decrease.md.
 */
final class IdOrderingRunner<C extends FunctionCall> {
    private final FunctionRunner runner;
    private final Transaction transaction;
    private final Predicate<C> argumentDecoder;

    /** argumentDecoder replaces the arguments that an execution may have changed, and returns false if it cannot. */
    IdOrderingRunner(FunctionRunner runner, Transaction transaction, Predicate<C> argumentDecoder) {
        this.runner = runner;
        this.transaction = transaction;
        this.argumentDecoder = argumentDecoder;
    }

    /** See {@link FunctionRunner#runFunction}. */
    Status runFunction(C call, ByteWriter output) {
        long earlierId = call.transactionId;
        int replyOffset = output.getLength();
        Status status = runner.runFunction(call, transaction, output);
        LendableAccesses accesses = transaction.getLendableAccesses();
        if (earlierId == 0
                || status != Status.OK
                || accesses.hasMissingRows()
                || accesses.hasBorrowedKeyWith(earlierId)) {
            return status;
        }
        status = repeatExecution(call, 0, output, replyOffset);
        // Rows are missing now only if their keys are computed from the ID.
        return accesses.hasMissingRows() ? repeatExecution(call, earlierId, output, replyOffset) : status;
    }

    private Status repeatExecution(C call, long transactionId, ByteWriter output, int replyOffset) {
        call.transactionId = transactionId;
        output.truncate(replyOffset);
        return argumentDecoder.test(call) ? runner.runFunction(call, transaction, output) : Status.INTERRUPTED;
    }
}
