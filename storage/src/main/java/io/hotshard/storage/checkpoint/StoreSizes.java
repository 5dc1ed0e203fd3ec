package io.hotshard.storage.checkpoint;

/**
 * The disk space of a store's checkpoints.
 *
 * @param rowsFileBytes the rows files of the durable checkpoint
 * @param checkpointBytes all files of the durable checkpoint
 * @param manifestBytes an estimate of the next manifest, which is written beside the present one
 * @param removedRowBytes by how much the row memory has shrunk since the durable checkpoint
 * @param unwrittenResultBytes the results that only memory and the log hold
 * @param writtenBytes what the running checkpoint or transfer has written
 * @param deletingBytes what the running deletions of rows files have yet to free
 * @param retainedBytes the files of replaced checkpoints that transfers still read
 */
public record StoreSizes(
        long rowsFileBytes,
        long checkpointBytes,
        long manifestBytes,
        long removedRowBytes,
        long unwrittenResultBytes,
        long writtenBytes,
        long deletingBytes,
        long retainedBytes) {}
