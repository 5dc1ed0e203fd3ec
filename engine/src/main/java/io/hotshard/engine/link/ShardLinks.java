package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ShardLineage;
import io.hotshard.engine.heap.HeapAccounts;
import io.hotshard.engine.history.HistoryTracker;
import io.hotshard.engine.history.PeerHistory;
import io.hotshard.engine.history.PeerHistory.Verdict;
import io.hotshard.engine.link.HeldMessages.Urgency;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.PeerNetwork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's links to other shards. It paces their frames, so that many messages share a packet. */
public final class ShardLinks {

    /** This many awaited rows for one shard answer a frame of a hot shard, and not a chance cluster of calls. */
    private static final int BURST_ROW_COUNT = 10;

    /**
     * Links flush twice per batch while batches are short, and about once where they are long because packets are
     * expensive. See journal/design/sequenced-links.md.
     */
    private static final long MAX_FLUSH_LEAD_NS = 1_000_000;

    /** Frames are applied in groups, so that their cache misses overlap. This many stay in the level 1 cache. */
    private static final int MAX_GROUP_FRAME_COUNT = 32;

    private record ReceivedFrame(
            int senderNodeId, ShardLink link, LinkHeader header, List<LinkMessage> messages, int heapBytes) {}

    /** Above this, a copy of a message's content costs more than reading the content again. */
    private static final int MAX_COPIED_CONTENT_BYTES = 16 * 1024;

    /** Well below the time by which the timeout for a deferred message exceeds its deferral. */
    private static final long MAX_DEFERRED_POLL_INTERVAL_NS = 100_000_000;

    private static final int MIN_POLLS_PER_DEFERRAL = 8;
    private static final int MAX_SPARE_HELD_BUFFER_COUNT = 2;

    /** Shared, so that it stays in the processor's cache. */
    final ByteWriter headerScratch = new ByteWriter();

    final ShardLineage lineage;

    final OpenSegments openSegments = new OpenSegments();

    private final int localShardId;
    private final long localTerm;
    private final Supplier<Directory> directory;
    private final PeerNetwork network;
    private final CommitPipeline pipeline;
    private final HistoryTracker histories;
    private final HistoryProber historyProber;
    private final LinkTimeouts timeouts;
    private final FlowControl flowControl;
    private final Int2ObjectHashMap<ShardLink> linksByShardId = new Int2ObjectHashMap<>();
    private final ArrayDeque<ShardLink> unflushedLinks = new ArrayDeque<>();

    /** The links that wait for a message or have postponed work. An idle link costs no time. */
    private final ArrayDeque<ShardLink> activeLinks = new ArrayDeque<>();

    private final List<ReceivedFrame> receivedFrames = new ArrayList<>();
    private int receivedFrameBytes;

    /** Stays true if a message's handler throws. */
    private boolean isDelivering;

    private @Nullable Runnable flushListener;
    private HeldMessages heldMessages = new HeldMessages();
    private final ArrayDeque<HeldMessages> spareHeldMessages = new ArrayDeque<>();
    private long heldBatchNumber = -1;

    /** The links that only hold or await a deferred message. A large cluster has hundreds, so they are polled rarely. */
    private final ArrayDeque<ShardLink> deferredLinks = new ArrayDeque<>();

    private long nextDeferredPollNs;

    private long nextFlushNs;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public ShardLinks(
            int localShardId,
            long localTerm,
            Supplier<Directory> directory,
            PeerNetwork network,
            CommitPipeline pipeline,
            HistoryTracker histories,
            ShardLineage lineage,
            HeapAccounts heap) {
        this.localShardId = localShardId;
        this.localTerm = localTerm;
        this.directory = directory;
        this.network = network;
        this.pipeline = pipeline;
        this.histories = histories;
        this.lineage = lineage;
        this.flowControl = new FlowControl(heap);
        this.timeouts = new LinkTimeouts(() -> directory.get().getShardCount());
        this.historyProber = new HistoryProber(
                localShardId, directory, histories, shardId -> getLink(shardId).probeReplicas());
    }

    public int getLocalShardId() {
        return localShardId;
    }

    public long getLocalTerm() {
        return localTerm;
    }

    public ShardLink getLink(int shardId) {
        ShardLink link = linksByShardId.get(shardId);
        if (link == null) {
            link = new ShardLink(this, shardId, histories.getPeer(shardId));
            linksByShardId.put(shardId, link);
        }
        return link;
    }

    /** Applies the frame now, or in the next {@link #applyReceivedFrames}. */
    public void receiveFrame(
            int senderNodeId, LinkHeader header, List<LinkMessage> messages, int heapBytes, LinkUser user, long nowNs) {
        if (canExchangeFrames()) {
            receivedFrames.add(
                    new ReceivedFrame(senderNodeId, getLink(header.senderShardId()), header, messages, heapBytes));
            receivedFrameBytes += heapBytes;
        }
        if (receivedFrames.size() == MAX_GROUP_FRAME_COUNT || receivedFrameBytes >= ShardLink.FULL_SEGMENT_BYTES) {
            applyReceivedFrames(user, nowNs);
        }
    }

    public void applyReceivedFrames(LinkUser user, long nowNs) {
        beginDelivery();
        long sum = 0;
        for (ReceivedFrame frame : receivedFrames) {
            sum += frame.link.prefetchState();
        }
        for (ReceivedFrame frame : receivedFrames) {
            for (int index = 0; index < frame.messages.size(); index++) {
                sum += user.prefetchMessage(frame.link, frame.messages.get(index));
            }
        }
        prefetchSink = sum;
        for (ReceivedFrame frame : receivedFrames) {
            applyFrame(frame, user, nowNs);
        }
        receivedFrames.clear();
        receivedFrameBytes = 0;
        isDelivering = false;
    }

    /** Continues the streams that flow control has stopped. It follows the calls of a slice, so that they do not starve. */
    public void resumeStreams(LinkUser user, long nowNs) {
        beginDelivery();
        flowControl.resumeDelivery(user, nowNs);
        isDelivering = false;
        flowControl.resumeSending();
    }

    private void beginDelivery() {
        if (isDelivering) {
            throw new IllegalStateException("the leader of shardId=" + localShardId + " in term=" + localTerm
                    + " cannot continue, because it failed while it applied a message");
        }
        isDelivering = true;
    }

    /** Passes user the messages that the frame completes, unless {@link PeerHistory} rejects it. */
    private void applyFrame(ReceivedFrame frame, LinkUser user, long nowNs) {
        ShardLink link = frame.link;
        LinkHeader header = frame.header;
        boolean isForThisTerm = header.stream().isAddressedTo(localTerm);
        Verdict verdict = link.getHistory().checkHeader(header.history(), isForThisTerm && !frame.messages.isEmpty());
        if (verdict == Verdict.REQUEST_CONFIRMATION) {
            link.probeNode(frame.senderNodeId);
        }
        if (verdict != Verdict.ACCEPT) {
            return;
        }
        link.observeLeader(frame.senderNodeId, header.history().position().term(), user);
        if (isForThisTerm) {
            link.receiveFrame(header, frame.messages, frame.heapBytes, nowNs);
            if (!flowControl.isBlocked(link)) {
                link.deliverMessages(user, nowNs);
            }
            if (link.hasDeliverableMessage()) {
                flowControl.blockLink(link);
            }
        } else {
            // The answer names this term, so that the sender rebuilds its stream.
            link.scheduleAnswer();
        }
    }

    /** Returns the size above which a message's content must be sent as a {@link LazyMessage}. */
    public int getMaxCopiedContentBytes() {
        return flowControl.copyAccount.hasCapacity() ? MAX_COPIED_CONTENT_BYTES : 0;
    }

    /** Sends message as soon as the open batch has committed. */
    public void sendAfterCommit(ShardLink link, LinkMessage message) {
        sendAfterCommit(link, message, 1);
    }

    /**
     * Sends message after the open batch has committed. awaitedRowCount is the number of its rows for which calls wait. If
     * that is 0, the message can share a later packet. Any but a {@link LazyMessage} is encoded at once.
     */
    public void sendAfterCommit(ShardLink link, LinkMessage message, int awaitedRowCount) {
        holdMessage(link, message, awaitedRowCount > 0 ? Urgency.AWAITED : Urgency.PACED);
        if (awaitedRowCount == 0) {
            return;
        }
        pipeline.markBatchAwaited();
        link.awaitedRowCount =
                awaitedRowCount + (link.awaitedBatchNumber == heldBatchNumber ? link.awaitedRowCount : 0);
        link.awaitedBatchNumber = heldBatchNumber;
        if (link.awaitedRowCount >= BURST_ROW_COUNT) {
            pipeline.closeBatchEarly();
        }
    }

    /** Sends message with the next flush, or to a sale with the grants of the open batch, since each packet burdens its relay. */
    public void sendWithCycle(ShardLink link, LinkMessage message) {
        if (directory.get().hasReservedRelays(link.getShardId())) {
            holdMessage(link, message, Urgency.PACED);
        } else {
            link.sendMessage(message);
        }
    }

    /** After the open batch has committed, adds message to the link's next frame. No call may wait for it. */
    public void piggybackAfterCommit(ShardLink link, LinkMessage message) {
        holdMessage(link, message, Urgency.PIGGYBACKED);
    }

    /** Once the open batch has committed, sends every replica of shardId a frame of message alone, conflict or not. */
    public void broadcastAfterCommit(int shardId, LinkMessage message) {
        pipeline.runAfterCommit(() -> {
            if (canExchangeFrames()) {
                getLink(shardId).broadcastMessage(message);
            }
        });
    }

    /** Reports that calls of other shards are queued behind a message of the open batch. */
    public void closeBatchEarly() {
        pipeline.closeBatchEarly();
    }

    /** Makes the next {@link #flushLinks} due, because calls wait for a message that was just sent. */
    public void flushPromptly() {
        nextFlushNs = 0;
    }

    /** Makes the next flush run listener once, so that it can add messages whose content is still being collected. */
    public void runBeforeFlush(Runnable listener) {
        flushListener = listener;
    }

    /** Returns when the next flush is due unless a cycle paces it: 0 if calls wait for it, and Long.MAX_VALUE if it has no work. */
    public long getFlushTimeNs() {
        return (unflushedLinks.isEmpty() && flushListener == null) || !canExchangeFrames()
                ? Long.MAX_VALUE
                : nextFlushNs;
    }

    /** Returns the number of links that it has flushed. */
    public int flushLinks(long nowNs) {
        if (getFlushTimeNs() == Long.MAX_VALUE) {
            return 0;
        }
        Runnable listener = flushListener;
        if (listener != null) {
            flushListener = null;
            listener.run();
        }
        long sum = 0;
        for (ShardLink link : unflushedLinks) {
            sum += link.prefetchState();
        }
        prefetchSink = sum;
        int linkCount = unflushedLinks.size();
        while (!unflushedLinks.isEmpty()) {
            unflushedLinks.removeFirst().flushFrames();
        }
        long intervalNs = pipeline.getBaseIntervalNs();
        nextFlushNs = nowNs + intervalNs - Math.min(intervalNs / 2, MAX_FLUSH_LEAD_NS);
        return linkCount;
    }

    public void runTimers(LinkUser user, long nowNs) {
        if (!canExchangeFrames()) {
            return;
        }
        historyProber.sendDueProbe(nowNs);
        flowControl.resumeReceiving();
        if (nowNs >= nextDeferredPollNs) {
            activateDeferredLinks(nowNs);
        }
        for (int linkCount = activeLinks.size(); linkCount > 0; linkCount--) {
            ShardLink link = activeLinks.removeFirst();
            link.isActive = false;
            LinkWait wait = link.runTimer(user, nowNs);
            if (wait.compareTo(LinkWait.DEFERRED) > 0) {
                activateLink(link);
            } else if (wait == LinkWait.DEFERRED && !link.isDeferred) {
                link.isDeferred = true;
                deferredLinks.add(link);
            }
        }
    }

    /** Returns the shards that have sent nothing since a probe at timeNs or earlier. */
    public List<Integer> listUnresponsiveShardIds(long timeNs) {
        return linksByShardId.values().stream()
                .filter(link -> link.isUnresponsiveSince(timeNs))
                .map(ShardLink::getShardId)
                .sorted()
                .toList();
    }

    private void activateDeferredLinks(long nowNs) {
        nextDeferredPollNs =
                nowNs + Math.min(MAX_DEFERRED_POLL_INTERVAL_NS, timeouts.getMaxDeferralNs() / MIN_POLLS_PER_DEFERRAL);
        for (ShardLink link; (link = deferredLinks.poll()) != null; ) {
            link.isDeferred = false;
            activateLink(link);
        }
    }

    public void checkInvariants() {
        List<ShardLink> links = List.copyOf(linksByShardId.values());
        links.forEach(ShardLink::checkInvariants);
        assert links.stream().filter(link -> link.isActive).count() == activeLinks.size()
                        && links.stream().filter(link -> link.isDeferred).count() == deferredLinks.size()
                : "the links' flags disagree with activeLinks or deferredLinks";
        flowControl.windowAccount.checkBalance(
                links.stream().mapToLong(ShardLink::getWindowChargeBytes).sum());
        flowControl.receiveAccount.checkBalance(
                links.stream().mapToLong(ShardLink::getReceiveChargeBytes).sum());
        // The messages that wait for a commit are charged too.
        if (pipeline.isIdle()) {
            flowControl.copyAccount.checkBalance(
                    links.stream().mapToLong(ShardLink::countCopiedBytes).sum());
        }
    }

    FlowControl getFlowControl() {
        return flowControl;
    }

    LinkTimeouts getTimeouts() {
        return timeouts;
    }

    /** Returns no nodes for a shard that is newer than the cached directory. */
    List<Integer> getReplicaNodeIds(int shardId) {
        Directory current = directory.get();
        return shardId < current.getShardCount() ? current.getReplicaNodeIds(shardId) : List.of();
    }

    boolean canExchangeFrames() {
        return histories.isTermStarted();
    }

    PeerNetwork getNetwork() {
        return network;
    }

    void scheduleFlush(ShardLink link) {
        unflushedLinks.add(link);
        activateLink(link);
    }

    void activateLink(ShardLink link) {
        if (!link.isActive) {
            link.isActive = true;
            activeLinks.add(link);
        }
    }

    /** Returns and chunks add to the open batch without waiting for a quantum, and must not make it exceed the limit of an entry. */
    public boolean canDeliverMessages() {
        return !pipeline.isOpenBatchOversized();
    }

    private void holdMessage(ShardLink link, LinkMessage message, Urgency urgency) {
        if (heldBatchNumber != pipeline.getOpenBatchNumber()) {
            heldBatchNumber = pipeline.getOpenBatchNumber();
            HeldMessages messages = spareHeldMessages.isEmpty() ? new HeldMessages() : spareHeldMessages.pop();
            heldMessages = messages;
            pipeline.runAfterCommit(() -> releaseMessages(messages));
        }
        int previousLength = heldMessages.getLength();
        heldMessages.addMessage(link, message, urgency);
        flowControl.copyAccount.addBytes(heldMessages.getLength() - previousLength);
    }

    private void releaseMessages(HeldMessages messages) {
        flowControl.copyAccount.addBytes(-messages.getLength());
        if (messages.releaseMessages()) {
            flushPromptly();
        }
        if (spareHeldMessages.size() < MAX_SPARE_HELD_BUFFER_COUNT) {
            spareHeldMessages.push(messages);
        }
    }
}
