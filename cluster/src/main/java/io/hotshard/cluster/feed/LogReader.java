package io.hotshard.cluster.feed;

import io.hotshard.replication.Replica;
import io.hotshard.storage.disk.ReadRetrier;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.SegmentedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads a replica's committed entries, compacted or not. It keeps nothing between reads. Shard thread only. */
public record LogReader(Replica replica, SegmentedLog log, ReadRetrier retrier) {
    /** Counted for each entry besides its payload. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** Returns the last entry that is both committed and applied, so that the rows are never older than a read. */
    public long getReadableIndex() {
        return Math.min(
                Math.min(replica.getCommitIndex(), replica.getAppliedPosition().index()), log.getLastIndex());
    }

    /** Returns false if this replica has released the entry that follows index, or has never had it. */
    public boolean canReadAfter(long index) {
        return index >= log.getStartPosition().index() || log.getRetainedLog().containsEntry(index + 1);
    }

    /** Returns about the size of the entries after index, or Long.MAX_VALUE if some are compacted. */
    public long getBytesAfter(long index) {
        return index < log.getStartPosition().index() ? Long.MAX_VALUE : log.getBytesAfter(index);
    }

    /**
     * Passes onRead about maxBytes of the consecutive entries after afterIndex that are readable now. The end of a
     * retained file, a concurrent compaction or admission can shorten the list, even to none. If there is nothing to read, onRead runs before this returns.
     */
    public void readEntries(long afterIndex, int maxBytes, ReadAdmission admission, Consumer<List<LogEntry>> onRead) {
        continueRead(afterIndex, getReadableIndex(), maxBytes, admission, new ArrayList<>(), onRead);
    }

    /** Does the same, but continues beyond maxBytes and the end of a retained file until it has read a batch. */
    void readThroughBatch(long afterIndex, int maxBytes, ReadAdmission admission, Consumer<List<LogEntry>> onRead) {
        readEntries(afterIndex, maxBytes, admission, entries -> {
            if (entries.isEmpty() || entries.stream().anyMatch(Replica::isBatch)) {
                onRead.accept(entries);
                return;
            }
            readThroughBatch(entries.getLast().index(), maxBytes, admission, laterEntries -> {
                laterEntries.addAll(0, entries);
                onRead.accept(laterEntries);
            });
        });
    }

    private void continueRead(
            long afterIndex,
            long lastIndex,
            int maxBytes,
            ReadAdmission admission,
            List<LogEntry> entries,
            Consumer<List<LogEntry>> onRead) {
        if (afterIndex >= Math.min(lastIndex, getReadableIndex()) || maxBytes <= 0 || !canReadAfter(afterIndex)) {
            onRead.accept(entries);
            return;
        }
        // A page's start can become a replay position, which must not be in an older file than the page's loans.
        boolean isRetained = afterIndex < log.getStartPosition().index();
        Consumer<List<LogEntry>> onPartRead = part -> {
            int remainingBytes = part.isEmpty() ? 0 : maxBytes;
            for (LogEntry entry : part) {
                if (entry.index() <= lastIndex) {
                    entries.add(entry);
                    remainingBytes -= ENTRY_OVERHEAD_BYTES + entry.payload().length;
                }
            }
            continueRead(
                    afterIndex + part.size(), lastIndex, isRetained ? 0 : remainingBytes, admission, entries, onRead);
        };
        if (!isRetained) {
            Runnable retry = () -> continueRead(afterIndex, lastIndex, maxBytes, admission, entries, onRead);
            log.readEntries(
                    afterIndex + 1, maxBytes, admission::tryAdmitBytes, onPartRead, () -> retrier.scheduleRetry(retry));
        } else {
            // The reader tries another replica. No commit needs this file, so even a lasting fault restarts nothing.
            log.getRetainedLog().readEntries(afterIndex + 1, maxBytes, admission::tryAdmitBytes, onPartRead, () -> {
                admission.recordReadError();
                onRead.accept(entries);
            });
        }
    }
}
