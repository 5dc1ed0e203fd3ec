package io.hotshard.engine.call;

import io.hotshard.api.Catalog;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.loan.CallGate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A function with its arguments. No execution gets the argument object of another, which may have changed it. */
@SuppressWarnings("NullAway.Init")
public abstract sealed class TransactionCall extends ExecutorCall permits ClientCall, DueCall {
    public static final int NO_TABLE = 0;

    /** The version that last decoded the call. */
    public Catalog catalog;

    public TransactionFunction<?, ?> function;
    /** Null while the call waits with only their encoding. */
    public @Nullable Record arguments;

    public long partitionHash;
    public int argumentBytes;
    /** 0 until the execution asks for it. */
    public long transactionId;

    /** Whether the next execution gets transactionId, which is reserved or a probe's, instead of a new ID. */
    public boolean keepsTransactionId;

    /** The last ID that the parked call has reserved, or 0. */
    public long reservedId;

    /** The partition lock's count of releases when the call reserved an ID for its present keys. */
    public int lockReleaseCount;

    /** How often the call has replaced a usable ID because it needed another loan. */
    public byte idRenewalCount;

    /** How often the shard's counter has reached an ID that the parked call had reserved. */
    public byte expiredIdCount;

    /** How often the new IDs of other calls have caused that. */
    public byte idGapExponent;

    /** Set until it is the turn of the reserved ID. */
    public @Nullable CallGate idGate;

    /** With the two keys, names a cold row of the home partition that the next execution will probably read. */
    public int hintedTableId = NO_TABLE;

    public long hintedFirstKey;
    public long hintedSecondKey;

    public @Nullable Starvation starvation;

    public final void setHintedRow(int tableId, long firstKey, long secondKey) {
        hintedTableId = tableId;
        hintedFirstKey = firstKey;
        hintedSecondKey = secondKey;
    }

    /** Runs the function's home selector, which is application code. */
    final void bindFunction(Catalog catalog, TransactionFunction<?, ?> function, Record arguments, int argumentBytes) {
        setArguments(catalog, function, arguments, argumentBytes);
        partitionHash = hashHomePartition(function, arguments);
    }

    public final void setArguments(
            Catalog catalog, TransactionFunction<?, ?> function, Record arguments, int argumentBytes) {
        this.catalog = catalog;
        this.function = function;
        this.arguments = arguments;
        this.argumentBytes = argumentBytes;
        this.hintedTableId = NO_TABLE;
    }

    /** Returns whether a home record has sent the call to another partition than catalog selects. */
    public boolean isOutsideSelectedHome() {
        return false;
    }

    public final Record requireArguments() {
        return Objects.requireNonNull(arguments);
    }

    /** Returns what the call counts for while it is parked, which is at least about the heap that it holds. */
    public final int getParkedBytes() {
        return PARKED_OVERHEAD_BYTES + argumentBytes;
    }

    static <A extends Record> long hashHomePartition(TransactionFunction<A, ?> function, Record arguments) {
        return function.hashHomePartition(function.getArgumentType().cast(arguments));
    }
}
