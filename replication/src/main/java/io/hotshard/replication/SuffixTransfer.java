package io.hotshard.replication;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.LogSuffix;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends a candidate's log from that of a replica without a checkpoint, which cannot lead and can have the only copy of the
 * last commits. The candidate removes only entries that conflict with committed ones, its log stays a prefix of a former leader's,
 * and it acknowledges nothing. See journal/bugs/recovery/recover-loses-log-behind-damaged-checkpoint.md.
 */
final class SuffixTransfer {
    /** Leaves room for the headers, and for the entries that precede the last one of a read. */
    private static final int MAX_ENTRY_BYTES = Frames.MAX_NODE_FRAME_BYTES - 2 * RaftLog.CHUNK_BYTES;

    private final ReplicaContext context;
    private final Log log;
    private boolean reading;

    SuffixTransfer(ReplicaContext context) {
        this.context = context;
        log = context.log;
    }

    /** Sends the next entries if this replica lacks its checkpoint, and its log is more recent than the candidate's. */
    void handleVoteRequest(int candidateNodeId, VoteRequest request) {
        if (reading
                || !context.hasLogGap()
                || context.options.arbiter()
                || context.areFilesRemoved()
                || context.getClusterVersion() < ClusterVersions.V3) {
            return;
        }
        LogPosition previous = findPreviousPosition(request);
        if (previous == null) {
            return;
        }
        reading = true;
        log.readEntries(
                previous.index() + 1,
                RaftLog.CHUNK_BYTES,
                entries -> {
                    reading = false;
                    sendEntries(candidateNodeId, previous, entries);
                },
                () -> {
                    reading = false;
                    return true;
                });
    }

    /** A divergent log shares at least its commits, and each suffix that it matches advances its commit index. */
    private @Nullable LogPosition findPreviousPosition(VoteRequest request) {
        LogPosition lastPosition = request.lastPosition();
        long startIndex = log.getStartPosition().index();
        if (lastPosition.index() < startIndex) {
            return null;
        }
        if (RaftLog.containsPosition(log, lastPosition)) {
            return lastPosition.index() < getLastAcknowledgedIndex() ? lastPosition : null;
        }
        long index = Math.max(startIndex, request.header().commitPoint().index());
        return index < Math.min(log.getLastIndex(), context.getCommitPoint().index())
                        && RaftLog.RECENCY.compare(lastPosition, RaftLog.getLastPosition(log)) < 0
                ? RaftLog.getPosition(log, index)
                : null;
    }

    /** The entries that follow a discard of the checkpoint count in no commit, but can be known to be committed. */
    private long getLastAcknowledgedIndex() {
        return Math.min(
                log.getLastIndex(),
                Math.max(
                        context.getVotePosition().index(),
                        context.getCommitPoint().index()));
    }

    private void sendEntries(int candidateNodeId, LogPosition previous, List<LogEntry> readEntries) {
        List<LogEntry> entries = readEntries.stream()
                .takeWhile(entry -> entry.payload().length <= MAX_ENTRY_BYTES)
                .toList();
        if (!entries.isEmpty()) {
            long commitIndex = context.getCommitPoint().index();
            context.sendMessage(
                    candidateNodeId,
                    new LogSuffix(
                            new Append(context.createHeader(), 0, previous, commitIndex, ConfirmedTime.NONE, entries)));
        }
    }

    /**
     * Returns whether suffix continues this candidate's log. Two timelines can use one position for different entries, so the
     * sender must have commits of this log's last timeline. Waiting for the previous write bounds the cached entries.
     */
    boolean canAppendSuffix(LogSuffix suffix) {
        List<Timeline> timelines =
                context.membership.getConfiguration().registry().timelines();
        return !suffix.append().entries().isEmpty()
                && RaftLog.containsPosition(log, suffix.append().previous())
                && makesProgress(suffix.append())
                && suffix.header().commitPoint().timeline().id()
                        == timelines.getLast().id()
                && log.getDurableIndex() == log.getLastIndex()
                && context.canStandForElection()
                && !context.isForced()
                && !context.getDiskState().isExhausted();
    }

    /** Returns whether append extends the log, replaces an uncommitted entry with a committed one, or reports a new commit. */
    private boolean makesProgress(Append append) {
        List<LogEntry> newEntries = listNewEntries(append);
        long commitIndex = context.applier.getCommitIndex();
        if (newEntries.isEmpty()) {
            return getCommitIndex(append) > commitIndex;
        }
        long firstIndex = newEntries.getFirst().index();
        return firstIndex > log.getLastIndex()
                || (firstIndex > Math.max(commitIndex, context.getCommitPoint().index())
                        && firstIndex <= append.commitIndex());
    }

    private List<LogEntry> listNewEntries(Append append) {
        return append.entries().stream()
                .dropWhile(entry -> RaftLog.containsPosition(log, new LogPosition(entry.term(), entry.index())))
                .toList();
    }

    private static long getCommitIndex(Append append) {
        return Math.min(append.commitIndex(), append.entries().getLast().index());
    }

    /** Requires {@link #canAppendSuffix}, and a current term of at least that of the last entry. */
    void appendSuffix(LogSuffix suffix) {
        context.saveHardState();
        List<LogEntry> newEntries = listNewEntries(suffix.append());
        if (!newEntries.isEmpty() && newEntries.getFirst().index() <= log.getLastIndex()) {
            context.keepSuffixIfPossiblyCommitted(newEntries.getFirst().index(), suffix.header());
            log.truncateSuffix(newEntries.getFirst().index());
            context.membership.reloadConfiguration();
        }
        newEntries.forEach(log::append);
        context.membership.reloadConfiguration();
        context.applier.advanceCommitIndex(getCommitIndex(suffix.append()));
    }
}
