package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.protocol.Clock;
import java.util.BitSet;
import java.util.function.Predicate;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that a call computes from its transaction ID. Each execution takes a new ID, so that IDs follow the commit
 * order. For a key that is linear in the ID, the call therefore borrows an interval with the keys of the next IDs. If the ID
 * selects a borrowed row in any other way, no interval need have the next row. The call then keeps its ID, and uses it
 * whenever an execution with a new one has missed a row.
 */
final class IdDependentKeys {
    /** An interval has the keys of at least 2^20 IDs, which a hot shard allocates in several seconds. */
    private static final int ID_COUNT_BITS = 20;

    private static final int DIRECT_SPAN = KeySpans.computeSpan(1, ID_COUNT_BITS);

    /** A large prime, so that a hash or a remainder rarely changes by a multiple of it. */
    private static final long PROBE_ID_OFFSET = 1_048_583;

    /** The keys of the next IDs can all have rows, or lie beyond more rows than an owner scans. */
    private static final int MAX_EXCLUDED_KEY_COUNT = 8;

    /** A random key passes one confirmation with a probability of at most 1/4, and all with at most 2^-40. */
    private static final int MIN_CONFIRMATION_COUNT = 20;

    /** A slow function continues its confirmations after the next loan, since they could outlast the election timeout. */
    private static final long MAX_CONFIRMATION_NS = 5_000_000;

    private final Clock clock;
    private final ShardMetadata metadata;
    private final FunctionRunner runner;
    private final Transaction transaction;
    private final LoanManager loans;

    // A function's calls need no probe if no earlier probe has found a key that is computed from the ID.
    private final IntHashSet probedFunctionIds = new IntHashSet();
    private final IntHashSet computingFunctionIds = new IntHashSet();

    IdDependentKeys(
            Clock clock, ShardMetadata metadata, FunctionRunner runner, Transaction transaction, LoanManager loans) {
        this.clock = clock;
        this.metadata = metadata;
        this.runner = runner;
        this.transaction = transaction;
        this.loans = loans;
    }

    static int getDirectSpans(boolean isFirstKeyId, boolean isSecondKeyId) {
        return KeySpans.packSpans(isFirstKeyId ? DIRECT_SPAN : 0, isSecondKeyId ? DIRECT_SPAN : 0);
    }

    /** Like {@link FunctionRunner#runFunction}, with a new ID if that misses no row. See {@link #selectKeys} for argumentDecoder. */
    <C extends TransactionCall> Status runFunction(C call, Predicate<C> argumentDecoder, ByteWriter output) {
        return call.keepsTransactionId
                ? runWithNewOrKeptId(call, argumentDecoder, output)
                : runner.runFunction(call, transaction, output);
    }

    private <C extends TransactionCall> Status runWithNewOrKeptId(
            C call, Predicate<C> argumentDecoder, ByteWriter output) {
        long keptId = call.transactionId;
        int replyOffset = output.getLength();
        call.transactionId = 0;
        Status status = runner.runFunction(call, transaction, output);
        if (!transaction.getLendableAccesses().hasMissingRows()) {
            return status;
        }
        call.arguments = null;
        if (!argumentDecoder.test(call)) {
            return status;
        }
        if (call.transactionId != 0) {
            metadata.releaseId(call.transactionId);
        }
        call.transactionId = keptId;
        output.truncate(replyOffset);
        return runner.runFunction(call, transaction, output);
    }

    /**
     * Returns the keys of call's last execution with their spans. They are valid until the transaction's next use.
     *
     * @param argumentDecoder replaces the arguments that an execution may have changed, and returns false if it cannot
     */
    <C extends TransactionCall> RowKeys selectKeys(C call, Predicate<C> argumentDecoder) {
        RowKeys keys = transaction.getLendableAccesses().getKeys();
        if (call.transactionId == 0) {
            return keys;
        }
        int functionId = call.function.getId();
        RowKeys probedKeys = null;
        if (probedFunctionIds.add(functionId)
                || computingFunctionIds.contains(functionId)
                || call.getKeyChangeCount() > 0) {
            keys = keys.copyKeys();
            probedKeys = probeKeys(call, argumentDecoder, PROBE_ID_OFFSET);
        }
        boolean hasInterval = false;
        for (int index = 0; index < keys.getKeyCount(); index++) {
            int directSpans = getDirectSpans(
                    keys.getFirstKey(index) == call.transactionId, keys.getSecondKey(index) == call.transactionId);
            int spans = probedKeys != null && keys.hasSameTableAt(index, probedKeys)
                    ? computeSpans(keys, probedKeys, index)
                    : directSpans;
            if (spans != KeySpans.NONE && !loans.isOwned(keys.getPartitionHash(index))) {
                keys.setSpans(index, spans);
                hasInterval = true;
                if (spans != directSpans) {
                    computingFunctionIds.add(functionId);
                }
            }
        }
        if (hasInterval && call.getExcludedKeyCount() >= MAX_EXCLUDED_KEY_COUNT) {
            call.keepsTransactionId = true;
            removeSpans(keys);
        } else if (!call.keepsTransactionId
                && probedKeys != null
                && hasNonlinearKey(call, argumentDecoder, keys, probedKeys)) {
            computingFunctionIds.add(functionId);
            call.keepsTransactionId = true;
        }
        return keys;
    }

    private void removeSpans(RowKeys keys) {
        for (int index = 0; index < keys.getKeyCount(); index++) {
            if (!loans.isOwned(keys.getPartitionHash(index))) {
                keys.setSpans(index, KeySpans.NONE);
            }
        }
    }

    private static int computeSpans(RowKeys keys, RowKeys probedKeys, int index) {
        return KeySpans.packSpans(
                computeSpan(probedKeys.getFirstKey(index) - keys.getFirstKey(index)),
                computeSpan(probedKeys.getSecondKey(index) - keys.getSecondKey(index)));
    }

    private static int computeSpan(long keyOffset) {
        return isLinear(keyOffset) ? KeySpans.computeSpan(keyOffset / PROBE_ID_OFFSET, ID_COUNT_BITS) : 0;
    }

    private static boolean isLinear(long keyOffset) {
        return keyOffset % PROBE_ID_OFFSET == 0;
    }

    /**
     * A key that also differs between executions with one ID has another cause, such as a new scheduled call or a random
     * value. A confirmation repeats the executions with both IDs, and finds the same two keys again.
     */
    private <C extends TransactionCall> boolean hasNonlinearKey(
            C call, Predicate<C> argumentDecoder, RowKeys keys, RowKeys probedKeys) {
        BitSet indexes = new BitSet();
        for (int index = 0; index < keys.getKeyCount(); index++) {
            indexes.set(index, !isLinearOrOwned(keys, probedKeys, index));
        }
        if (indexes.isEmpty() || !retainRepeatedKeys(call, argumentDecoder, 0, keys, indexes)) {
            return false;
        }
        long deadlineNs = clock.getMonotonicNs() + MAX_CONFIRMATION_NS;
        while (retainRepeatedKeys(call, argumentDecoder, PROBE_ID_OFFSET, probedKeys, indexes)) {
            if (++call.idConfirmationCount >= MIN_CONFIRMATION_COUNT) {
                call.idConfirmationCount = 0;
                return true;
            }
            if (clock.getMonotonicNs() >= deadlineNs || !retainRepeatedKeys(call, argumentDecoder, 0, keys, indexes)) {
                break;
            }
        }
        return false;
    }

    /** Executes call again, and clears the indexes whose keys differ from expectedKeys. Returns whether any remains. */
    private <C extends TransactionCall> boolean retainRepeatedKeys(
            C call, Predicate<C> argumentDecoder, long idOffset, RowKeys expectedKeys, BitSet indexes) {
        RowKeys keys = probeKeys(call, argumentDecoder, idOffset);
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            indexes.set(index, keys != null && isRepeatedAt(index, expectedKeys, keys));
        }
        if (indexes.isEmpty()) {
            call.idConfirmationCount = 0;
        }
        return !indexes.isEmpty();
    }

    /** The ID can also decide whether a row is accessed at all. */
    private static boolean isRepeatedAt(int index, RowKeys expectedKeys, RowKeys keys) {
        return index < expectedKeys.getKeyCount()
                ? expectedKeys.hasSameKeyAt(index, keys)
                : index >= keys.getKeyCount();
    }

    private boolean isLinearOrOwned(RowKeys keys, RowKeys probedKeys, int index) {
        return keys.hasSameTableAt(index, probedKeys)
                && (loans.isOwned(keys.getPartitionHash(index))
                        || (isLinear(probedKeys.getFirstKey(index) - keys.getFirstKey(index))
                                && isLinear(probedKeys.getSecondKey(index) - keys.getSecondKey(index))));
    }

    /** Returns the keys of a discarded execution whose ID is higher by idOffset, or null if that did not run to its end. */
    private <C extends TransactionCall> @Nullable RowKeys probeKeys(
            C call, Predicate<C> argumentDecoder, long idOffset) {
        if (!argumentDecoder.test(call)) {
            return null;
        }
        boolean keptId = call.keepsTransactionId;
        call.keepsTransactionId = true;
        call.transactionId += idOffset;
        Status status = runner.runFunction(call, transaction, new ByteWriter());
        call.transactionId -= idOffset;
        call.keepsTransactionId = keptId;
        call.arguments = null;
        return status == Status.INTERRUPTED || status == Status.REFUSED
                ? null
                : transaction.getLendableAccesses().getKeys().copyKeys();
    }
}
