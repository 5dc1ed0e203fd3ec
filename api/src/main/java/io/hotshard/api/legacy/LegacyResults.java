package io.hotshard.api.legacy;

import io.hotshard.api.Catalog;
import io.hotshard.api.RequestId;
import io.hotshard.api.schema.FunctionSignature;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the results without a home record: those of an earlier release, and those of a byte[] home that was changed in place. Their partitions and fingerprints depend on the code of
 * the version that executed them. The defaults describe a cluster that has none. Thread-safe. Applications do not extend it.
 */
public class LegacyResults {
    public static final LegacyResults NONE = new LegacyResults();

    private volatile long lastIdMs = Long.MIN_VALUE;

    /**
     * Returns the greatest request ID timestamp of such a result. Every call reads it. If it were virtual, the first call
     * after the warm-up, which uses {@link #NONE}, would deoptimize the executor.
     */
    public final long getLastIdMs() {
        return lastIdMs;
    }

    protected final void setLastIdMs(long timestampMs) {
        lastIdMs = timestampMs;
    }

    /** Returns whether such a result can be in another partition than the first that a call of signature visits. */
    public boolean mayHaveOtherHome(FunctionSignature signature, long idTimestampMs) {
        return false;
    }

    /** onReply runs once, on any thread, and receives the call's encoded reply, or no bytes if there is no such result. */
    public void findResult(
            Catalog catalog, int functionId, RequestId requestId, byte[] arguments, Consumer<byte[]> onReply) {
        onReply.accept(new byte[0]);
    }

    /** Like {@link #findResult}, for the result with one of fingerprints to which the home record in partitionHash leads. */
    public void followHomeRecord(
            long partitionHash, RequestId requestId, List<Long> fingerprints, Consumer<byte[]> onReply) {
        onReply.accept(new byte[0]);
    }
}
