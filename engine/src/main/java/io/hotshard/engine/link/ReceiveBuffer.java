package io.hotshard.engine.link;

import io.hotshard.engine.heap.HeapAccount;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders the segments of one leader's incoming stream, drops duplicates and detects gaps. It also drops the segments for
 * which the node has no capacity, and they become a gap.
 */
final class ReceiveBuffer {
    private static final long NO_REQUEST = -1;

    private record BufferedSegment(List<LinkMessage> messages, int heapBytes) {}

    private final HeapAccount account;

    // The segment with nextSequence, if it is here.
    private @Nullable List<LinkMessage> nextMessages;
    private int nextHeapBytes;

    /** The later segments by sequence, or null if there are none, as is usual. */
    private @Nullable NavigableMap<Long, BufferedSegment> laterSegments;

    /** All messages of the lower segments have been applied. */
    private long nextSequence;

    /** The other leader has sent all segments below this. */
    private long sentEndSequence;

    /** The start of the gap whose retransmission has been requested. */
    private long requestedSequence = NO_REQUEST;

    /** The number of applied messages of the segment with nextSequence. */
    private int appliedMessageCount;

    private long bufferedBytes;
    private long unacknowledgedBytes;

    /** The bytes that were dropped for lack of capacity. No gap is reported until {@link #takeDroppedBytes}. */
    private long droppedBytes;

    /** Whether the next request is the first for dropped segments. */
    private boolean isDropUnreported;

    ReceiveBuffer(HeapAccount account) {
        this.account = account;
    }

    /** Returns the acknowledgedSequence of an outgoing frame. */
    long acknowledgeSegments() {
        unacknowledgedBytes = 0;
        return nextSequence;
    }

    /** Returns whether the sender's {@link SendWindow} may wait for an acknowledgement. */
    boolean isAcknowledgementDue() {
        return unacknowledgedBytes > SendWindow.UNCHARGED_BYTES;
    }

    void addFrame(StreamHeader header, List<LinkMessage> messages, int heapBytes) {
        if (header.firstRetainedSequence() > nextSequence) {
            nextSequence = header.firstRetainedSequence();
            removeSegmentsBelow(nextSequence);
        }
        sentEndSequence = Math.max(sentEndSequence, header.sequence());
        if (!messages.isEmpty() && header.sequence() >= nextSequence && !containsSegment(header.sequence())) {
            sentEndSequence = Math.max(sentEndSequence, header.sequence() + 1);
            if (bufferedBytes + heapBytes <= SendWindow.UNCHARGED_BYTES || account.hasCapacity()) {
                storeSegment(header.sequence(), messages, heapBytes);
            } else {
                droppedBytes += heapBytes;
            }
        }
    }

    boolean hasSegments() {
        return nextMessages != null || laterSegments != null;
    }

    boolean hasNextSegment() {
        return nextMessages != null;
    }

    /** {@link #hasNextSegment} must be true. */
    LinkMessage getNextMessage() {
        return Objects.requireNonNull(nextMessages).get(appliedMessageCount);
    }

    void markMessageApplied() {

        if (++appliedMessageCount == Objects.requireNonNull(nextMessages).size()) {
            unacknowledgedBytes += nextHeapBytes;
            removeSegmentsBelow(++nextSequence);
        }
    }

    /** Without capacity, drops the segments behind a gap, since their sender may never fill it. */
    void dropUndeliverableSegments() {
        if (getChargedBytes() > 0 && !hasNextSegment() && !account.hasCapacity()) {
            droppedBytes += bufferedBytes;
            discardSegments();
        }
    }

    void discardSegments() {
        removeSegmentsBelow(Long.MAX_VALUE);
    }

    boolean hasDroppedSegments() {
        return droppedBytes > 0;
    }

    /** Lets the next frame request the dropped segments, and returns their size. */
    long takeDroppedBytes() {
        long byteCount = droppedBytes;
        droppedBytes = 0;
        isDropUnreported = true;
        renewRequest();
        return byteCount;
    }

    boolean hasGap() {
        return droppedBytes == 0 && countMissingSegments() > 0;
    }

    boolean hasUnrequestedGap() {
        return hasGap() && requestedSequence != nextSequence;
    }

    /** Returns the length of the first gap, or 0 if it has been requested since {@link #renewRequest}. */
    long requestMissingSegments() {
        if (!hasUnrequestedGap()) {
            return 0;
        }
        requestedSequence = nextSequence;
        return countMissingSegments();
    }

    /** Returns true once after {@link #takeDroppedBytes}. */
    boolean takeDropReport() {
        boolean isUnreported = isDropUnreported;
        isDropUnreported = false;
        return isUnreported;
    }

    void renewRequest() {
        requestedSequence = NO_REQUEST;
    }

    void checkInvariants() {
        assert laterSegments == null || laterSegments.firstKey() > nextSequence
                : "a later segment is not above nextSequence=" + nextSequence;
        long laterBytes = laterSegments == null
                ? 0
                : laterSegments.values().stream()
                        .mapToLong(BufferedSegment::heapBytes)
                        .sum();
        assert bufferedBytes == nextHeapBytes + laterBytes
                : "bufferedBytes=" + bufferedBytes + " for nextHeapBytes=" + nextHeapBytes + " and laterBytes="
                        + laterBytes;
    }

    private boolean containsSegment(long sequence) {
        return sequence == nextSequence
                ? hasNextSegment()
                : laterSegments != null && laterSegments.containsKey(sequence);
    }

    private void storeSegment(long sequence, List<LinkMessage> messages, int heapBytes) {
        addBufferedBytes(heapBytes);
        if (sequence <= nextSequence) {
            nextMessages = messages;
            nextHeapBytes = heapBytes;
            return;
        }
        if (laterSegments == null) {
            laterSegments = new TreeMap<>();
        }
        laterSegments.put(sequence, new BufferedSegment(messages, heapBytes));
    }

    /** endSequence exceeds the sequence of nextMessages, and its segment replaces those. */
    private void removeSegmentsBelow(long endSequence) {
        addBufferedBytes(-nextHeapBytes);
        nextMessages = null;
        nextHeapBytes = 0;
        appliedMessageCount = 0;
        while (laterSegments != null && laterSegments.firstKey() <= endSequence) {
            Map.Entry<Long, BufferedSegment> entry = laterSegments.pollFirstEntry();
            laterSegments = laterSegments.isEmpty() ? null : laterSegments;
            if (entry.getKey() == endSequence) {
                nextMessages = entry.getValue().messages;
                nextHeapBytes = entry.getValue().heapBytes;
            } else {
                addBufferedBytes(-entry.getValue().heapBytes);
            }
        }
    }

    private void addBufferedBytes(long deltaBytes) {
        long previousChargedBytes = getChargedBytes();
        bufferedBytes += deltaBytes;
        if (getChargedBytes() != previousChargedBytes) {
            account.addBytes(getChargedBytes() - previousChargedBytes);
        }
    }

    long getChargedBytes() {
        return bufferedBytes > SendWindow.UNCHARGED_BYTES ? bufferedBytes : 0;
    }

    private long countMissingSegments() {
        return hasNextSegment()
                ? 0
                : (laterSegments == null ? sentEndSequence : laterSegments.firstKey()) - nextSequence;
    }
}
