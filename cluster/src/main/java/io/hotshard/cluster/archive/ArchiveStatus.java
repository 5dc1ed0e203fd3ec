package io.hotshard.cluster.archive;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an archive can restore.
 *
 * @param restorableIntervals oldest first
 * @param lagMs the time since the end of the last interval, or null if there is none
 * @param damagedObjects some of the objects that are missing or damaged; the intervals omit the times that need any of those
 * @param hasReadAllObjects if false, the older objects were only listed, unless a worker has marked them as damaged
 */
public record ArchiveStatus(
        List<Interval> restorableIntervals,
        List<Deploy> deploys,
        @Nullable Long lagMs,
        List<String> damagedObjects,
        boolean hasReadAllObjects) {
    /** Both ends are included. */
    public record Interval(long startMs, long endMs) {
        public boolean containsTime(long timeMs) {
            return startMs <= timeMs && timeMs <= endMs;
        }

        @Override
        public String toString() {
            return Instant.ofEpochMilli(startMs) + " to " + Instant.ofEpochMilli(endMs);
        }
    }

    /** A cut at timeMs has no write of this version. */
    public record Deploy(long version, long timeMs) {}
}
