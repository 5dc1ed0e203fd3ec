package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.Pause;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The pauses of functions that a slice's workers have seen in the directory. A pause changes between two readings, so it
 * counts from the reading before it until the reading after it. Thread-safe.
 */
final class PauseHistory {
    private static final long OPEN_END_MS = Long.MAX_VALUE;

    /** A predecessor's last object can be this much newer than its last reading. */
    private static final long MAX_READING_AGE_MS = 2_000;

    private final List<Pause> pauses;
    private long lastReadingMs;

    /** archivedTimeMs is the last time whose pauses the archive has, or 0 if there is none. */
    PauseHistory(List<Pause> storedPauses, long archivedTimeMs) {
        pauses = new ArrayList<>(storedPauses);
        lastReadingMs = archivedTimeMs - MAX_READING_AGE_MS;
    }

    /** The directory had exactly pausedNames at some time from earliestMs through latestMs. An unknown earliestMs is not positive. */
    synchronized void recordReading(Set<String> pausedNames, long earliestMs, long latestMs) {
        long readingMs = earliestMs > 0 ? earliestMs : lastReadingMs;
        pauses.replaceAll(pause -> {
            if (pause.endMs() != OPEN_END_MS) {
                return pause;
            }
            // The start can come from clocks that were ahead.
            long startMs = Math.min(pause.startMs(), latestMs);
            return new Pause(
                    pause.functionName(), startMs, pausedNames.contains(pause.functionName()) ? OPEN_END_MS : latestMs);
        });
        for (String name : pausedNames) {
            if (pauses.stream().noneMatch(pause -> pause.functionName().equals(name) && pause.endMs() == OPEN_END_MS)) {
                pauses.add(new Pause(name, Math.min(lastReadingMs, readingMs), OPEN_END_MS));
            }
        }
        lastReadingMs = readingMs;
    }

    synchronized List<Pause> listPauses() {
        return List.copyOf(pauses);
    }
}
