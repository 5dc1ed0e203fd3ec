package io.hotshard.storage.checkpoint;

import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultSelector;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;
import java.util.List;

/**
 * One shard's rows and request results, and their checkpoints. No method blocks. Shard thread only.
 *
 * <p>A checkpoint holds the unexpired results through its start position. Its rows are copied while later entries are
 * applied, so they are consistent only after the log has been replayed through its end position.
 */
public interface ShardStore extends CheckpointTransfer, AutoCloseable {
    /** Returns the current rows. Installing a checkpoint replaces the instance. */
    RowStore getRows();

    /** Returns the results. Installing a checkpoint replaces their content. */
    ResultStore getResults();

    /** Returns the end position of the latest durable checkpoint, or ORIGIN. */
    LogPosition getCheckpointEndPosition();

    /** Returns whether this opening discarded a damaged checkpoint and so started empty. */
    boolean wasDamaged();

    /** Returns whether a checkpoint is being written or received. */
    boolean isCheckpointInProgress();

    /** Returns whether a checkpoint is being received. */
    boolean isReceivingCheckpoint();

    /** Returns whether the rows are closed while a received checkpoint loads. They then report no size, and any access throws. */
    boolean isLoadingRows();

    /** Returns how much the checkpoint that is being written or received has copied, or 0 if there is none. */
    long getCopiedBytes();

    StoreSizes getSizes();

    /**
     * Starts a checkpoint, between batches.
     *
     * @param appliedPosition the last applied entry, committed or not
     * @param metadata opaque bytes that are stored and transferred with the checkpoint
     */
    void startCheckpoint(LogPosition appliedPosition, byte[] metadata);

    /**
     * Starts a checkpoint that keeps the durable one's rows files, and adds only the rows that changes have selected. It
     * needs less space than a whole one. It holds the results through appliedPosition.
     *
     * @param startPosition a committed, applied position after that of the durable checkpoint
     * @param changes must select every key that is written through startPosition, unless a later committed, applied entry
     *     writes it again; the store takes them over
     */
    void startIncrementalCheckpoint(
            LogPosition startPosition, LogPosition appliedPosition, byte[] metadata, ChangedRows changes);

    /**
     * Does about 100 microseconds of checkpoint work, between batches. The checkpoint becomes durable only after
     * commitIndex reaches its end position. Returns whether another call could make progress at once.
     */
    boolean continueCheckpoint(LogPosition appliedPosition, long commitIndex);

    /** Discards the checkpoint being written, unless its end has committed. Must precede any undo of a batch. */
    void cancelCheckpoint();

    /**
     * Removes the expired result files from the durable checkpoint, which takes disk space only for a new manifest. That
     * counts as a checkpoint in progress, and has no effect during another.
     */
    void deleteExpiredResultFiles();

    /**
     * Does one step, between batches, of rewriting the result files that have results which selectors select, or which are more
     * than maxDelayMs below the expiry floor. The durable checkpoint then gets a new manifest, as above.
     *
     * @param selectors must follow from committed entries
     */
    void purgeResults(List<ResultSelector> selectors, long maxDelayMs);

    /** Rereads a result file whose read has failed, which decides {@link #hasDamagedResultFile}. Call it about once a second. */
    void verifyFailedResultFile();

    /** Returns whether a read has failed in a result file that the checkpoint does not list. No new one is published then. */
    boolean hasUnlistedFailedFile();

    /** Returns whether result files are damaged, and a reopening would write all of them again from the log. Lasting read errors count as damage only with includesReadErrors, and only once the checkpoint and the log have proved readable. Call it about once a second. */
    boolean needsRepairByReplay(boolean includesReadErrors);

    /** Frees the memory. No disk task may be running. */
    @Override
    void close();
}
