package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.FunctionCall;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.Transaction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that a call computes from its transaction ID. Each execution takes a new ID, so that IDs follow the commit
 * order. For a key that is linear in the ID, the call therefore borrows an interval with the keys of the next IDs. If the ID
 * selects a borrowed row in any other way, no interval has the next row, and the call keeps its ID.
 */
final class IdDependentKeys {
    /** An interval has the keys of at least 2^20 IDs, which a hot shard allocates in several seconds. */
    private static final int ID_COUNT_BITS = 20;

    private static final int DIRECT_SPAN = KeySpans.computeSpan(1, ID_COUNT_BITS);

    /** A large prime, so that a hash or a remainder rarely changes by a multiple of it. */
    private static final long PROBE_ID_OFFSET = 1_048_583;

    /** The keys of the next IDs can all have rows, or lie beyond more rows than an owner scans. */
    private static final int MAX_EXCLUDED_KEY_COUNT = 8;

    private final FunctionRunner runner;
    private final Transaction transaction;
    private final Loans loans;

    // A function's calls need no probe if no earlier probe has found a key that is computed from the ID.
    private final IntHashSet probedFunctionIds = new IntHashSet();
    private final IntHashSet computingFunctionIds = new IntHashSet();

    IdDependentKeys(FunctionRunner runner, Transaction transaction, Loans loans) {
        this.runner = runner;
        this.transaction = transaction;
        this.loans = loans;
    }

    static int getDirectSpans(boolean isFirstKeyId, boolean isSecondKeyId) {
        return KeySpans.packSpans(isFirstKeyId ? DIRECT_SPAN : 0, isSecondKeyId ? DIRECT_SPAN : 0);
    }

    /**
     * Returns the keys of call's last execution with their spans. They are valid until the transaction's next use.
     *
     * @param argumentDecoder replaces the arguments that an execution may have changed, and returns false if it cannot
     */
    <C extends FunctionCall> RowKeys selectKeys(C call, Predicate<C> argumentDecoder) {
        RowKeys keys = transaction.getLendableAccesses().getKeys();
        if (call.transactionId == 0 || call.keepsTransactionId) {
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
        if (probedKeys != null && hasNonlinearKey(call, argumentDecoder, keys, probedKeys)) {
            computingFunctionIds.add(functionId);
            keepId(call, keys);
        } else if (hasInterval && call.getExcludedKeyCount() >= MAX_EXCLUDED_KEY_COUNT) {
            keepId(call, keys);
        }
        return keys;
    }

    private void keepId(FunctionCall call, RowKeys keys) {
        call.keepsTransactionId = true;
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

    /** A key that also differs in an execution with the same ID has another cause, such as a new scheduled call. */
    private <C extends FunctionCall> boolean hasNonlinearKey(
            C call, Predicate<C> argumentDecoder, RowKeys keys, RowKeys probedKeys) {
        int[] changedIndexes = IntStream.range(0, keys.getKeyCount())
                .filter(index -> !isLinearOrOwned(keys, probedKeys, index))
                .toArray();
        RowKeys repeatedKeys = changedIndexes.length == 0 ? null : probeKeys(call, argumentDecoder, 0);
        return repeatedKeys != null
                && IntStream.of(changedIndexes).anyMatch(index -> keys.hasSameKeyAt(index, repeatedKeys));
    }

    private boolean isLinearOrOwned(RowKeys keys, RowKeys probedKeys, int index) {
        return keys.hasSameTableAt(index, probedKeys)
                && (loans.isOwned(keys.getPartitionHash(index))
                        || (isLinear(probedKeys.getFirstKey(index) - keys.getFirstKey(index))
                                && isLinear(probedKeys.getSecondKey(index) - keys.getSecondKey(index))));
    }

    /** Returns the keys of a discarded execution whose ID is higher by idOffset, or null if that did not run to its end. */
    private <C extends FunctionCall> @Nullable RowKeys probeKeys(C call, Predicate<C> argumentDecoder, long idOffset) {
        if (!argumentDecoder.test(call)) {
            return null;
        }
        call.keepsTransactionId = true;
        call.transactionId += idOffset;
        Status status = runner.runFunction(call, transaction, new ByteWriter());
        call.transactionId -= idOffset;
        call.keepsTransactionId = false;
        call.arguments = null;
        return status == Status.INTERRUPTED || status == Status.REFUSED
                ? null
                : transaction.getLendableAccesses().getKeys().copyKeys();
    }
}
