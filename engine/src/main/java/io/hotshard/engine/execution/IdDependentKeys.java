package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.protocol.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that a call computes from its transaction ID. Each execution takes a new ID, so that IDs follow the commit
 * order. For a key that is linear in the ID, the call therefore borrows an interval with the keys of the next IDs. If the ID
 * selects a borrowed row in any other way, no interval need have the next row. The call then borrows the rows of a
 * future ID from {@link IdReservations}.
 */
final class IdDependentKeys {
    /** An interval has the keys of at least 2^20 IDs, which a hot shard allocates in several seconds. */
    private static final int ID_COUNT_BITS = 20;

    private static final int DIRECT_SPAN = KeySpans.computeSpan(1, ID_COUNT_BITS);

    /** A large prime, so that a hash or a remainder rarely changes by a multiple of it. */
    private static final long PROBE_ID_OFFSET = 1_048_583;

    /** The keys of the next IDs can all have rows, or lie beyond more rows than an owner scans. */
    private static final int MAX_EXCLUDED_KEY_COUNT = 8;

    /** Each ID that is the key of a stored row doubles the number of skipped IDs, up to this. */
    private static final long MAX_SKIPPED_ID_COUNT = 1 << 20;

    /** A random key passes one confirmation with a probability of about 1/2 or less. A reserved ID would not help its call. */
    private static final int CONFIRMATION_COUNT = 10;

    /** A slow function gets fewer confirmations, since they could outlast the election timeout. */
    private static final long MAX_CONFIRMATION_NS = 5_000_000;

    private static final int NO_INDEX = -1;

    private final Clock clock;
    private final IdReservations reservations;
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
        this.reservations = new IdReservations(clock, metadata);
        this.metadata = metadata;
        this.runner = runner;
        this.transaction = transaction;
        this.loans = loans;
    }

    static int getDirectSpans(boolean isFirstKeyId, boolean isSecondKeyId) {
        return KeySpans.packSpans(isFirstKeyId ? DIRECT_SPAN : 0, isSecondKeyId ? DIRECT_SPAN : 0);
    }

    /** See {@link IdReservations#openDueGates}. */
    void openDueGates() {
        reservations.openDueGates();
    }

    /**
     * Like {@link FunctionRunner#runFunction}, with an ID above all earlier ones. It skips the IDs with which the function would
     * replace a row of another transaction, such as an imported one. See {@link #selectKeys} for argumentDecoder. After
     * Status.OK, {@link #allocateReservedId} must precede the commit.
     */
    <C extends TransactionCall> Status runFunction(C call, Predicate<C> argumentDecoder, ByteWriter output) {
        int replyOffset = output.getLength();
        for (long skipCount = 1; ; skipCount = Math.min(2 * skipCount, MAX_SKIPPED_ID_COUNT)) {
            if (call.keepsTransactionId) {
                reservations.checkExpiry(call);
            }
            Status status = runner.runFunction(call, transaction, output);
            if (transaction.getLendableAccesses().hasMissingRows()) {
                return status;
            }
            if (status == Status.OK && !transaction.hasReplacedRowOfId()) {
                return status;
            }
            allocateReservedId(call);
            if (status != Status.OK) {
                return status;
            }
            metadata.raiseLastId(metadata.getLastId() + skipCount);
            output.truncate(replyOffset);
            if (!argumentDecoder.test(call)) {
                return Status.INTERRUPTED;
            }
        }
    }

    /** Raises the counter to the ID of call's last execution, if that is reserved. */
    void allocateReservedId(TransactionCall call) {
        if (call.keepsTransactionId) {
            reservations.allocateReservedId(call);
        }
    }

    /** See {@link IdReservations#cancelReservation}. */
    void cancelReservation(TransactionCall call) {
        reservations.cancelReservation(call);
    }

    /** Returns a copy of the keys that call needs now with its last reserved ID, even if that has expired. */
    <C extends TransactionCall> RowKeys findKeysOfReservedId(C call, Predicate<C> argumentDecoder) {
        RowKeys keys = transaction.getLendableAccesses().getKeys().copyKeys();
        return call.keepsTransactionId
                ? keys
                : Objects.requireNonNullElse(
                        probeKeys(call, argumentDecoder, call.reservedId - call.transactionId), keys);
    }

    /** Reserves another ID, and returns its keys with the spans of lastKeys. */
    <C extends TransactionCall> RowKeys renewId(C call, Predicate<C> argumentDecoder, RowKeys lastKeys) {
        if (call.keepsTransactionId) {
            call.idRenewalCount = (byte) Math.min(call.idRenewalCount + 1, Byte.MAX_VALUE);
            reservations.cancelReservation(call);
        }
        RowKeys keys = reserveId(call, argumentDecoder, lastKeys);
        copySpans(lastKeys, keys);
        return keys;
    }

    /** Gives each of keys the spans of the same key in source, or else of the key at its index if that has its table. */
    static void copySpans(RowKeys source, RowKeys keys) {
        List<KeyInterval> sourceKeys = source.listKeys();
        for (int index = 0; index < keys.getKeyCount(); index++) {
            KeyInterval key = keys.readKey(index, new KeyInterval());
            KeyInterval sourceKey = sourceKeys.stream()
                    .filter(key::hasKey)
                    .findFirst()
                    .orElse(index < sourceKeys.size() ? sourceKeys.get(index) : key);
            if (sourceKey.tableId == key.tableId) {
                keys.setSpans(index, sourceKey.spans);
            }
        }
    }

    /**
     * Returns the keys of call's last execution with their spans, or reserves an ID and returns its keys. They are valid until
     * the transaction's next use.
     *
     * @param argumentDecoder replaces the arguments that an execution may have changed, and returns false if it cannot
     */
    <C extends TransactionCall> RowKeys selectKeys(C call, Predicate<C> argumentDecoder) {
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
            int probedIndex = probedKeys == null ? NO_INDEX : findProbedIndex(keys, index, probedKeys);
            int spans = probedKeys == null || probedIndex == NO_INDEX
                    ? directSpans
                    : computeSpans(keys, index, probedKeys, probedIndex);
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
            return reserveId(call, argumentDecoder, keys);
        }
        return hasInterval && call.getExcludedKeyCount() >= MAX_EXCLUDED_KEY_COUNT
                ? reserveId(call, argumentDecoder, keys.copyKeys())
                : keys;
    }

    /** Returns the keys of the reserved ID, or lastKeys if no execution finds them. */
    private <C extends TransactionCall> RowKeys reserveId(C call, Predicate<C> argumentDecoder, RowKeys lastKeys) {
        reservations.reserveId(call);
        return Objects.requireNonNullElse(probeKeys(call, argumentDecoder, 0), lastKeys);
    }

    /**
     * Returns the index in probedKeys of the key at index, or NO_INDEX if they have none in its table. The ID can change the order
     * of accesses, as it does that of a hash set.
     */
    private static int findProbedIndex(RowKeys keys, int index, RowKeys probedKeys) {
        int firstMatchIndex = NO_INDEX;
        for (int offset = 0; offset < probedKeys.getKeyCount(); offset++) {
            int probedIndex = (index + offset) % probedKeys.getKeyCount();
            if (keys.getPartitionHash(index) == probedKeys.getPartitionHash(probedIndex)
                    && keys.getTableId(index) == probedKeys.getTableId(probedIndex)) {
                if (isLinearKey(keys, index, probedKeys, probedIndex)) {
                    return probedIndex;
                }
                firstMatchIndex = firstMatchIndex == NO_INDEX ? probedIndex : firstMatchIndex;
            }
        }
        return firstMatchIndex;
    }

    private static int computeSpans(RowKeys keys, int index, RowKeys probedKeys, int probedIndex) {
        return KeySpans.packSpans(
                computeSpan(probedKeys.getFirstKey(probedIndex) - keys.getFirstKey(index)),
                computeSpan(probedKeys.getSecondKey(probedIndex) - keys.getSecondKey(index)));
    }

    private static int computeSpan(long keyOffset) {
        return isLinear(keyOffset) ? KeySpans.computeSpan(keyOffset / PROBE_ID_OFFSET, ID_COUNT_BITS) : 0;
    }

    private static boolean isLinear(long keyOffset) {
        return keyOffset % PROBE_ID_OFFSET == 0;
    }

    private static boolean isLinearKey(RowKeys keys, int index, RowKeys probedKeys, int probedIndex) {
        return isLinear(probedKeys.getFirstKey(probedIndex) - keys.getFirstKey(index))
                && isLinear(probedKeys.getSecondKey(probedIndex) - keys.getSecondKey(index));
    }

    /**
     * A key that also differs between executions with one ID has another cause, such as a new scheduled call or a random
     * value. The confirmations alternate between the two IDs, and only the first may give the key.
     */
    private <C extends TransactionCall> boolean hasNonlinearKey(
            C call, Predicate<C> argumentDecoder, RowKeys keys, RowKeys probedKeys) {
        List<KeyInterval> candidates = new ArrayList<>();
        for (int index = 0; index < keys.getKeyCount(); index++) {
            if (!isLinearOrOwned(keys, index, probedKeys)) {
                candidates.add(keys.readKey(index, new KeyInterval()));
            }
        }
        if (candidates.isEmpty()) {
            return false;
        }
        long deadlineNs = clock.getMonotonicNs() + MAX_CONFIRMATION_NS;
        for (int count = 0; count < CONFIRMATION_COUNT && !candidates.isEmpty(); count++) {
            boolean usesProbeId = count % 2 == 1;
            RowKeys repeatedKeys = probeKeys(call, argumentDecoder, usesProbeId ? PROBE_ID_OFFSET : 0);
            if (repeatedKeys == null) {
                return false;
            }
            // With the probe's ID, a candidate must be absent again.
            candidates.removeIf(key -> repeatedKeys.containsKey(key) == usesProbeId);
            if (clock.getMonotonicNs() >= deadlineNs) {
                break;
            }
        }
        return !candidates.isEmpty();
    }

    private boolean isLinearOrOwned(RowKeys keys, int index, RowKeys probedKeys) {
        int probedIndex = findProbedIndex(keys, index, probedKeys);
        return probedIndex != NO_INDEX
                && (loans.isOwned(keys.getPartitionHash(index)) || isLinearKey(keys, index, probedKeys, probedIndex));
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
