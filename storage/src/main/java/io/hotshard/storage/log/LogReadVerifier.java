package io.hotshard.storage.log;

/** Repeats a failed read of a log, whose reader may not, to tell damage from a temporary fault. Shard thread only. */
public final class LogReadVerifier {
    private static final int MAX_REPETITION_COUNT = 5;
    private static final long NO_INDEX = -1;

    private final Log log;
    private long failedIndex = NO_INDEX;
    private int failedMaxBytes;
    private int repetitionCount;
    private long damageCount;
    private boolean isReading;

    LogReadVerifier(Log log) {
        this.log = log;
    }

    /** Returns how many reads have failed in all their repetitions. A checkpoint should then replace the log's files. */
    public long getDamageCount() {
        return damageCount;
    }

    /** Call this about once a second. */
    public void repeatFailedRead() {
        if (isReading) {
            return;
        }
        if (failedIndex <= log.getStartPosition().index() || failedIndex > log.getLastIndex()) {
            failedIndex = NO_INDEX;
            return;
        }
        isReading = true;
        log.readEntries(failedIndex, failedMaxBytes, _ -> finishRead(true), () -> {
            boolean isDamaged = ++repetitionCount >= MAX_REPETITION_COUNT;
            damageCount += isDamaged ? 1 : 0;
            finishRead(isDamaged);
            return true;
        });
    }

    void recordFailure(long fromIndex, int maxBytes) {
        if (failedIndex == NO_INDEX) {
            failedIndex = fromIndex;
            failedMaxBytes = maxBytes;
            repetitionCount = 0;
        }
    }

    private void finishRead(boolean isDecided) {
        isReading = false;
        if (isDecided) {
            failedIndex = NO_INDEX;
        }
    }
}
