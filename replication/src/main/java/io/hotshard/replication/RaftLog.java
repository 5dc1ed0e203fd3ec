package io.hotshard.replication;

import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Raft's entry types, and its queries over a {@link Log}. */
final class RaftLog {
    static final int BATCH = 0;
    /** Starts a term in which no registration is due, and replaces each batch on an arbiter. The state machine does not see it. */
    static final int NO_OP = 1;
    /** Holds a {@link Configuration}. The state machine does not see it. */
    static final int CONFIGURATION = LogEntry.PINNED_TYPE;

    /** The size at which an append frame or a read of old entries ends. */
    static final int CHUNK_BYTES = 1024 * 1024;
    /** A reader that lags by more than this is served from disk, so that it cannot fill the heap. */
    static final long MAX_CACHED_BYTES = 64L * 1024 * 1024;

    /** Orders logs by their last positions, from the least to the most up to date. */
    static final Comparator<LogPosition> RECENCY =
            Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

    static final byte[] NO_PAYLOAD = new byte[0];

    private RaftLog() {}

    static LogPosition getPosition(Log log, long index) {
        return new LogPosition(log.getTerm(index), index);
    }

    static LogPosition getLastPosition(Log log) {
        return getPosition(log, log.getLastIndex());
    }

    /** Returns whether the log holds position, or held it before compaction, which removes only committed entries. */
    static boolean containsPosition(Log log, LogPosition position) {
        LogPosition start = log.getStartPosition();
        if (position.index() < start.index()) {
            return position.term() <= start.term();
        }
        return position.index() <= log.getLastIndex() && log.getTerm(position.index()) == position.term();
    }

    /**
     * Returns the last index at which this log can match another that holds bound, skipping whole terms. The result
     * is below the start position if no retained index can.
     */
    static long findLastPossibleMatch(Log log, LogPosition bound) {
        long low = log.getStartPosition().index();
        long high = Math.min(bound.index(), log.getLastIndex());
        while (low <= high) {
            long middle = (low + high) >>> 1;
            if (log.getTerm(middle) <= bound.term()) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return high;
    }

    /** Returns the consecutive cached entries from fromIndex, up to about CHUNK_BYTES. */
    static List<LogEntry> collectCachedEntries(Log log, long fromIndex) {
        List<LogEntry> entries = new ArrayList<>();
        int byteCount = 0;
        for (long index = fromIndex; index <= log.getLastIndex() && byteCount < CHUNK_BYTES; index++) {
            LogEntry entry = log.findCachedEntry(index);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            byteCount += MessageCodec.ENTRY_HEADER_BYTES + entry.payload().length;
        }
        return entries;
    }

    /** Returns entries as an arbiter stores them. */
    static List<LogEntry> omitBatches(List<LogEntry> entries) {
        return entries.stream()
                .map(entry ->
                        entry.type() == BATCH ? new LogEntry(entry.term(), entry.index(), NO_OP, NO_PAYLOAD) : entry)
                .toList();
    }

    static IllegalStateException createDivergenceError(LogPosition position, LogPosition committedPosition) {
        return new IllegalStateException("the leader's entry " + position + " conflicts with the committed entry "
                + committedPosition + "; if the shard was recovered without this replica, empty its directory");
    }
}
