package io.hotshard.replication;

import io.hotshard.protocol.Clock;
import io.hotshard.protocol.MemoryLease;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Owns the commit index, and feeds committed batches to the state machine from the log's cache or from disk. */
final class Applier {
    private static final long SLICE_NS = 200_000;
    /** Above this many unapplied entries, a slice lasts until it has applied more than has newly committed. */
    private static final int MAX_BACKLOG_ENTRIES = 64;

    /** Applying this much takes about 80 ms, far longer than a transfer of leadership. */
    private static final long MAX_BACKLOG_BYTES = 8 * 1024 * 1024;

    private final Log log;
    private final StateMachine stateMachine;
    private final Clock clock;
    /** Committed entries read from disk. They are consecutive, and the first follows appliedPosition. */
    private final ArrayDeque<LogEntry> prefetchedEntries = new ArrayDeque<>();

    private final EntryCharge readCharge = new EntryCharge();
    private MemoryLease lease = MemoryLease.UNLIMITED;
    private long prefetchedBytes;
    private boolean reading;
    private LogPosition appliedPosition;
    private LogPosition checkpointEndPosition;
    private long commitIndex;
    private long commitIndexAtLastSlice;
    private long durableIndexAtLastSlice;
    /** Whether the state machine leads. It then executes ahead of commit, and appliedPosition is the log's end. */
    private boolean leading;

    Applier(Log log, StateMachine stateMachine, Clock clock, LogPosition position, LogPosition endPosition) {
        this.log = log;
        this.stateMachine = stateMachine;
        this.clock = clock;
        appliedPosition = position;
        checkpointEndPosition = endPosition;
        commitIndex = position.index();
    }

    void setLease(MemoryLease newLease) {
        lease = newLease;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    LogPosition getAppliedPosition() {
        return appliedPosition;
    }

    /** Returns the position through which the loaded checkpoint needs the log to become consistent. */
    LogPosition getCheckpointEndPosition() {
        return checkpointEndPosition;
    }

    boolean isLeading() {
        return leading;
    }

    /** Returns whether so many committed entries are unapplied, as after a restart, that another replica would serve sooner. */
    boolean isReplaying() {
        return appliedPosition.index() < commitIndex
                && log.getBytesAfter(appliedPosition.index()) - log.getBytesAfter(commitIndex) > MAX_BACKLOG_BYTES;
    }

    void advanceCommitIndex(long index) {
        if (index > log.getLastIndex()) {
            throw new IllegalStateException("commitIndex=" + index + " exceeds lastIndex=" + log.getLastIndex());
        }
        commitIndex = Math.max(commitIndex, index);
    }

    /** Hands the log's end to the state machine. No unapplied entry may be a batch. */
    void startLeading(long term) {
        leading = true;
        discardPrefetchedEntries();
        appliedPosition = RaftLog.getLastPosition(log);
        stateMachine.startLeading(term);
    }

    void handleLeaderAppend(long term, long index) {
        if (leading) {
            appliedPosition = new LogPosition(term, index);
        }
    }

    void stopLeading() {
        if (leading) {
            leading = false;
            appliedPosition = RaftLog.getPosition(log, commitIndex);
            stateMachine.stopLeading(commitIndex);
        }
    }

    void restoreCheckpoint(LogPosition position, LogPosition endPosition) {
        discardPrefetchedEntries();
        appliedPosition = position;
        checkpointEndPosition = endPosition;
        commitIndex = position.index();
        stateMachine.restoreCheckpoint(position);
    }

    /** Applies committed entries for about SLICE_NS. Returns whether another call could apply more at once. */
    boolean applySlice() {
        if (readCharge.isCharged() && !reading && prefetchedEntries.isEmpty()) {
            readCharge.releaseBytes();
        }
        long backlog = commitIndex - appliedPosition.index();
        long newlyCommittedCount = commitIndex - commitIndexAtLastSlice;
        commitIndexAtLastSlice = commitIndex;
        boolean hasNewDurableEntries = log.getDurableIndex() > durableIndexAtLastSlice;
        durableIndexAtLastSlice = log.getDurableIndex();
        if (backlog <= 0 || shouldAcknowledgeFirst(backlog)) {
            return false;
        }
        if (backlog == 1 && hasNewDurableEntries) {
            // Their acknowledgement leaves only when this poll has returned.
            return true;
        }
        long minIndex = appliedPosition.index() + (backlog > MAX_BACKLOG_ENTRIES ? newlyCommittedCount : 0) + 1;
        long deadlineNs = clock.getMonotonicNs() + SLICE_NS;
        while (appliedPosition.index() < commitIndex) {
            LogEntry entry = stateMachine.isBacklogged() ? null : takeNextEntry();
            if (entry == null) {
                return false;
            }
            applyEntry(entry);
            if (entry.index() >= minIndex && clock.getMonotonicNs() >= deadlineNs) {
                break;
            }
        }
        return appliedPosition.index() < commitIndex;
    }

    /** Returns the index through which this class needs no cached entries. */
    long getReleasableIndex() {
        long appliedIndex = appliedPosition.index();
        return appliedIndex >= commitIndex || log.getBytesAfter(appliedIndex) > RaftLog.MAX_CACHED_BYTES
                ? commitIndex
                : appliedIndex;
    }

    /** A commit waits for the running fsync and its acknowledgement, whereas nothing waits for a follower's rows. */
    private boolean shouldAcknowledgeFirst(long backlog) {
        return backlog == 1 && log.getDurableIndex() < log.getLastIndex();
    }

    private void applyEntry(LogEntry entry) {
        LogPosition position = new LogPosition(entry.term(), entry.index());
        if (entry.index() <= checkpointEndPosition.index() && entry.term() > checkpointEndPosition.term()) {
            throw RaftLog.createDivergenceError(position, checkpointEndPosition);
        }
        appliedPosition = position;
        if (entry.type() == RaftLog.BATCH) {
            stateMachine.applyBatch(position, entry.payload());
        }
    }

    private @Nullable LogEntry takeNextEntry() {
        LogEntry entry = prefetchedEntries.isEmpty() ? log.findCachedEntry(appliedPosition.index() + 1) : null;
        if (entry != null) {
            return entry;
        }
        prefetchEntries();
        entry = prefetchedEntries.poll();
        if (entry != null) {
            prefetchedBytes -= entry.payload().length;
        }
        return entry;
    }

    private void prefetchEntries() {
        long fromIndex = getPrefetchIndex();
        if (reading
                || prefetchedBytes >= RaftLog.CHUNK_BYTES
                || fromIndex > commitIndex
                || log.findCachedEntry(fromIndex) != null
                || readCharge.isCharged()
                || !readCharge.tryChargeRead(lease, log, fromIndex)) {
            return;
        }
        reading = true;
        // An entry that was uncommitted when the read began can be replaced before the read completes.
        long maxIndex = commitIndex;
        log.readEntries(fromIndex, RaftLog.CHUNK_BYTES, entries -> {
            reading = false;
            for (LogEntry entry : entries) {
                if (!leading && entry.index() == getPrefetchIndex() && entry.index() <= maxIndex) {
                    prefetchedEntries.add(entry);
                    prefetchedBytes += entry.payload().length;
                }
            }
        });
    }

    private long getPrefetchIndex() {
        return appliedPosition.index() + prefetchedEntries.size() + 1;
    }

    private void discardPrefetchedEntries() {
        prefetchedEntries.clear();
        prefetchedBytes = 0;
    }
}
