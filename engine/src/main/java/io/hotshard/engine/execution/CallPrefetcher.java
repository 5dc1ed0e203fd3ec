package io.hotshard.engine.execution;

import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.loan.RowWaiter;
import io.hotshard.engine.loan.RowWaiters;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;

/** Loads what a group of calls will access into the processor's cache, so that their cache misses overlap. */
final class CallPrefetcher {
    /** A cache miss that was not prefetched costs about as much as this many prefetches. */
    private static final int PREFETCHES_PER_MISS = 8;

    private final RowStore rows;
    private final ResultStore results;
    private final RequestDeduplicator requests;
    private final Ownership ownership;
    // These two describe the calls that have started since the last group was prefetched.
    private int groupCallCount;
    private int lendableCallCount;

    private long lastHomeHash;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    CallPrefetcher(RowStore rows, ResultStore results, RequestDeduplicator requests, Ownership ownership) {
        this.rows = rows;
        this.results = results;
        this.requests = requests;
        this.ownership = ownership;
    }

    /** Reports that a call has accessed a lendable row, as the calls of the next group then probably will. */
    void recordLendableAccess() {
        lendableCallCount++;
    }

    void prefetchNewCalls(DecodedCalls calls, AccessPredictor predictor) {
        if (calls.getCallCount() == 0) {
            return;
        }
        // Once an event has sold out, nearly all calls end in their home partition.
        boolean usesPartitionHints = lendableCallCount * PREFETCHES_PER_MISS >= groupCallCount;
        groupCallCount = calls.getCallCount();
        lendableCallCount = 0;
        long sum = 0;
        for (int index = 0; index < groupCallCount; index++) {
            sum += requests.prefetchWaitingAttempt(calls.getCall(index));
        }
        prefetchSink = sum;
        for (int index = 0; index < groupCallCount; index++) {
            ClientCall call = calls.getCall(index);
            predictor.predictAccesses(call);
            queuePrefetches(call);
            if (call.partitionHash != lastHomeHash) {
                lastHomeHash = call.partitionHash;
                rows.queuePrefetch(call.partitionHash);
            }
            if (usesPartitionHints
                    && call.hintedPartitionHash != call.partitionHash
                    && ownership.isServed(call.hintedPartitionHash)) {
                rows.queuePrefetch(call.hintedPartitionHash);
            }
        }
        runPrefetches();
    }

    /** Covers the first maxCallCount calls. Their own objects have left the cache too, and the first loop loads them. */
    void prefetchAwakenedCalls(RowWaiters waiters, int maxCallCount) {
        int callCount = Math.min(maxCallCount, waiters.getAwakenedCallCount());
        long sum = 0;
        for (int index = 0; index < callCount; index++) {
            if (waiters.getAwakenedCall(index) instanceof ClientCall call) {
                sum += call.prefetchFields() + call.prefetchRows();
            }
        }
        prefetchSink = sum;
        for (int index = 0; index < callCount; index++) {
            if (waiters.getAwakenedCall(index) instanceof ClientCall call) {
                queuePrefetches(call);
                if (call.ownedPartitionHash != RowWaiter.NO_PARTITION) {
                    rows.queuePrefetch(call.ownedPartitionHash);
                }
            }
        }
        runPrefetches();
    }

    private void queuePrefetches(ClientCall call) {
        if (!call.function.isReadOnly()) {
            if (call.hasWaited()) {
                results.queueInsertionPrefetch(call.requestHash);
            } else {
                results.queuePrefetch(call.requestHash, call.requestIdHigh);
            }
        }
        if (call.hintedTableId != TransactionCall.NO_TABLE) {
            rows.queuePrefetch(call.partitionHash, call.hintedTableId, call.hintedFirstKey, call.hintedSecondKey);
        }
    }

    private void runPrefetches() {
        rows.runPrefetches();
        results.runPrefetches();
    }
}
