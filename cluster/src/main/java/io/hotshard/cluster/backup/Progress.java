package io.hotshard.cluster.backup;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Receives the progress of a backup or a restore, often and from any thread. */
@FunctionalInterface
public interface Progress {
    Progress NONE = (_, _, _) -> {};

    enum Step {
        COPYING,
        VERIFYING,
        MEASURING,
        LOADING
    }

    /** Reports that step has handled byteCount bytes, which is about fraction of its work. */
    void reportProgress(Step step, long byteCount, double fraction);

    /** Returns a thread-safe consumer of the further bytes that step has handled, out of totalBytes. */
    default LongConsumer createCounter(Step step, long totalBytes) {
        AtomicLong handledBytes = new AtomicLong();
        return byteCount -> {
            long sum = handledBytes.addAndGet(byteCount);
            reportProgress(step, sum, (double) sum / totalBytes);
        };
    }
}
