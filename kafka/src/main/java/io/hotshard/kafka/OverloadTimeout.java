package io.hotshard.kafka;

import java.util.concurrent.TimeUnit;

/** Decides when a task stops waiting for one of the nodes' limited streams. */
final class OverloadTimeout {
    /** Exceeds the time after which a node frees the stream of a consumer whose host is down. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(45);

    /** Applies if some nodes have other failures. They may have free streams after a restart. */
    private static final long MIXED_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(10);

    private boolean isOverloaded;
    private boolean hasOtherFailure;
    private long startNs;
    private long lastOverloadNs;

    void recordPage() {
        isOverloaded = false;
    }

    /** Returns whether the task must fail. */
    boolean recordFailure(boolean isOverload, long nowNs) {
        if (!isOverload) {
            hasOtherFailure = true;
            return false;
        }
        if (!isOverloaded || nowNs - lastOverloadNs > TIMEOUT_NS) {
            isOverloaded = true;
            hasOtherFailure = false;
            startNs = nowNs;
        }
        lastOverloadNs = nowNs;
        return nowNs - startNs >= (hasOtherFailure ? MIXED_TIMEOUT_NS : TIMEOUT_NS);
    }
}
