package io.hotshard.storage.log;

/** Identifies a log entry. */
public record LogPosition(long term, long index) {
    /** The position before the first entry. */
    public static final LogPosition ORIGIN = new LogPosition(0, 0);
}
