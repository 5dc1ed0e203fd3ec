package io.hotshard.engine.link;

import io.hotshard.engine.heap.HeapAccount;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Orders the segments of one leader's incoming stream, drops duplicates and detects gaps. It also drops the segments for
 * which the node has no capacity, and they become a gap.
 */
final class ReceiveBuffer {
    private static final long NO_REQUEST = -1;

    private record BufferedSegment(List<LinkMessage> messages, int heapBytes) {}

    private final HeapAccount account;
    private final NavigableMap<Long, BufferedSegment> segmentsBySequence = new TreeMap<>();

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
        if (!messages.isEmpty()
                && header.sequence() >= nextSequence
                && !segmentsBySequence.containsKey(header.sequence())) {
            sentEndSequence = Math.max(sentEndSequence, header.sequence() + 1);
            if (bufferedBytes + heapBytes <= SendWindow.UNCHARGED_BYTES || account.hasCapacity()) {
                segmentsBySequence.put(header.sequence(), new BufferedSegment(messages, heapBytes));
                addBufferedBytes(heapBytes);
            } else {
                droppedBytes += heapBytes;
            }
        }
    }

    boolean hasSegments() {
        return !segmentsBySequence.isEmpty();
    }

    boolean hasNextSegment() {
        return !segmentsBySequence.isEmpty() && segmentsBySequence.firstKey() <= nextSequence;
    }

    /** {@link #hasNextSegment} must be true. */
    LinkMessage getNextMessage() {
        return getNextSegment().messages.get(appliedMessageCount);
    }

    void markMessageApplied() {
        BufferedSegment segment = getNextSegment();
        if (++appliedMessageCount == segment.messages.size()) {
            unacknowledgedBytes += segment.heapBytes;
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

    private BufferedSegment getNextSegment() {
        return segmentsBySequence.firstEntry().getValue();
    }

    private void removeSegmentsBelow(long endSequence) {
        while (!segmentsBySequence.isEmpty() && segmentsBySequence.firstKey() < endSequence) {
            addBufferedBytes(-segmentsBySequence.pollFirstEntry().getValue().heapBytes);
        }
        appliedMessageCount = 0;
    }

    private void addBufferedBytes(long deltaBytes) {
        long previousChargedBytes = getChargedBytes();
        bufferedBytes += deltaBytes;
        account.addBytes(getChargedBytes() - previousChargedBytes);
    }

    private long getChargedBytes() {
        return bufferedBytes > SendWindow.UNCHARGED_BYTES ? bufferedBytes : 0;
    }

    private long countMissingSegments() {
        return (segmentsBySequence.isEmpty() ? sentEndSequence : segmentsBySequence.firstKey()) - nextSequence;
    }
}
