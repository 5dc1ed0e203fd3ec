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

/**
 * Extends a candidate's log from that of a replica without a checkpoint, which cannot lead and can have the only copy of the
 * last commits. The result is a prefix of a former leader's log, and the candidate acknowledges nothing, so this has the effect
 * of a delayed frame from that leader. See journal/bugs/recovery/recover-loses-log-behind-damaged-checkpoint.md.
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

    /** Sends the next entries if this replica lacks its checkpoint, and its log continues the candidate's. */
    void handleVoteRequest(int candidateNodeId, VoteRequest request) {
        LogPosition previous = request.lastPosition();
        if (reading
                || !context.hasLogGap()
                || context.options.arbiter()
                || context.areFilesRemoved()
                || context.getClusterVersion() < ClusterVersions.V3
                || previous.index() < log.getStartPosition().index()
                || previous.index() >= getLastAcknowledgedIndex()
                || !RaftLog.containsPosition(log, previous)) {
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
                && suffix.append().previous().equals(RaftLog.getLastPosition(log))
                && suffix.header().commitPoint().timeline().id()
                        == timelines.getLast().id()
                && log.getDurableIndex() == log.getLastIndex()
                && context.canStandForElection()
                && !context.isForced()
                && !context.getDiskState().isExhausted();
    }

    /** Requires {@link #canAppendSuffix}, and a current term of at least that of the last entry. */
    void appendSuffix(LogSuffix suffix) {
        context.saveHardState();
        suffix.append().entries().forEach(log::append);
        context.membership.reloadConfiguration();
        context.applier.advanceCommitIndex(Math.min(suffix.append().commitIndex(), log.getLastIndex()));
    }
}
