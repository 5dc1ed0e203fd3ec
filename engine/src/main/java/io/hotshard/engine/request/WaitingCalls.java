package io.hotshard.engine.request;

import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.call.ClientCall;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The waiting attempt of each request. It chains the calls themselves, so an operation touches one other cache line. */
final class WaitingCalls {
    /** A lookup that meets another request's call has a cache miss. */
    private static final int MIN_BUCKETS_PER_CALL = 4;

    private @Nullable ClientCall[] buckets = new ClientCall[64];
    private int callCount;

    /** Returns the waiting attempt of call's request, or null. */
    @Nullable
    ClientCall findAttempt(ClientCall call) {
        ClientCall attempt = callCount == 0 ? null : buckets[getBucket(call)];
        while (attempt != null && !attempt.isSameRequest(call)) {
            attempt = attempt.nextWaitingCall;
        }
        return attempt;
    }

    /** Loads call's bucket into the processor's cache. The caller must store the meaningless result. */
    int prefetchBucket(ClientCall call) {
        return callCount == 0 || buckets[getBucket(call)] == call ? 1 : 0;
    }

    void addCall(ClientCall call) {
        if (++callCount * MIN_BUCKETS_PER_CALL > buckets.length) {
            doubleBuckets();
        }
        linkCall(call);
    }

    void removeCall(ClientCall call) {
        int bucket = getBucket(call);
        ClientCall previous = Objects.requireNonNull(buckets[bucket]);
        if (previous == call) {
            buckets[bucket] = call.nextWaitingCall;
        } else {
            while (previous.nextWaitingCall != call) {
                previous = Objects.requireNonNull(previous.nextWaitingCall);
            }
            previous.nextWaitingCall = call.nextWaitingCall;
        }
        call.nextWaitingCall = null;
        callCount--;
    }

    private void linkCall(ClientCall call) {
        int bucket = getBucket(call);
        call.nextWaitingCall = buckets[bucket];
        buckets[bucket] = call;
    }

    private void doubleBuckets() {
        @Nullable ClientCall[] oldBuckets = buckets;
        buckets = new ClientCall[2 * oldBuckets.length];
        for (ClientCall first : oldBuckets) {
            for (ClientCall call = first; call != null; ) {
                ClientCall next = call.nextWaitingCall;
                linkCall(call);
                call = next;
            }
        }
    }

    private int getBucket(ClientCall call) {
        return RowKey.hashKey(call.partitionHash, 0, call.requestIdHigh, call.requestIdLow) & (buckets.length - 1);
    }
}
