package io.hotshard.cluster.archive;

/**
 * A slice's last durable object.
 *
 * @param minPendingSequence the bases of this worker that catalog lacks began at this object or later
 */
record StoredLog(long sequence, long checkpointSequence, StreamCatalog catalog, long minPendingSequence) {}
