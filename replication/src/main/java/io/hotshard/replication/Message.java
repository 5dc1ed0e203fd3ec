package io.hotshard.replication;

import io.hotshard.protocol.MachineLoad;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a REPLICATION frame. Any message can be lost, delayed, duplicated or reordered. */
sealed interface Message {
    Header header();

    /** What a leader takes the receiver of its frame to be. */
    enum Recipient {
        DATA_REPLICA,
        /** A data replica that the leader's timeline did not need, because it was demoted before that started. */
        DEMOTED_REPLICA,
        ARBITER,
        /**
         * A data replica that lacks a timeline that needed it, and that precedes the one in the header. From cluster version 3 on.
         */
        OUTDATED_REPLICA
    }

    /** The sender's state when it created the message. recipient applies only to the frames of a {@link Replicator}, and to a {@link RemovalNotice}. */
    record Header(long term, Identity identity, CommitPoint commitPoint, Recipient recipient) {
        Header(long term, Identity identity, CommitPoint commitPoint) {
            this(term, identity, commitPoint, Recipient.DATA_REPLICA);
        }

        long incarnation() {
            return identity.incarnation();
        }
    }

    /** Asks for a vote in the sender's term or, as a pre-vote, whether it would get one in the next term. */
    record VoteRequest(Header header, boolean preVote, LogPosition lastPosition) implements Message {}

    /**
     * Answers a {@link VoteRequest}.
     *
     * @param preferredCandidate whether the voter has just started, could win too, and precedes the candidate in the
     *     voter list
     * @param forced whether an operator has ordered that the vote counts as that of a verified replica
     * @param waivedNodeIds the voters without which an operator has ordered the sender's process to resume
     */
    record VoteResponse(
            Header header,
            long candidateIncarnation,
            boolean preVote,
            boolean granted,
            boolean preferredCandidate,
            boolean forced,
            List<Integer> waivedNodeIds)
            implements Message {}

    /**
     * Carries the entries after previous. Without entries it is a heartbeat, which the follower answers at once.
     *
     * @param sequence increases with each frame that the leader creates, and doubles as the read round
     * @param confirmedTimeMs see {@link ConfirmedTime}
     */
    record Append(
            Header header,
            long sequence,
            LogPosition previous,
            long commitIndex,
            long confirmedTimeMs,
            List<LogEntry> entries)
            implements Message {}

    /** Carries the entries that follow a candidate's log; see {@link SuffixTransfer}. From cluster version 3 on. */
    record LogSuffix(Append append) implements Message {
        @Override
        public Header header() {
            return append.header();
        }
    }

    /** One chunk of the checkpoint at position. An empty chunk is the last. See {@link TransferAdmission}. */
    record CheckpointChunk(
            Header header,
            long sequence,
            long transferId,
            LogPosition position,
            long sizeBytes,
            boolean optional,
            long chunkIndex,
            byte[] chunk)
            implements Message {}

    /** The bytes at offset of a frame with an {@link Append} or a {@link CheckpointChunk}. See {@link FrameSender}. */
    record Fragment(Header header, long sequence, long frameId, int frameBytes, int offset, byte[] bytes)
            implements Message {}

    /** Permits a follower to delete its checkpoint, if it has acknowledged no entry after storedIndex. */
    record DiscardPermit(Header header, long sequence, long storedIndex) implements Message {}

    /** Asks a leader for a {@link RebuildPermit}, for a replica that cannot open or has a damaged result file. From cluster version 3 on. */
    record RebuildRequest(Header header, long requestId) implements Message {}

    /** States that a majority of other data replicas has durably stored the log that the leader had at the request's arrival. */
    record RebuildPermit(Header header, long requestId) implements Message {}

    /** Tells a leader that its follower has no disk space for a transfer. */
    record TransferRefusal(Header header, long transferId) implements Message {}

    /**
     * A follower's whole state. It supersedes earlier responses, so none is ever retransmitted.
     *
     * @param sequence the highest that the follower has received from this leader
     * @param matchedIndex the follower's log equals the leader's through this index
     * @param durableIndex the fsynced part of matchedIndex
     * @param rejectionHint if an append did not match, the follower's last entry that still could
     * @param entrySpaceBytes see {@link Replica#setEntrySpaceBytes}
     * @param freeingSpace see {@link Replica#setFreeingSpace}
     * @param diskSlow see {@link DiskLatencyMonitor}
     * @param fragmentSequence the highest of any {@link Fragment} that the follower has received
     */
    record AppendResponse(
            Header header,
            long leaderIncarnation,
            long sequence,
            long matchedIndex,
            long durableIndex,
            @Nullable LogPosition rejectionHint,
            TransferProgress transferProgress,
            long wallTimeMs,
            long clockLagMs,
            boolean electable,
            boolean outOfMemory,
            boolean nearlyFull,
            DiskState diskState,
            long entrySpaceBytes,
            boolean freeingSpace,
            DiscardState discardState,
            boolean diskSlow,
            long fragmentSequence,
            long competingLoad,
            int cpuSpeed,
            MachineLoad machine)
            implements Message {}

    /** How many chunks of a checkpoint a follower has received in order, and how many of those it has written. */
    record TransferProgress(long transferId, long receivedCount, long writtenCount) {
        static final TransferProgress NONE = new TransferProgress(0, 0, 0);
    }

    /** Tells a follower with an exhausted disk that it is sent no data for now, and which results it can delete. */
    record PauseNotice(Header header, ExpiryFloor expiryFloor) implements Message {}

    /** The floor of the results in the entries through lastIndex. A later entry can lower it. */
    record ExpiryFloor(long floorMs, long lastIndex) {
        static final ExpiryFloor NONE = new ExpiryFloor(0, 0);
    }

    /** Tells a follower to stand for election without a pre-vote. */
    record TimeoutNow(Header header) implements Message {}

    /** Asks the leader to transfer its leadership to the sender, which reaches a voter that the leader does not. */
    record TakeoverRequest(Header header) implements Message {}

    /** Asks a leader for a {@link RemovalNotice}, and so lets it compare the histories. */
    record RemovalQuery(Header header) implements Message {}

    /** Tells a replica that the committed, final configuration at configurationIndex excludes it. */
    record RemovalNotice(Header header, long configurationIndex, long version) implements Message {}

    /** Tells an incarnation why the sender ignores its messages. */
    record Refusal(Header header, long refusedIncarnation, Reason reason) implements Message {
        enum Reason {
            SUPERSEDED,
            CONFLICTING_HISTORY
        }
    }

    /** Tells a deposed leader of the sender's term. */
    record TermNotice(Header header) implements Message {}
}
