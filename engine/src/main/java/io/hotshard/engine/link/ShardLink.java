package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.engine.history.PeerHistory;
import io.hotshard.engine.link.OpenSegments.OpenSegment;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.List;

/**
 * A pair of sequenced streams between this leader and the leader of one other shard. While both keep their terms, each
 * message arrives once and in order. Only a serving leader sends or answers these frames.
 *
 * <p>Acknowledgements travel only in frames that are sent anyway. A loss is detected by the side that waits: it probes
 * the other shard's replicas, and the probe and its answer reveal a gap in either stream, or a new leader. A segment is
 * repeated only on request, so a slow leader receives none twice. On a slow network, {@link RetransmissionDelay}
 * limits the copies.
 *
 * <p>Large streams are also acknowledged in frames of their own, and {@link FlowControl} bounds their memory.
 */
public final class ShardLink {
    static final int FULL_SEGMENT_BYTES = 256 * 1024;

    private static final long NOT_DEFERRED = Long.MAX_VALUE;

    private final ShardLinks links;
    private final int shardId;
    private final PeerHistory history;
    private final FlowControl flowControl;
    private final OpenSegment openSegment;
    private final SendWindow window;
    private final SendBuffer outgoing;
    private final RetransmissionTimer timer;
    private ReceiveBuffer incoming;
    private boolean isFlushScheduled;

    /** Whether the next flush must send a header, even if the unsent segments have to wait. */
    private boolean isAnswerDue;

    private SchemaLineage announcedLineage = SchemaLineage.EMPTY;
    private int leaderNodeId;
    private long term = StreamHeader.UNKNOWN_TERM;
    private long deferredSinceNs = NOT_DEFERRED;

    /** The time of the first probe since the other shard's last frame, or Long.MAX_VALUE. */
    private long unansweredProbeNs = Long.MAX_VALUE;

    /** The rows for which calls wait in the messages of the batch with awaitedBatchNumber. */
    int awaitedRowCount;

    long awaitedBatchNumber;

    /** Messages that were held before the stream's last rebuild are void. */
    int rebuildCount;

    // Whether ShardLinks has this link in its activeLinks, and in its deferredLinks.
    boolean isActive;
    boolean isDeferred;

    ShardLink(ShardLinks links, int shardId, PeerHistory history) {
        this.links = links;
        this.shardId = shardId;
        this.history = history;
        this.flowControl = links.getFlowControl();
        this.openSegment = links.openSegments.createSegment();
        this.window = new SendWindow(flowControl.windowAccount);
        this.outgoing = new SendBuffer(this, window, flowControl);
        this.incoming = new ReceiveBuffer(flowControl.receiveAccount);
        this.timer = new RetransmissionTimer(links.getTimeouts());
        this.leaderNodeId =
                links.getReplicaNodeIds(shardId).stream().findFirst().orElse(Frames.NO_NODE);
    }

    public int getShardId() {
        return shardId;
    }

    /** Returns the highest term in which the other shard's leader was heard, or 0. */
    public long getTerm() {
        return term;
    }

    boolean isUnresponsiveSince(long timeNs) {
        return unansweredProbeNs <= timeNs;
    }

    public PeerHistory getHistory() {
        return history;
    }

    public void sendMessage(LinkMessage message) {
        scheduleFlush();
        if (message instanceof LazyMessage lazyMessage) {
            appendLazyMessage(lazyMessage);
            return;
        }
        announceLineage();
        encodeMessage(message);
        flushIfFull();
    }

    long countCopiedBytes() {
        return openSegment.getCopiedBytes() + outgoing.countCopiedBytes();
    }

    long getWindowChargeBytes() {
        return window.getChargedBytes();
    }

    long getReceiveChargeBytes() {
        return incoming.getChargedBytes();
    }

    void checkInvariants() {
        outgoing.checkInvariants();
        incoming.checkInvariants();
        assert isFlushScheduled || !isAnswerDue : "shardId=" + shardId + " is due an answer, but no flush is scheduled";
        assert isActive
                        || isDeferred
                        || history.hasConflict()
                        || !(outgoing.hasUnsentSegments() || openSegment.getMaxBytes() > 0)
                : "the link to shardId=" + shardId + " has unsent messages and no timer";
    }

    private void encodeMessage(LinkMessage message) {
        flowControl.copyAccount.addBytes(openSegment.addMessage(message));
    }

    /** Precedes each message, so that a stream has each lineage once, and an idle link sends nothing. */
    @SuppressWarnings("ReferenceEquality")
    private void announceLineage() {
        if (announcedLineage != links.lineage.getValue()) {
            announcedLineage = links.lineage.getValue();
            if (!announcedLineage.hasOnlyInitialSchema()) {
                encodeMessage(new LineageMessage(announcedLineage));
            }
        }
    }

    /** Returns the sequence of the segment that will have the next message. */
    public long getOpenSequence() {
        return outgoing.getEndSequence();
    }

    /** Returns whether this link has released the segment, after its acknowledgement or a change of the other leader. */
    public boolean isReleased(long sequence) {
        return sequence < outgoing.getFirstSequence();
    }

    /** Loads what a frame will touch into the processor's cache. The caller must store the meaningless result. */
    public long prefetchState() {
        return outgoing.prefetchState()
                + history.prefetchState()
                + openSegment.getMaxBytes()
                + (window.isOpen() ? 1 : 0)
                + (incoming.hasNextSegment() ? 1 : 0);
    }

    /** Adds an encoded message to the stream without scheduling a frame for it. */
    void appendMessage(byte[] message, int offset, int length) {
        links.activateLink(this);
        announceLineage();
        openSegment.addBytes(message, offset, length);
        flowControl.copyAccount.addBytes(length);
        flushIfFull();
    }

    void appendLazyMessage(LazyMessage message) {
        links.activateLink(this);
        announceLineage();
        openSegment.addLazyMessage(message);
        flushIfFull();
    }

    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            links.scheduleFlush(this);
        }
    }

    /** Makes the next flush send a frame, even one without messages. */
    void scheduleAnswer() {
        isAnswerDue = true;
        scheduleFlush();
    }

    void flushFrames() {
        closeOpenSegment();
        boolean isFirstContact = term == StreamHeader.UNKNOWN_TERM && outgoing.getFirstUnsentSequence() == 0;
        if (outgoing.transmitUnsentSegments()) {
            if (isFirstContact) {
                probeOtherReplicas();
            }
        } else if (isAnswerDue) {
            transmitSegment(outgoing.getFirstUnsentSequence(), StreamSegment.EMPTY);
        }
        isFlushScheduled = false;
        isAnswerDue = false;
    }

    /** Notes the sender of a frame that {@link PeerHistory} has accepted, and so is of the current or a later term. */
    void observeLeader(int senderNodeId, long senderTerm, LinkUser user) {
        long previousTerm = term;
        unansweredProbeNs = Long.MAX_VALUE;
        leaderNodeId = senderNodeId;
        term = senderTerm;
        if (previousTerm == StreamHeader.UNKNOWN_TERM) {
            // Even the right node may have been elected only after the segments arrived.
            outgoing.markAllUnsent();
        } else if (previousTerm != senderTerm) {
            assert senderTerm > previousTerm
                    : "shardId=" + shardId + " went from term=" + previousTerm + " to " + senderTerm;
            rebuildCount++;
            announcedLineage = SchemaLineage.EMPTY;
            closeOpenSegment();
            outgoing.discardSegments();
            incoming.discardSegments();
            incoming = new ReceiveBuffer(flowControl.receiveAccount);
            timer.stopTimer();
            user.rebuildStream(this);
        }
    }

    /** Applies a frame that is addressed to this leader. {@link #deliverMessages} must follow. */
    void receiveFrame(LinkHeader header, List<LinkMessage> messages, int heapBytes, long nowNs) {
        StreamHeader stream = header.stream();
        incoming.addFrame(stream, messages, heapBytes);
        suspendIfDropped();
        if (outgoing.acknowledgeSegments(stream.acknowledgedSequence()) && !incoming.hasGap()) {
            timer.recordResponse(nowNs);
        }
        if (header.isProbe()) {
            incoming.renewRequest();
        }
        outgoing.retransmitSegments(stream, nowNs);
        if (header.isProbe() || incoming.hasUnrequestedGap()) {
            scheduleAnswer();
        } else if (outgoing.hasUnsentSegments()) {
            scheduleFlush();
        }
    }

    boolean hasDeliverableMessage() {
        return incoming.hasNextSegment() && !history.hasConflict();
    }

    /** Stops at the first message that must wait. Returns whether it delivered any. */
    boolean deliverMessages(LinkUser user, long nowNs) {
        boolean hasDelivered = false;
        while (hasDeliverableMessage()
                && links.canDeliverMessages()
                && user.tryHandleMessage(this, incoming.getNextMessage(), nowNs)) {
            incoming.markMessageApplied();
            hasDelivered = true;
        }
        if (incoming.isAcknowledgementDue() || incoming.hasUnrequestedGap()) {
            scheduleAnswer();
        }
        if (incoming.hasSegments()) {
            links.activateLink(this);
        }
        return hasDelivered;
    }

    /** Returns the size of the dropped segments. */
    long requestDroppedSegments() {
        scheduleAnswer();
        return incoming.takeDroppedBytes();
    }

    /** Continues postponed work, and probes after a timeout. Returns how soon the link needs the next call. */
    LinkWait runTimer(LinkUser user, long nowNs) {
        if (history.hasConflict()) {
            incoming.discardSegments();
            outgoing.markAllUnsent();
            return LinkWait.NONE;
        }
        window.checkExpiry(nowNs);
        incoming.dropUndeliverableSegments();
        suspendIfDropped();
        if (openSegment.getMaxBytes() > 0) {
            deferredSinceNs = Math.min(deferredSinceNs, nowNs);
        }
        if (outgoing.hasUnsentSegments()
                || deferredSinceNs <= nowNs - links.getTimeouts().getMaxDeferralNs()) {
            scheduleFlush();
        }
        LinkWait wait = incoming.hasGap() ? LinkWait.URGENT : user.getWait(this);
        if (window.awaitsAcknowledgement()) {
            wait = wait.combineWith(LinkWait.BACKGROUND);
        }
        if (wait != LinkWait.NONE && term == StreamHeader.UNKNOWN_TERM) {
            wait = LinkWait.URGENT;
        }
        if (wait == LinkWait.NONE) {
            unansweredProbeNs = Long.MAX_VALUE;
        }
        if (timer.checkExpiry(wait, nowNs)) {
            unansweredProbeNs = Math.min(unansweredProbeNs, nowNs);
            if (timer.isPathSuspected()) {
                links.getReplicaNodeIds(shardId).forEach(links.getNetwork()::reportUnresponsivePeer);
            }
            probeReplicas();
        }
        if (isFlushScheduled || incoming.hasSegments()) {
            return LinkWait.URGENT;
        }
        return openSegment.getMaxBytes() > 0 ? wait.combineWith(LinkWait.DEFERRED) : wait;
    }

    void broadcastMessage(LinkMessage message) {

        sendToReplicas(encodeFrame(StreamHeader.NONE, false, StreamSegment.encodeMessage(message)));
    }

    void probeReplicas() {
        sendToReplicas(encodeProbe());
    }

    void probeNode(int nodeId) {
        links.getNetwork().sendFrame(nodeId, encodeProbe());
    }

    /** Finds the leader within a round trip, and not a timeout, if it is not the preferred one. */
    private void probeOtherReplicas() {
        links.getReplicaNodeIds(shardId).stream()
                .filter(nodeId -> nodeId != leaderNodeId)
                .forEach(this::probeNode);
    }

    private void flushIfFull() {
        if (openSegment.getMaxBytes() >= FULL_SEGMENT_BYTES) {
            flushFrames();
        }
    }

    private void closeOpenSegment() {
        if (openSegment.getMaxBytes() > 0) {
            outgoing.addSegment(openSegment.takeSegment());
            deferredSinceNs = NOT_DEFERRED;
        }
    }

    private void suspendIfDropped() {
        if (incoming.hasDroppedSegments()) {
            flowControl.suspendLink(this);
        }
    }

    private void sendToReplicas(byte[] frame) {
        links.getReplicaNodeIds(shardId).forEach(nodeId -> links.getNetwork().sendFrame(nodeId, frame));
    }

    /** Returns false if the network refuses the segment. */
    boolean transmitSegment(long sequence, StreamSegment segment) {
        return leaderNodeId != Frames.NO_NODE
                && links.canExchangeFrames()
                && !history.hasConflict()
                && links.getNetwork().sendFrame(leaderNodeId, encodeFrame(createHeader(sequence), false, segment));
    }

    private byte[] encodeProbe() {
        incoming.renewRequest();
        return encodeFrame(createHeader(outgoing.getFirstUnsentSequence()), true, StreamSegment.EMPTY);
    }

    private StreamHeader createHeader(long sequence) {
        return new StreamHeader(
                term,
                sequence,
                outgoing.getFirstSequence(),
                incoming.acknowledgeSegments(),
                incoming.requestMissingSegments(),
                incoming.takeDropReport());
    }

    private byte[] encodeFrame(StreamHeader stream, boolean isProbe, StreamSegment segment) {
        ByteWriter header = links.headerScratch;
        header.clear();
        Frames.writeHeader(header, FrameType.LOANS, shardId);
        new LinkHeader(links.getLocalShardId(), history.createHeader(), stream, isProbe).encode(header);
        return segment.encodeFrame(header);
    }
}
