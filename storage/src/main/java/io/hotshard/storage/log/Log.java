package io.hotshard.storage.log;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's entries and vote. Changes are visible at once and become durable in the order of their calls. No
 * method blocks. Shard thread only.
 */
public interface Log {
    /** Returns the position just before the first retained entry. */
    LogPosition getStartPosition();

    long getLastIndex();

    /** Returns the highest index through which the current entries are fsynced. A truncation lowers it at once. */
    long getDurableIndex();

    /** Returns the term of any index from the start position through the last index. */
    long getTerm(long index);

    /** Returns the size of the retained entries after index, to within one segment. */
    long getBytesAfter(long index);

    /** Adds the entry after the last index. It is written by the next {@link #flush}. */
    void append(LogEntry entry);

    /** Returns the highest index that {@link #appendCommitIndex} has recorded, and at least that of the start position. */
    long getCommitIndex();

    /** Records that the entries through index are committed. It is written by the next {@link #flush}. */
    void appendCommitIndex(long index);

    /**
     * Sets whether entries count as durable only once a second file says so, which takes a second fsync. An opening then
     * recognizes damage to the last entries too.
     */
    void setDurableEndRecorded(boolean recorded);

    /** Starts writing appended entries. Entries appended during a write share the next fsync. */
    void flush();

    /** Returns the entry if it is in memory, which holds for every entry above the released or durable index. */
    @Nullable
    LogEntry findCachedEntry(long index);

    /**
     * Returns the retained entries of {@link LogEntry#PINNED_TYPE} in order. They stay in memory, also after opening.
     */
    List<LogEntry> getPinnedEntries();

    /** Allows entries through index to leave memory once they are durable. */
    void releaseCache(long index);

    /**
     * Reads consecutive entries from fromIndex, up to about maxBytes. The list is empty only if a truncation, reset
     * or compaction intervened.
     */
    default void readEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
        readEntries(fromIndex, maxBytes, onRead, () -> false);
    }

    /** After a read error or a damaged record, onReadError runs instead of onRead, and returns whether the replica continues. */
    void readEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> onRead, BooleanSupplier onReadError);

    /**
     * Copies the entries from fromIndex on to a file named abandoned-log-*, as far as they fit its bound, and returns whether
     * that file is durable. It is so before any later change. Repeating the call for the same entries copies nothing.
     */
    boolean keepSuffix(long fromIndex);

    /** Removes the entries from fromIndex on. */
    void truncateSuffix(long fromIndex);

    /** Removes some or all of the entries through index, which a durable checkpoint covers. */
    void compactPrefix(long index);

    /** Removes all entries and continues after position, which a durable checkpoint covers. */
    void reset(LogPosition position);

    /** Returns the last saved term and vote, or null if they were never saved or are damaged. */
    byte @Nullable [] getHardState();

    /** Replaces the term and vote atomically, with up to 256 bytes. */
    void saveHardState(byte[] hardState, Runnable onDurable);

    /** Returns whether opening found damage, other than a torn last write, and so discarded entries or a checkpoint. */
    boolean wasDamaged();
}
