package io.hotshard.engine.execution;

import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.call.Call;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.call.ExportCall;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.LendableAccesses;
import java.util.LinkedHashSet;
import java.util.OptionalInt;
import java.util.Set;

/** Counts the calls that wait for lendable rows. They have a limit per shard, so a dead shard delays only its own. */
final class ParkedCalls {
    private static final int MAX_BYTES_PER_SHARD = 8 * 1024 * 1024;
    private static final long MAX_BYTES = 64 * 1024 * 1024;
    /** Scheduled calls cannot be refused. Above this, those that are due stay in their rows. */
    private static final long MAX_DUE_CALL_BYTES = 16 * 1024 * 1024;

    private final Loans loans;
    private final Set<ExportCall> exportCalls = new LinkedHashSet<>();
    private int callCount;
    private long parkedBytes;
    private long dueCallBytes;

    ParkedCalls(Loans loans) {
        this.loans = loans;
    }

    int getCallCount() {
        return callCount;
    }

    Set<ExportCall> getExportCalls() {
        return exportCalls;
    }

    /** Returns a shard for which call would wait and is not allowed to. A parked call keeps the share that it has. */
    OptionalInt findShardWithoutCapacity(ClientCall call, LendableAccesses accesses) {
        if (parkedBytes < MAX_BYTES_PER_SHARD) {
            return OptionalInt.empty();
        }
        return accesses.streamAwaitedShardIds()
                .filter(shardId -> call.isParked()
                        ? shardId != loans.getAwaitedShardId(call) && isShardFull(shardId)
                        : parkedBytes >= MAX_BYTES || isShardFull(shardId))
                .findFirst();
    }

    boolean hasCapacityForDueCalls() {
        return dueCallBytes < MAX_DUE_CALL_BYTES;
    }

    /** Parks call until the lent row with this key is here. */
    void parkExport(ExportCall call, RowKey key) {
        RowKeys keys = new RowKeys(1);
        keys.addKey(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey());
        exportCalls.add(call);
        parkCall(call, keys);
    }

    /** Parks call, for the first time or again, until the rows of all keys are here. */
    void parkCall(Call call, RowKeys keys) {
        if (!call.isParked()) {
            countCall(call, 1);
        }
        loans.requestRows(call, keys);
    }

    /** Parks a call that has not executed yet until the rows of keys are here, unless many calls wait already. */
    boolean tryParkForPredictedRows(ClientCall call, RowKeys keys) {
        if (parkedBytes >= MAX_BYTES_PER_SHARD || !loans.tryRequestPredictedRows(call, keys)) {
            return false;
        }
        countCall(call, 1);
        return true;
    }

    /** Releases the rows of a call that has ended, if it was ever parked. */
    void removeCall(Call call) {
        if (call.isParked()) {
            loans.releaseRows(call);
            countCall(call, -1);
            if (call instanceof ExportCall) {
                exportCalls.remove(call);
            }
        }
    }

    private boolean isShardFull(int shardId) {
        return loans.countChargedBytes(shardId) >= MAX_BYTES_PER_SHARD;
    }

    private void countCall(Call call, int increment) {
        callCount += increment;
        parkedBytes += (long) increment * call.getChargedBytes();
        if (call instanceof DueCall dueCall) {
            dueCallBytes += (long) increment * dueCall.getParkedBytes();
        }
    }
}
