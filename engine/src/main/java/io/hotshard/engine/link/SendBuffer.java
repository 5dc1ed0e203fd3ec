package io.hotshard.engine.link;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The segments of a link's outgoing stream that the other leader has not acknowledged. */
final class SendBuffer {

    private final ShardLink link;
    private final SendWindow window;
    private final FlowControl flowControl;

    /** Null until the first gap. */
    private @Nullable RetransmissionDelay retransmissionDelay;

    private @Nullable StreamSegment firstSegment;
    private @Nullable StreamSegment firstUnsentSegment;
    private @Nullable StreamSegment lastSegment;
    private long firstSequence;
    private long firstUnsentSequence;
    private long endSequence;

    SendBuffer(ShardLink link, SendWindow window, FlowControl flowControl) {
        this.link = link;
        this.window = window;
        this.flowControl = flowControl;
    }

    long getFirstSequence() {
        return firstSequence;
    }

    long getFirstUnsentSequence() {
        return firstUnsentSequence;
    }

    /** Returns the sequence that the next segment will get. */
    long getEndSequence() {
        return endSequence;
    }

    boolean hasUnsentSegments() {
        return firstUnsentSequence < getEndSequence();
    }

    long prefetchState() {
        return firstSegment == null ? 0 : firstSegment.maxBytes;
    }

    /** Takes over the charge for the segment's copied bytes. */
    void addSegment(StreamSegment segment) {
        if (lastSegment == null) {
            firstSegment = segment;
        } else {
            lastSegment.next = segment;
        }
        lastSegment = segment;
        if (firstUnsentSequence == endSequence++) {
            firstUnsentSegment = segment;
        }
    }

    /** Stops at the first segment that flow control or the network refuses. Returns whether it transmitted any. */
    boolean transmitUnsentSegments() {
        long startSequence = firstUnsentSequence;
        for (StreamSegment segment = firstUnsentSegment; segment != null && window.isOpen(); segment = segment.next) {
            if ((window.needsCharge(segment.maxBytes) && !flowControl.tryAdmitSegment(link))
                    || !link.transmitSegment(firstUnsentSequence, segment)) {
                break;
            }
            window.addBytes(segment.maxBytes);
            firstUnsentSequence++;
            firstUnsentSegment = segment.next;
        }
        return firstUnsentSequence > startSequence;
    }

    /** Follows {@link #acknowledgeSegments}. Repeats the sent segments that header requests, unless they may be in transit. */
    void retransmitSegments(StreamHeader header, long nowNs) {
        if (retransmissionDelay != null) {
            retransmissionDelay.recordAcknowledgement(firstSequence, nowNs);
        }
        long gapEndSequence = Math.min(header.acknowledgedSequence() + header.missingCount(), firstUnsentSequence);
        if (firstSegment == null || firstSequence >= gapEndSequence) {
            return;
        }
        if (retransmissionDelay == null) {
            retransmissionDelay = new RetransmissionDelay();
        }
        if (!header.hasDroppedSegments()
                && !retransmissionDelay.tryAdmitRepetition(
                        firstSequence, gapEndSequence, countBytes(gapEndSequence - firstSequence), nowNs)) {
            return;
        }
        if (window.isExpired()) {
            // The segments must be charged again.
            markAllUnsent();
            return;
        }
        StreamSegment segment = firstSegment;
        for (long sequence = firstSequence;
                segment != null && sequence < gapEndSequence && link.transmitSegment(sequence, segment);
                sequence++) {
            segment = segment.next;
        }
    }

    void markAllUnsent() {
        firstUnsentSequence = firstSequence;
        firstUnsentSegment = firstSegment;
        window.removeAllBytes();
    }

    /** Drops the segments below acknowledgedSequence. Returns false if that leaves the oldest sent segment unacknowledged. */
    boolean acknowledgeSegments(long acknowledgedSequence) {
        long startSequence = firstSequence;
        for (StreamSegment segment = firstSegment;
                segment != null && firstSequence < acknowledgedSequence;
                segment = firstSegment) {
            flowControl.copyAccount.addBytes(-segment.copiedByteCount);
            if (firstSequence++ < firstUnsentSequence) {
                window.removeBytes(segment.maxBytes);
            }
            firstSegment = segment.next;
            // A dead segment in the old generation would otherwise keep all its successors alive.
            segment.next = null;
        }
        if (firstSegment == null) {
            lastSegment = null;
        }
        if (firstUnsentSequence < firstSequence) {
            firstUnsentSequence = firstSequence;
            firstUnsentSegment = firstSegment;
        }
        return firstSequence > startSequence || firstSequence == firstUnsentSequence;
    }

    /** Their numbers are not reused, since a segment from before the first contact can still reach any leader. */
    void discardSegments() {
        acknowledgeSegments(endSequence);
    }

    /** Returns what the segments have charged to {@link FlowControl#copyAccount}. */
    long countCopiedBytes() {
        return streamSegments().mapToLong(segment -> segment.copiedByteCount).sum();
    }

    void checkInvariants() {
        assert firstSequence <= firstUnsentSequence && firstUnsentSequence <= endSequence
                : "firstUnsentSequence=" + firstUnsentSequence + " is outside " + firstSequence + " to " + endSequence;
        assert streamSegments().count() == endSequence - firstSequence
                : "the segments are not those from firstSequence=" + firstSequence + " to endSequence=" + endSequence;
        long sentBytes = countBytes(firstUnsentSequence - firstSequence);
        assert sentBytes == window.getBytesInFlight()
                : "sentBytes=" + sentBytes + " differs from bytesInFlight=" + window.getBytesInFlight();
    }

    private Stream<StreamSegment> streamSegments() {
        return Stream.iterate(firstSegment, Objects::nonNull, segment -> segment.next);
    }

    private long countBytes(long segmentCount) {
        return streamSegments()
                .limit(segmentCount)
                .mapToLong(segment -> segment.maxBytes)
                .sum();
    }
}
