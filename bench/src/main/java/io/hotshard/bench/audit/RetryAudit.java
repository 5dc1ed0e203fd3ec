package io.hotshard.bench.audit;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.TicketingCalls;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.Report.AuditCounts;
import io.hotshard.client.HotshardClient;
import java.util.function.Consumer;

/** Repeats a sample of a run's writes. It precedes the exports, so that they also show that it changed nothing. */
public final class RetryAudit {
    private RetryAudit() {}

    /** Retries up to maxSampleSize evenly spaced writes of history. Returns the numbers of its calls and of the retries. */
    public static AuditCounts retryWrites(
            HotshardClient client, TicketingCalls calls, History history, int maxSampleSize, Violations violations) {
        int[] writeIndexes = history.streamCallIndexes()
                .filter(index -> history.getCall(index).operation.isWrite())
                .toArray();
        int sampleSize = Math.min(writeIndexes.length, maxSampleSize);
        CallPipeline pipeline = new CallPipeline(client);
        for (long index = 0; index < sampleSize; index++) {
            CallRecord original = history.getCall(writeIndexes[(int) (index * writeIndexes.length / sampleSize)]);
            CallRecord retry = original.createRetry();
            Consumer<Result<?>> handler = result -> {
                calls.recordResult(retry, result);
                compareRetry(original, retry, violations);
            };
            pipeline.submitCall(callback -> calls.submitCall(client::submitCall, retry, callback), handler);
        }
        pipeline.waitUntilDrained();
        return new AuditCounts(history.getCallCount(), 0, 0, sampleSize, 0);
    }

    static void compareRetry(CallRecord original, CallRecord retry, Violations violations) {
        if (!retry.hasSameResult(original)) {
            RequestId requestId = new RequestId(original.requestIdHigh, original.requestIdLow);
            violations.addViolation(
                    Violations.Kind.CHANGED_RETRY_RESULT,
                    "a retry of " + original + " with requestId=" + requestId + " returned " + retry);
        }
    }
}
