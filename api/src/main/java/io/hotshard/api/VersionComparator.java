package io.hotshard.api;

import io.hotshard.api.codec.ByteReader;
import java.util.function.Consumer;

/**
 * Compares a write with the other versions of the application that can have executed it. A result is stored in the home
 * partition that its version selected, so a retry must look there before it executes. Thread-safe. Applications do not
 * implement it.
 */
public interface VersionComparator {
    /** For an application that has no other version. */
    VersionComparator NONE = new VersionComparator() {};

    /** Identifies the configured jar that the shard runs as version 0. */
    default long getJarId() {
        return 0;
    }

    /** Returns a number that changes whenever an earlier answer of {@link #isOnlyHome} may no longer hold. */
    default long getUpdateCount() {
        return 0;
    }

    /** Returns the greatest request ID timestamp that another version can have executed. */
    default long getLastIdMs() {
        return Long.MIN_VALUE;
    }

    /**
     * Returns true if no other version can have executed the request outside partitionHash, and false if only
     * {@link #findResult} can tell. It runs selectors, and leaves it to endExecution to end each execution.
     */
    default boolean isOnlyHome(
            int functionId,
            long partitionHash,
            long idTimestampMs,
            ByteReader arguments,
            Consumer<FunctionMonitor> endExecution) {
        return true;
    }

    /**
     * Looks the request up in each home partition, other than partitionHash, that any version selects for arguments.
     * onReply runs once, on any thread, and receives the call's encoded reply, or no bytes if the request may execute.
     */
    default void findResult(
            int functionId, long partitionHash, RequestId requestId, byte[] arguments, Consumer<byte[]> onReply) {
        onReply.accept(new byte[0]);
    }
}
