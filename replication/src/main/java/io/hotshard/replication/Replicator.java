package io.hotshard.replication;

import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.PauseNotice;
import io.hotshard.replication.Message.Recipient;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's link to one follower. It streams entries while the logs are believed to match. After a rejection or a
 * disconnect it probes with heartbeats, and it sends a checkpoint if the follower needs compacted entries.
 */
final class Replicator {
    /** A follower that lags by at most this many entries can take over without a noticeable wait. */
    private static final int MAX_CAUGHT_UP_LAG_ENTRIES = 256;

    /**
     * How long a pause outlasts an exhausted disk, and the time between two offers of a checkpoint. The follower deletes
     * its expired results in that time.
     */
    private static final long PAUSE_NS = 5_000_000_000L;

    private static final long DISCARDED_OFFER_INTERVAL_NS = 500_000_000;

    /** How long a leader with a full disk retains checkpointed entries for a follower. It outlasts a short pause. */
    private static final long FULL_DISK_RETENTION_NS = 2 * PAUSE_NS;

    /** An arbiter that lacks more committed entries than this gets their last position, and so needs no read of them. */
    private static final int MAX_ARBITER_READ_ENTRIES = 64;

    /** A large frame waits this many election timeouts for a silent follower, so that a short pause does not restart it. */
    private static final int CHARGED_FRAME_TIMEOUT_FACTOR = 5;

    /** An encoded append. All followers of one role that need firstIndex next can share it. */
    record AppendFrame(long firstIndex, long lastIndex, long sequence, Recipient recipient, byte[][] parts) {}

    private final ReplicaContext context;
    private final Log log;
    private final int nodeId;
    private final boolean arbiter;
    private final AppendWindow window = new AppendWindow();
    private final FrameSender frameSender;
    private final EntryCharge readCharge = new EntryCharge();
    private final ReplicationPace pace = new ReplicationPace();
    private final FollowerClock clock;
    private final CatchUpThrottle throttle;

    // What one incarnation of the follower has reported.
    private Identity identity;
    private boolean electable;
    private boolean diskSlow;
    private boolean outOfMemory;
    private boolean nearlyFull;
    private long competingLoad;
    private int cpuSpeed;
    private MachineLoad machine = MachineLoad.UNKNOWN;
    private DiskState diskState = DiskState.AVAILABLE;
    private long entrySpaceBytes = Replica.MAX_ENTRY_SPACE_BYTES;
    private boolean freeingSpace;
    private DiscardState discardState = DiscardState.NONE;
    private final long termStartIndex;
    private long durableIndex;
    private long reportedCommitIndex;
    private long answeredSequence;

    /** The last frame that was created before this link, or before it learned of that incarnation. */
    private long adoptionSequence;

    private boolean voter;
    private long nextIndex;
    private long maxSendableIndex;
    private long pauseDeadlineNs = Long.MIN_VALUE;
    private long retentionDeadlineNs = Long.MIN_VALUE;
    private long nextTransferNs = Long.MIN_VALUE;
    private long nextOptionalTransferNs;
    private long nextReadNs = Long.MIN_VALUE;
    private Predicate<Replicator> onReadError = _ -> false;
    private boolean hasRefusedTransfer;
    private boolean paused;
    private boolean dispensable;
    private boolean probing;
    private boolean reading;
    private boolean connected;
    private boolean heartbeatDue;
    private @Nullable CheckpointSender checkpointSender;
    private long installedCheckpointBytes;
    /** Rejections of frames through this sequence have been acted on. */
    private long rewindSequence;

    private long sentSequence;
    private long sentCommitIndex;
    private long lastSendNs;
    private long lastEntrySendNs = Long.MIN_VALUE;
    private long heartbeatSequence = -1;
    private long lastHeartbeatNs;
    private long lastResponseNs;

    /** voterIdentity comes from the follower's vote, and is Identity.UNKNOWN without one. */
    Replicator(ReplicaContext context, int nodeId, boolean arbiter, long termStartIndex, Identity voterIdentity) {
        this.context = context;
        this.nodeId = nodeId;
        this.arbiter = arbiter;
        clock = new FollowerClock(context.electionTimeoutNs);
        log = context.log;
        frameSender = new FrameSender(context, nodeId);
        throttle = new CatchUpThrottle(context);
        adoptionSequence = context.getLastSequence();
        this.termStartIndex = termStartIndex;
        nextIndex = termStartIndex;
        lastSendNs = context.getNowNs();
        lastResponseNs = context.getNowNs();
        identity = voterIdentity;
        connected = voterIdentity.incarnation() != Identity.NO_INCARNATION;
    }

    /** Returns a link to a node whose log is unknown. */
    static Replicator createProbing(ReplicaContext context, int nodeId, boolean arbiter) {
        Replicator replicator =
                new Replicator(context, nodeId, arbiter, context.log.getLastIndex() + 1, Identity.UNKNOWN);
        replicator.startProbing(context.log.getLastIndex());
        return replicator;
    }

    int getNodeId() {
        return nodeId;
    }

    Identity getIdentity() {
        return identity;
    }

    boolean isVerified() {
        return identity.verified() && getTrust() == Trust.VERIFIED;
    }

    /** A follower without files can acknowledge nothing, so its responses do not refute an operator's waiver. */
    Trust getTrust() {
        if (discardState == DiscardState.FILES_REMOVED && context.isWaived(nodeId)) {
            return Trust.EXCLUDED;
        }
        return context.membership.getConfiguration().evaluateTrust(nodeId, identity);
    }

    boolean isArbiter() {
        return arbiter;
    }

    boolean isVoter() {
        return voter;
    }

    void setVoter(boolean voter) {
        this.voter = voter;
    }

    boolean isDemoted() {
        return !voter && !isLearner();
    }

    /** Withholds the entries after index. */
    void setMaxSendableIndex(long index) {
        maxSendableIndex = index;
    }

    boolean hasSendableEntries() {
        return nextIndex <= maxSendableIndex;
    }

    boolean isLearner() {
        return throttle.isEnabled();
    }

    /** Only learners are throttled, because the shard's fault tolerance waits for a lagging voter. */
    void setLearner(boolean learner) {
        throttle.setEnabled(learner);
    }

    void handleAppend(int byteCount) {
        throttle.recordAppend(byteCount);
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getAnsweredSequence() {
        return answeredSequence;
    }

    /** Returns the sequence of the last append or heartbeat, each of which the follower will answer. */
    long getSentSequence() {
        return sentSequence;
    }

    FollowerClock getClock() {
        return clock;
    }

    /** Returns whether the follower has voted or responded at timeNs or later, and its connection has not closed since. */
    boolean hasRespondedSince(long timeNs) {
        return connected && lastResponseNs >= timeNs;
    }

    long getLastResponseNs() {
        return lastResponseNs;
    }

    boolean isReachable() {
        return connected && context.getNowNs() - lastResponseNs < context.electionTimeoutNs;
    }

    boolean isNearlyFull() {
        return nearlyFull && isReachable();
    }

    boolean isOutOfMemory() {
        return outOfMemory && isReachable();
    }

    boolean isDiskFull() {
        return diskState != DiskState.AVAILABLE && isReachable();
    }

    /** A follower that has refused or discarded a checkpoint acknowledges nothing until it has a new one. */
    boolean canReceiveEntries() {
        return isReachable() && !hasRefusedTransfer && discardState != DiscardState.DISCARDED;
    }

    boolean isDiskExhausted() {
        return diskState.isExhausted();
    }

    DiscardState getDiscardState() {
        return discardState;
    }

    boolean isDiskUnwritable() {
        return diskState == DiskState.UNWRITABLE;
    }

    boolean hasLimitedSpace() {
        return entrySpaceBytes < Replica.MAX_ENTRY_SPACE_BYTES;
    }

    /** Sets whether the quorum can do without this follower, which is then sent only what it has space for. */
    void setDispensable(boolean dispensable) {
        this.dispensable = dispensable;
    }

    /** Returns how many more bytes of entries may be sent. The last entry can exceed them. */
    private long getSendableBytes() {
        return dispensable || (freeingSpace && nextIndex <= context.applier.getCommitIndex())
                ? entrySpaceBytes - window.getByteCount()
                : Long.MAX_VALUE;
    }

    boolean needsPause() {
        return context.getNowNs() < pauseDeadlineNs;
    }

    /** While paused, the follower is sent heartbeats and the expiry floor, but no entries. */
    void setPaused(boolean paused) {
        if (paused && !this.paused) {
            nextOptionalTransferNs = context.getNowNs() + PAUSE_NS;
        }
        this.paused = paused;
    }

    long getCompetingLoad() {
        return competingLoad;
    }

    boolean isDiskSlow() {
        return diskSlow;
    }

    boolean isElectable() {
        return electable;
    }

    boolean canTakeOver() {
        return isVerified() && electable && isCaughtUp();
    }

    boolean isCaughtUp() {
        return isStoringEntries() && log.getLastIndex() - durableIndex <= MAX_CAUGHT_UP_LAG_ENTRIES;
    }

    /** Returns whether the follower has no backlog, although its disk or link can keep it too many entries behind to take over. */
    boolean hasBoundedLag() {
        return isCaughtUp() || (isStoringEntries() && pace.hasBoundedLag(context.getNowNs()));
    }

    private boolean isStoringEntries() {
        return isReachable() && !probing && !paused && discardState.hasDurableState();
    }

    /** Returns whether this follower counts toward a quorum, and needs only the newest entries. */
    boolean canAcknowledgePromptly() {
        return isVerified()
                && voter
                && !arbiter
                && isCaughtUp()
                && getSendableBytes() > 0
                && nextIndex > log.getStartPosition().index();
    }

    /** Requires {@link #canAcknowledgePromptly}. */
    long getUnsentBytes() {
        return log.getBytesAfter(nextIndex - 1);
    }

    long getLastEntrySendNs() {
        return lastEntrySendNs;
    }

    FollowerStatus getStatus() {
        // A follower that has acknowledged nothing is only known to lack this leader's entries.
        long heldIndex = durableIndex == 0 && checkpointSender == null ? termStartIndex - 1 : durableIndex;
        return new FollowerStatus(
                nodeId,
                isReachable(),
                isVerified(),
                isCaughtUp(),
                hasBoundedLag(),
                log.getLastIndex() - heldIndex,
                cpuSpeed,
                machine);
    }

    /** Returns whether the follower is reachable, and had all checkpointed entries within FULL_DISK_RETENTION_NS. */
    boolean hasRecentlyHeldCheckpointIndex() {
        return isReachable() && context.getNowNs() < retentionDeadlineNs;
    }

    /** Returns the index after which the follower will need the log. */
    long getRetentionIndex() {
        if (checkpointSender != null) {
            return checkpointSender.getPosition().index();
        }
        return durableIndex < log.getStartPosition().index() ? nextIndex - 1 : durableIndex;
    }

    /**
     * Returns the limit on the checkpointed entries that are retained for this follower. Until it has caught up, the
     * limit grows with the checkpoint that it was sent, since compacting would waste that transfer.
     */
    long getMaxRetainedBytes() {
        return context.options.maxRetainedLogBytes()
                + (checkpointSender != null ? checkpointSender.getReadBytes() : installedCheckpointBytes);
    }

    /** Lowers index so that the cache keeps the unsent entries of a follower that is only slightly behind. */
    long limitReleasableIndex(long index) {
        long sentIndex = nextIndex - 1;
        boolean needsCache = sentIndex < index
                && sentIndex >= log.getStartPosition().index()
                && isReachable()
                && log.getBytesAfter(sentIndex) <= RaftLog.MAX_CACHED_BYTES;
        return needsCache ? sentIndex : index;
    }

    void handleResponse(AppendResponse response) {
        // A restarted follower is adopted only by its answer to a whole frame, which can wait behind the fragments.
        frameSender.handleAcknowledgement(response.fragmentSequence());
        if (response.sequence() == heartbeatSequence) {
            frameSender.recordRoundTrip(context.getNowNs() - lastHeartbeatNs);
        }
        Identity sender = response.header().identity();
        if (sender.incarnation() != identity.incarnation()) {
            // A delayed response of a process that has stopped must neither supersede nor promote its successor.
            if (response.sequence() <= adoptionSequence) {
                return;
            }
            adoptIncarnation(sender);
        } else if (sender.verified()) {
            identity = sender;
        }
        if (!identity.verified()) {
            clock.setRestarted(true);
        }
        connected = true;
        lastResponseNs = context.getNowNs();
        if (response.sequence() >= answeredSequence) {
            answeredSequence = response.sequence();
            reportedCommitIndex = response.header().commitPoint().index();
            clock.handleResponse(
                    response.sequence(),
                    response.wallTimeMs(),
                    response.clockLagMs(),
                    context.clock.getWallTimeMs(),
                    context.clock.readMonotonicNs());
            electable = response.electable();
            diskSlow = response.diskSlow();
            outOfMemory = response.outOfMemory();
            nearlyFull = response.nearlyFull();
            competingLoad = response.competingLoad();
            cpuSpeed = response.cpuSpeed();
            machine = response.machine();
            diskState = response.diskState();
            entrySpaceBytes = response.entrySpaceBytes();
            freeingSpace = response.freeingSpace();
            updateDiscardState(response.discardState());
            if (diskState.isExhausted()) {
                pauseDeadlineNs = context.getNowNs() + PAUSE_NS;
            }
        }
        durableIndex = Math.max(durableIndex, response.durableIndex());
        window.removeThrough(durableIndex);
        pace.recordProgress(durableIndex, log.getLastIndex(), context.getNowNs());
        updateNextIndex(response);
        if (durableIndex >= context.checkpoints.getCheckpointPosition().index()) {
            retentionDeadlineNs = context.getNowNs() + FULL_DISK_RETENTION_NS;
            if (isCaughtUp()) {
                installedCheckpointBytes = 0;
            }
        }
    }

    /** A follower without a checkpoint adds no fault tolerance, so neither its transfer nor its next entries wait long. */
    private void updateDiscardState(DiscardState reportedState) {
        if (reportedState == DiscardState.DISCARDED) {
            long offerTimeNs = context.getNowNs() + DISCARDED_OFFER_INTERVAL_NS;
            nextTransferNs = Math.min(nextTransferNs, offerTimeNs);
            nextOptionalTransferNs = Math.min(nextOptionalTransferNs, offerTimeNs);
        } else if (discardState == DiscardState.DISCARDED) {
            pauseDeadlineNs = Long.MIN_VALUE;
        }
        discardState = reportedState;
    }

    /** A restarted follower may have lost what it acknowledged. */
    private void adoptIncarnation(Identity newIdentity) {
        if (!context.isWaived(nodeId) && voter) {
            // The waiver covers only the processes that the operator's command has reached.
            context.endWaiver();
        }
        identity = newIdentity;
        adoptionSequence = context.getLastSequence();
        durableIndex = 0;
        answeredSequence = 0;
        rewindSequence = 0;
        nextTransferNs = Long.MIN_VALUE;
        closeCheckpointSender();
    }

    private void updateNextIndex(AppendResponse response) {
        LogPosition rejectionHint = response.rejectionHint();
        if (checkpointSender != null) {
            if (response.matchedIndex() >= checkpointSender.getPosition().index()) {
                installedCheckpointBytes = checkpointSender.getReadBytes();
                closeCheckpointSender();
                startStreaming(response.matchedIndex());
            } else if (!checkpointSender.handleResponse(response)) {
                closeCheckpointSender();
            }
        } else if (!paused && response.sequence() > rewindSequence) {
            if (rejectionHint != null) {
                rewindTo(Math.max(RaftLog.findLastPossibleMatch(log, rejectionHint), response.matchedIndex()));
            } else if (response.matchedIndex() >= nextIndex - 1) {
                startStreaming(response.matchedIndex());
            }
        }
    }

    private void rewindTo(long index) {
        startProbing(index);
        if (index >= log.getStartPosition().index()) {
            return;
        }
        if (context.getNowNs() >= nextTransferNs) {
            startTransfer(false);
        } else {
            heartbeatDue = false;
        }
    }

    private void startTransfer(boolean optional) {
        CheckpointTransfer.Source source =
                arbiter ? new PositionSource(context) : context.checkpoints.openSource(this::handleReadError);
        if (arbiter) {
            // The cache then keeps the entries that follow the position.
            nextIndex = source.getPosition().index() + 1;
        }
        checkpointSender = new CheckpointSender(context, frameSender, throttle, optional, source, this::createHeader);
    }

    void handleTransferRefusal(long transferId) {
        if (checkpointSender != null && checkpointSender.getTransferId() == transferId) {
            if (!checkpointSender.isOptional()) {
                hasRefusedTransfer = true;
                nextTransferNs = context.getNowNs() + PAUSE_NS;
            }
            closeCheckpointSender();
        }
    }

    /** A paused follower gets no deletions from the log, but a smaller checkpoint can replace its rows and its log. */
    private void offerCheckpointIfDue() {
        if (context.getNowNs() >= nextOptionalTransferNs
                && diskState.isExhausted()
                && isReachable()
                && durableIndex < context.checkpoints.getCheckpointPosition().index()) {
            nextOptionalTransferNs = context.getNowNs() + PAUSE_NS;
            startProbing(nextIndex - 1);
            startTransfer(true);
        }
    }

    private void startProbing(long previousIndex) {
        probing = true;
        heartbeatDue = true;
        nextIndex = previousIndex + 1;
        rewindSequence = context.getLastSequence();
        window.removeThrough(Long.MAX_VALUE);
        frameSender.dropQueuedFrames();
    }

    private void startStreaming(long matchedIndex) {
        probing = false;
        hasRefusedTransfer = false;
        nextIndex = matchedIndex + 1;
    }

    void handleDisconnect() {
        connected = false;
        if (!probing) {
            startProbing(nextIndex - 1);
        }
    }

    /**
     * Sends one frame of pending entries if the window allows, and returns it. It reuses sharedFrame, which another
     * follower was just sent, if that fits.
     */
    @Nullable
    AppendFrame sendEntries(@Nullable AppendFrame sharedFrame) {
        if (probing || paused || !hasSendableEntries() || window.isFull() || !throttle.allowsSending()) {
            return null;
        }
        if (nextIndex <= log.getStartPosition().index()) {
            startProbing(nextIndex - 1);
            return null;
        }
        long sendableBytes = getSendableBytes();
        if (sendableBytes <= 0) {
            return null;
        }
        if (sharedFrame != null
                && sharedFrame.firstIndex() == nextIndex
                && sharedFrame.lastIndex() <= maxSendableIndex
                && sharedFrame.recipient() == getRecipient()
                && Frames.countBytes(sharedFrame.parts()) <= sendableBytes) {
            return sendFrame(sharedFrame);
        }
        List<LogEntry> entries = RaftLog.collectCachedEntries(log, nextIndex);
        if (entries.isEmpty()) {
            readEntries();
            return null;
        }
        return sendFrame(createFrame(entries));
    }

    private void readEntries() {
        if (reading || context.getNowNs() < nextReadNs) {
            return;
        }
        if (arbiter && context.applier.getCommitIndex() - nextIndex > MAX_ARBITER_READ_ENTRIES) {
            startProbing(nextIndex - 1);
            startTransfer(false);
            return;
        }
        if (!readCharge.tryChargeRead(context.getEntryLeases().sent(), log, nextIndex)) {
            return;
        }
        if (readCharge.isCharged() && !isReachable()) {
            readCharge.releaseBytes();
            return;
        }
        reading = true;
        log.readEntries(
                nextIndex,
                RaftLog.CHUNK_BYTES,
                entries -> {
                    reading = false;
                    if (!probing
                            && hasSendableEntries()
                            && !window.isFull()
                            && getSendableBytes() > 0
                            && !entries.isEmpty()
                            && entries.getFirst().index() == nextIndex
                            && nextIndex > log.getStartPosition().index()) {
                        sendFrame(createFrame(entries));
                    }
                },
                () -> {
                    reading = false;
                    return handleReadError();
                });
    }

    /** onReadError returns whether the leader continues after a failed read for this follower. */
    void setReadErrorHandler(Predicate<Replicator> onReadError) {
        this.onReadError = onReadError;
    }

    private boolean handleReadError() {
        closeCheckpointSender();
        nextReadNs = context.getNowNs() + PAUSE_NS;
        nextTransferNs = nextReadNs;
        return onReadError.test(this);
    }

    private AppendFrame createFrame(List<LogEntry> availableEntries) {
        long maxEntryCount = Math.min(availableEntries.size(), maxSendableIndex - nextIndex + 1);
        int entryCount = 0;
        for (long remainingBytes = getSendableBytes(); remainingBytes > 0 && entryCount < maxEntryCount; ) {
            remainingBytes -= MessageCodec.ENTRY_HEADER_BYTES
                    + availableEntries.get(entryCount++).payload().length;
        }
        List<LogEntry> entries = availableEntries.subList(0, entryCount);
        Append append =
                createAppend(RaftLog.getPosition(log, nextIndex - 1), arbiter ? RaftLog.omitBatches(entries) : entries);
        return new AppendFrame(
                nextIndex,
                entries.getLast().index(),
                append.sequence(),
                append.header().recipient(),
                context.encodeFrame(append));
    }

    private Header createHeader() {
        return context.createHeader(getRecipient());
    }

    private Recipient getRecipient() {
        if (arbiter) {
            return Recipient.ARBITER;
        }
        Timeline hiddenTimeline = context.findHiddenTimeline(Math.max(nextIndex - 1, reportedCommitIndex));
        if (hiddenTimeline != null && !wasDemotedBefore(hiddenTimeline)) {
            return Recipient.OUTDATED_REPLICA;
        }
        return isDemoted() && wasDemotedBefore(context.getCommitPoint().timeline())
                ? Recipient.DEMOTED_REPLICA
                : Recipient.DATA_REPLICA;
    }

    private boolean wasDemotedBefore(Timeline timeline) {
        return isDemoted() && context.membership.getConfiguration().index() < timeline.startIndex();
    }

    private Append createAppend(LogPosition previous, List<LogEntry> entries) {
        sentCommitIndex = context.applier.getCommitIndex();
        long confirmedTimeMs = context.confirmedTime.readRecentTimeMs(context.electionTimeoutNs);
        return new Append(
                createHeader(), context.allocateSequence(), previous, sentCommitIndex, confirmedTimeMs, entries);
    }

    private AppendFrame sendFrame(AppendFrame frame) {
        frameSender.sendFrame(frame.parts());
        int frameBytes = Frames.countBytes(frame.parts());
        throttle.recordSend(frameBytes);
        window.addFrame(frame.lastIndex(), frameBytes);
        nextIndex = frame.lastIndex() + 1;
        sentSequence = frame.sequence();
        lastSendNs = context.getNowNs();
        lastEntrySendNs = lastSendNs;
        return frame;
    }

    /** Call this after sending entries. Returns the time by which to call it again. */
    long poll() {
        if (readCharge.isCharged() && !reading) {
            releaseReadChargeIfDue();
        }
        if (checkpointSender == null) {
            if (paused) {
                offerCheckpointIfDue();
            }
        } else if (context.isSpaceNeeded()
                && checkpointSender.getPosition().index()
                        < context.checkpoints.getCheckpointPosition().index()) {
            closeCheckpointSender();
        } else {
            checkpointSender.readChunks();
        }
        return Math.min(pollHeartbeat(), Math.min(frameSender.poll(), throttle.getDeadlineNs()));
    }

    /** A follower that does not answer must not stop the others, so its frame is dropped and later read again. */
    private void releaseReadChargeIfDue() {
        if (!probing
                && frameSender.hasQueuedFrames()
                && context.getNowNs() - lastResponseNs >= CHARGED_FRAME_TIMEOUT_FACTOR * context.electionTimeoutNs) {
            startProbing(nextIndex - 1);
        }
        if (probing || !frameSender.hasQueuedFrames()) {
            readCharge.releaseBytes();
        }
    }

    /** Sends a heartbeat if one is due, and returns the time of the next. */
    private long pollHeartbeat() {
        // Until a follower learns that it is verified, the shard cannot survive the leader, so that is sent at once.
        long entryIndex = context.membership.getConfiguration().registry().index();
        boolean verificationDue = connected
                && !identity.verified()
                && sentCommitIndex < Math.min(entryIndex, context.applier.getCommitIndex());
        if (heartbeatDue || verificationDue || context.getNowNs() >= getHeartbeatDeadlineNs()) {
            if (context.getNowNs() - lastResponseNs > CheckpointSender.TIMEOUT_FACTOR * context.electionTimeoutNs) {
                closeCheckpointSender();
            }
            sendHeartbeat();
        }
        return getHeartbeatDeadlineNs();
    }

    /** A heartbeat is due when either direction is idle, so that a follower with a slow fsync still responds. */
    private long getHeartbeatDeadlineNs() {
        return Math.min(lastSendNs, Math.max(lastResponseNs, lastHeartbeatNs)) + context.heartbeatIntervalNs;
    }

    /** The heartbeat follows the last entry sent, so the follower rejects it if a frame was lost. */
    void sendHeartbeat() {
        LogPosition previous = checkpointSender != null
                ? checkpointSender.getPosition()
                : RaftLog.getPosition(
                        log, Math.max(nextIndex - 1, log.getStartPosition().index()));
        Append heartbeat = createAppend(previous, List.of());
        frameSender.sendMessage(heartbeat);
        if ((paused || hasRefusedTransfer) && checkpointSender == null) {
            context.sendMessage(nodeId, new PauseNotice(createHeader(), context.getExpiryFloor()));
        }
        heartbeatDue = false;
        sentSequence = heartbeat.sequence();
        heartbeatSequence = sentSequence;
        lastSendNs = context.getNowNs();
        lastHeartbeatNs = lastSendNs;
    }

    void close() {
        // Keeps a read that is in progress from sending its entries.
        probing = true;
        // Nothing needs the result of that read.
        onReadError = _ -> true;
        readCharge.releaseBytes();
        closeCheckpointSender();
    }

    private void closeCheckpointSender() {
        if (checkpointSender != null) {
            checkpointSender.close();
            checkpointSender = null;
        }
    }
}
