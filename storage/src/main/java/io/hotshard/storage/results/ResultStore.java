package io.hotshard.storage.results;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.ReadRetrier;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One shard's request results, keyed by home partition and request ID. Recent results are in memory, within a byte
 * budget, and older ones in immutable files. A result is opaque bytes. No method blocks. Shard thread only.
 */
public interface ResultStore {
    enum Lookup {
        ABSENT,
        FOUND,
        /** Not in memory, but a file may hold it; call {@link #findOnDisk}. */
        MAYBE_ON_DISK
    }

    /** Returns a hash of a result's key, whose collisions a client cannot choose. */
    long hashKey(long partitionHash, long requestIdHigh, long requestIdLow);

    /** Looks in memory. If it returns FOUND, it has appended the result to output. */
    default Lookup find(long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output) {
        return find(
                hashKey(partitionHash, requestIdHigh, requestIdLow),
                partitionHash,
                requestIdHigh,
                requestIdLow,
                output);
    }

    /** Does the same with the result of {@link #hashKey}. */
    Lookup find(long keyHash, long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output);

    /**
     * Searches the files, after {@link #find} returned MAYBE_ON_DISK. If the callback receives an empty array, no
     * result existed at the time of this call; the caller must keep the request from executing in between. A stored
     * result is never empty. After a read error, onReadError runs instead, and returns whether the replica continues.
     */
    void findOnDisk(
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            Consumer<byte[]> onCompleted,
            BooleanSupplier onReadError);

    /** Adds a result to the open batch, visible to {@link #find} at once. If one is present, it must be equal. */
    void add(long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length);

    /** Announces a {@link #find} or an {@link #add}. A prefetch affects only speed. */
    void queuePrefetch(long keyHash, long requestIdHigh);

    /** Announces an {@link #add} without a search. No sealed results have the highest timestamp, so none is loaded. */
    default void queueInsertionPrefetch(long keyHash) {
        queuePrefetch(keyHash, Long.MAX_VALUE);
    }

    /** Loads the index slots of the queued requests into the processor's cache, with their cache misses overlapped. */
    void runPrefetches();

    /** Opens a scan of the present results, uncommitted ones included, of the partitions in a range of hashes. */
    ResultScan openScan(long firstHash, long lastHash);

    /** Sets what later scans do after a read error. At first it stops the replica. */
    void setScanRetrier(ReadRetrier retrier);

    /** Assigns the results added since the previous call to the log entry at logIndex. */
    void closeBatch(long logIndex);

    /** Allows the results of entries through logIndex to be written to files. */
    void commitThrough(long logIndex);

    /** Removes the results of the open batch and of all entries that are not committed. */
    void rollBackUncommitted();

    /** Allows the removal of results whose request ID has a timestamp below the committed expiry floor. */
    void expireBefore(long floorMs);

    /** Keeps the results from floorMs on, although {@link #expireBefore} has received a higher floor. */
    void lowerExpiryFloor(long floorMs);

    /** Adopts the expiry floor that the committed entry at logIndex leaves, which can be lower than the previous one. */
    void applyExpiryFloor(long logIndex, long floorMs);

    /** Returns the floor below which results can be removed. */
    long getExpiryFloorMs();

    /** Returns whether a stored result can have a request ID with a timestamp of at least timestampMs. */
    default boolean hasResultsFrom(long timestampMs) {
        return getMaxTimestampMs() >= timestampMs;
    }

    /** Returns at least the timestamp of every stored result's request ID. It is negative if there has been none. */
    long getMaxTimestampMs();

    /** Returns whether over half of the memory budget waits for file writes; no batch should begin until it ends. */
    boolean isBacklogged();

    /** Returns whether half as much waits, so that work which can be postponed leaves the rest to calls. */
    boolean isHalfBacklogged();

    /** Repeats the file writes that have found the file system full. Returns whether there were any. */
    boolean retryDeferredWrites();

    long getMemoryBytes();
}
