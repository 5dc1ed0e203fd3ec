package io.hotshard.storage.log;

/**
 * A file that holds a segment or waits to.
 *
 * @param created whether the file exists durably
 * @param writtenBytes how much of the file has been written, so that overwriting it changes no metadata
 */
record SegmentFile(String name, boolean created, int writtenBytes) {}
