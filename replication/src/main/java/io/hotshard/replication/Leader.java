package io.hotshard.replication;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import io.hotshard.replication.Replicator.AppendFrame;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Appends entries, replicates them and decides their commit, for one term. */
final class Leader implements Role {
    private static final byte[] NO_PAYLOAD = new byte[0];

    private final ReplicaContext context;
    private final Log log;
    private final Applier applier;
    /** The first entry of this term, which is also this replica's incarnation entry. */
    private final long termStartIndex;

    private final Replicator[] replicators;
    private final ReadConfirmer readConfirmer;
    private final LeadershipTransfer transfer;

    private long countedDurableIndex;
    private long quorumDeadlineNs;
    private long quorumTimeMs;

    Leader(ReplicaContext context, Candidate candidate) {
        this.context = context;
        log = context.log;
        applier = context.applier;
        termStartIndex = log.getLastIndex() + 1;
        replicators = context.options.voterNodeIds().stream()
                .filter(nodeId -> nodeId != context.options.nodeId())
                .map(nodeId -> new Replicator(context, nodeId, termStartIndex, candidate.findVoterHeader(nodeId)))
                .toArray(Replicator[]::new);
        readConfirmer = new ReadConfirmer(context, replicators);
        transfer = new LeadershipTransfer(context, replicators);
        appendEntry(RaftLog.NO_OP, NO_PAYLOAD);
    }

    ReadConfirmer getReadConfirmer() {
        return readConfirmer;
    }

    LeadershipTransfer getTransfer() {
        return transfer;
    }

    long appendEntry(int type, byte[] payload) {
        long index = log.getLastIndex() + 1;
        log.append(new LogEntry(context.getTerm(), index, type, payload));
        applier.handleLeaderAppend(context.getTerm(), index);
        return index;
    }

    void handleResponse(int senderNodeId, AppendResponse response) {
        if (response.leaderIncarnation() != context.incarnation) {
            return;
        }
        if (response.durableIndex() > response.matchedIndex()
                || response.matchedIndex() > log.getLastIndex()
                || response.sequence() > context.getLastSequence()) {
            throw new MalformedDataException(response + " exceeds lastIndex=" + log.getLastIndex() + " or lastSequence="
                    + context.getLastSequence());
        }
        for (Replicator replicator : replicators) {
            if (replicator.getNodeId() == senderNodeId) {
                replicator.handleResponse(response);
                if (replicator.needsIncarnationEntry()) {
                    replicator.setIncarnationEntry(appendEntry(RaftLog.NO_OP, NO_PAYLOAD));
                }
            }
        }
        advanceCommitIndex();
        readConfirmer.updateConfirmedRound();
    }

    private void advanceCommitIndex() {
        countedDurableIndex = log.getDurableIndex();
        long quorumIndex = computeQuorumValue(countedDurableIndex, Replicator::getDurableIndex);
        // An entry of an earlier term can still be overwritten, so it commits only with an entry of this term.
        if (quorumIndex >= termStartIndex) {
            applier.advanceCommitIndex(quorumIndex);
            if (!context.isVerified()) {
                context.markVerified();
            }
        }
    }

    private long computeQuorumValue(long ownValue, ToLongFunction<Replicator> followerValue) {
        context.quorum.addValue(ownValue, context.isVerified());
        for (Replicator replicator : replicators) {
            context.quorum.addValue(followerValue.applyAsLong(replicator), replicator.isVerified());
        }
        return context.quorum.takeResult();
    }

    /** Returns whether no quorum has responded lately. The leader must then stop its heartbeats. */
    boolean hasLostQuorum() {
        long nowNs = context.getNowNs();
        if (nowNs >= quorumDeadlineNs) {
            long contactNs = computeQuorumValue(nowNs, Replicator::getLastResponseNs);
            quorumDeadlineNs = contactNs + context.electionTimeoutNs + context.heartbeatIntervalNs;
        }
        return nowNs >= quorumDeadlineNs;
    }

    @Override
    public long poll() {
        if (log.getDurableIndex() != countedDurableIndex) {
            advanceCommitIndex();
        }
        sendEntries();
        long deadlineNs = Math.min(quorumDeadlineNs, Math.min(readConfirmer.poll(), transfer.poll()));
        for (Replicator replicator : replicators) {
            deadlineNs = Math.min(deadlineNs, replicator.pollHeartbeat());
        }
        return deadlineNs;
    }

    private void sendEntries() {
        AppendFrame lastFrame;
        do {
            lastFrame = null;
            for (Replicator replicator : replicators) {
                AppendFrame frame = replicator.sendEntries(lastFrame);
                lastFrame = frame == null ? lastFrame : frame;
            }
        } while (lastFrame != null);
    }

    void startLeadingIfReady() {
        if (!applier.isLeading() && applier.getAppliedPosition().index() >= termStartIndex) {
            applier.startLeading(context.getTerm());
        }
    }

    /** A clock is not part of the directory, so unverified voters count. */
    long getQuorumTimeMs() {
        context.quorum.addValue(context.clock.getWallTimeMs(), true);
        for (Replicator replicator : replicators) {
            context.quorum.addValue(replicator.getWallTimeMs(), true);
        }
        quorumTimeMs = Math.max(quorumTimeMs, context.quorum.takeResult());
        return quorumTimeMs;
    }

    long limitReleasableIndex(long index) {
        long releasableIndex = index;
        for (Replicator replicator : replicators) {
            releasableIndex = replicator.limitReleasableIndex(releasableIndex);
        }
        return releasableIndex;
    }

    /** Lowers checkpointIndex to retain what followers need, unless that exceeds maxRetainedLogBytes. */
    long limitCompactionIndex(long checkpointIndex) {
        long maxBytes = context.options.maxRetainedLogBytes();
        long compactionIndex = checkpointIndex;
        for (Replicator replicator : replicators) {
            long index = replicator.getRetentionIndex();
            if (index < compactionIndex
                    && index >= log.getStartPosition().index()
                    && log.getBytesAfter(index) - log.getBytesAfter(checkpointIndex) <= maxBytes) {
                compactionIndex = index;
            }
        }
        return compactionIndex;
    }

    List<FollowerStatus> getFollowerStatuses() {
        return Arrays.stream(replicators).map(Replicator::getStatus).toList();
    }

    @Override
    public int getLeaderNodeId() {
        return context.options.nodeId();
    }

    @Override
    public boolean hasLiveLeader() {
        return true;
    }

    @Override
    public void handleDisconnect(int nodeId) {
        for (Replicator replicator : replicators) {
            if (replicator.getNodeId() == nodeId) {
                replicator.handleDisconnect();
            }
        }
    }

    @Override
    public void close() {
        for (Replicator replicator : replicators) {
            replicator.close();
        }
    }
}
