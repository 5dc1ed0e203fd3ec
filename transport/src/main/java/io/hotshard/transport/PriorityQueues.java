package io.hotshard.transport;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PositionRuns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queues of one priority. A partition with many waiting calls is hot, and gets a queue of its own, so that its
 * delay and its refusals affect no other. All other partitions share one queue, which gets half of the calls served.
 * Partitions are told apart by their tags, so two share a slot with a probability of 1 / SLOT_COUNT.
 */
final class PriorityQueues<C extends StreamConnection> {
    private static final int SLOT_COUNT = 4096;
    /** A partition is hot once it would have more calls than this in the shared queue. */
    private static final int MAX_SHARED_CALLS_PER_SLOT = 64;
    /** So few calls delay nothing, and a frame of several partitions is not worth copying. */
    private static final int MAX_UNSPLIT_CALLS = 256;

    private record HotQueue<C extends StreamConnection>(int slot, FairQueue<C> queue) {}

    private record FramePart(ByteWriter frame, PositionRuns positions) {}

    private final QueueTotals totals;
    private final FairQueue<C> sharedQueue;
    private final int[] sharedCallCountsBySlot = new int[SLOT_COUNT];
    private final List<@Nullable FairQueue<C>> hotQueuesBySlot = new ArrayList<>(Collections.nCopies(SLOT_COUNT, null));
    /** Includes empty queues, until {@link #removeEmptyQueues}. */
    private final ArrayDeque<HotQueue<C>> hotQueues = new ArrayDeque<>();
    /** The hot queues that have calls. */
    private final ArrayDeque<FairQueue<C>> serviceOrder = new ArrayDeque<>();
    /** The calls served from the shared queue less those from hot queues, since both have had calls. */
    private int sharedSurplus;

    PriorityQueues(QueueTotals totals) {
        this.totals = totals;
        this.sharedQueue = new FairQueue<>(totals, 4, frame -> countSharedCalls(frame, -1));
    }

    boolean isEmpty() {
        return sharedQueue.isEmpty() && serviceOrder.isEmpty();
    }

    void offerFrame(QueuedFrame<C> frame) {
        int firstSlot = getSlot(frame.partitionTags[0]);
        if (isHot(firstSlot, frame.remainingCallCount) && frame.hasSinglePartition()) {
            offerHotFrame(ensureHotQueue(firstSlot), frame);
            return;
        }
        countSharedCalls(frame, 1);
        if (totals.queuedCallCount + frame.remainingCallCount > MAX_UNSPLIT_CALLS && createHotQueues(frame)) {
            countSharedCalls(frame, -1);
            offerSplitFrame(frame);
        } else {
            sharedQueue.offerFrame(frame);
        }
    }

    int serveQuantum(int maxCallCount, long nowNs, CallHandler<C> handler) {
        boolean contended = !sharedQueue.isEmpty() && !serviceOrder.isEmpty();
        boolean servesShared = contended ? sharedSurplus <= 0 : serviceOrder.isEmpty();
        FairQueue<C> queue = servesShared ? sharedQueue : serviceOrder.removeFirst();
        int callCount = queue.serveQuantum(maxCallCount, nowNs, handler);
        if (!servesShared && !queue.isEmpty()) {
            serviceOrder.add(queue);
        }
        // A refused frame can exceed maxCallCount, but takes less time than a full quantum.
        int quantumCost = Math.min(callCount, maxCallCount);
        sharedSurplus = contended ? sharedSurplus + (servesShared ? quantumCost : -quantumCost) : 0;
        return callCount;
    }

    void removeEmptyQueues() {
        sharedQueue.removeEmptyBacklogs();
        for (int remaining = hotQueues.size(); remaining > 0; remaining--) {
            HotQueue<C> hot = hotQueues.removeFirst();
            if (hot.queue().isEmpty()) {
                hotQueuesBySlot.set(hot.slot(), null);
            } else {
                hot.queue().removeEmptyBacklogs();
                hotQueues.add(hot);
            }
        }
    }

    void refuseAll(byte[] refusal, long nowNs) {
        sharedQueue.refuseAll(refusal, nowNs);
        hotQueues.forEach(hot -> hot.queue().refuseAll(refusal, nowNs));
        serviceOrder.clear();
    }

    /** Returns the shared queue and the hot ones. */
    Stream<FairQueue<C>> streamQueues() {
        return Stream.concat(Stream.of(sharedQueue), hotQueues.stream().map(HotQueue::queue));
    }

    void checkInvariants() {
        streamQueues().forEach(FairQueue::checkInvariants);
        long activeQueueCount =
                hotQueues.stream().filter(hot -> !hot.queue().isEmpty()).count();
        assert activeQueueCount == serviceOrder.size()
                : "serviceOrder has " + serviceOrder.size() + " of activeQueueCount=" + activeQueueCount;
    }

    private boolean isHot(int slot, int addedCallCount) {
        return hotQueuesBySlot.get(slot) != null
                || sharedCallCountsBySlot[slot] + addedCallCount > MAX_SHARED_CALLS_PER_SLOT;
    }

    /** Returns whether frame, whose calls are counted as shared, has a hot partition. */
    private boolean createHotQueues(QueuedFrame<C> frame) {
        boolean found = false;
        for (char tag : frame.partitionTags) {
            if (isHot(getSlot(tag), 0)) {
                ensureHotQueue(getSlot(tag));
                found = true;
            }
        }
        return found;
    }

    private FairQueue<C> ensureHotQueue(int slot) {
        FairQueue<C> queue = hotQueuesBySlot.get(slot);
        if (queue == null) {
            // The last quarter of the bytes is kept for the shared queues.
            queue = new FairQueue<>(totals, 3, unused -> {});
            hotQueuesBySlot.set(slot, queue);
            hotQueues.add(new HotQueue<>(slot, queue));
        }
        return queue;
    }

    private void offerHotFrame(FairQueue<C> queue, QueuedFrame<C> frame) {
        boolean wasEmpty = queue.isEmpty();
        queue.offerFrame(frame);
        if (wasEmpty && !queue.isEmpty()) {
            serviceOrder.add(queue);
        }
    }

    private void offerSplitFrame(QueuedFrame<C> frame) {
        CallFrame calls = frame.calls;
        Map<FairQueue<C>, FramePart> partsByQueue = new LinkedHashMap<>();
        for (char tag : frame.partitionTags) {
            FairQueue<C> hotQueue = hotQueuesBySlot.get(getSlot(tag));
            FramePart part = partsByQueue.computeIfAbsent(
                    hotQueue == null ? sharedQueue : hotQueue,
                    unused -> new FramePart(new ByteWriter(), new PositionRuns()));
            if (part.frame.getLength() == 0) {
                CallFrame.writeHeader(part.frame, Frames.NO_SHARD, calls.getPriority(), calls.getTimeoutMs());
            }
            calls.copyNextCall(part.frame);
            part.positions.addCall(calls.getSeenPosition());
        }
        partsByQueue.forEach((queue, part) -> {
            part.positions.finishFrame(part.frame);
            QueuedFrame<C> partFrame =
                    new QueuedFrame<>(frame.stream, new CallFrame(part.frame.toByteArray()), frame.arrivalNs);
            if (queue == sharedQueue) {
                countSharedCalls(partFrame, 1);
                sharedQueue.offerFrame(partFrame);
            } else {
                offerHotFrame(queue, partFrame);
            }
        });
    }

    private void countSharedCalls(QueuedFrame<C> frame, int increment) {
        for (char tag : frame.partitionTags) {
            sharedCallCountsBySlot[getSlot(tag)] += increment;
        }
    }

    private static int getSlot(char partitionTag) {
        return partitionTag % SLOT_COUNT;
    }
}
