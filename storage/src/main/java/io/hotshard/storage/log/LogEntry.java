package io.hotshard.storage.log;

/** One log entry. Replication defines type, from 0 to 255. The payload is immutable. */
public record LogEntry(long term, long index, int type, byte[] payload) {}
