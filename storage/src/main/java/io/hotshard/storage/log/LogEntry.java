package io.hotshard.storage.log;

/** One log entry. Replication defines type, from 0 to 255. The payload is immutable. */
public record LogEntry(long term, long index, int type, byte[] payload) {
    /** The type of the rare, small entries that {@link Log#getPinnedEntries} returns. */
    public static final int PINNED_TYPE = 255;
}
