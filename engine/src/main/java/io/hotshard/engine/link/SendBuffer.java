package io.hotshard.engine.link;

import io.hotshard.engine.heap.HeapAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** The segments of a link's outgoing stream that the other leader has not acknowledged. */
final class SendBuffer {
    @FunctionalInterface
    interface Transmitter {
        /** Returns false if the network refuses the segment. */
        boolean transmitSegment(long sequence, Segment segment);
    }

    final SendWindow window;

    private final Transmitter transmitter;
    private final BooleanSupplier tryAdmitSegment;
    private final HeapAccount copyAccount;
    private final List<Segment> segments = new ArrayList<>();
    private final RetransmissionDelay retransmissionDelay = new RetransmissionDelay();
    private long firstSequence;
    private long firstUnsentSequence;

    SendBuffer(Transmitter transmitter, BooleanSupplier tryAdmitSegment, FlowControl flowControl) {
        this.window = new SendWindow(flowControl.windowAccount);
        this.tryAdmitSegment = tryAdmitSegment;
        this.copyAccount = flowControl.copyAccount;
        this.transmitter = transmitter;
    }

    long getFirstSequence() {
        return firstSequence;
    }

    long getFirstUnsentSequence() {
        return firstUnsentSequence;
    }

    /** Returns the sequence that the next segment will get. */
    long getEndSequence() {
        return firstSequence + segments.size();
    }

    boolean hasUnsentSegments() {
        return firstUnsentSequence < getEndSequence();
    }

    long prefetchState() {
        return segments.isEmpty() ? 0 : segments.getFirst().maxBytes();
    }

    /** Takes over the charge for the segment's copied bytes. */
    void addSegment(Segment segment) {
        segments.add(segment);
    }

    /** Stops at the first segment that flow control or the network refuses. Returns whether it transmitted any. */
    boolean transmitUnsentSegments() {
        long startSequence = firstUnsentSequence;
        while (hasUnsentSegments() && window.isOpen()) {
            int segmentBytes = getSegment(firstUnsentSequence).maxBytes();
            if ((window.needsCharge(segmentBytes) && !tryAdmitSegment.getAsBoolean())
                    || !transmitSegment(firstUnsentSequence)) {
                break;
            }
            window.addBytes(segmentBytes);
            firstUnsentSequence++;
        }
        return firstUnsentSequence > startSequence;
    }

    /** Repeats the segments that header requests, if they are sent and unacknowledged, and unlikely to be in transit. */
    void retransmitSegments(StreamHeader header, long nowNs) {
        retransmissionDelay.recordAcknowledgement(firstSequence, nowNs);
        long sequence = Math.max(header.acknowledgedSequence(), firstSequence);
        long endSequence = Math.min(header.acknowledgedSequence() + header.missingCount(), firstUnsentSequence);
        if (sequence >= endSequence) {
            return;
        }
        if (!header.hasDroppedSegments()
                && !retransmissionDelay.tryAdmitRepetition(
                        sequence, endSequence, countBytes(sequence, endSequence), nowNs)) {
            return;
        }
        if (window.isExpired()) {
            // The segments must be charged again.
            markAllUnsent();
            return;
        }
        while (sequence < endSequence && transmitSegment(sequence)) {
            sequence++;
        }
    }

    void markAllUnsent() {
        firstUnsentSequence = firstSequence;
        window.removeAllBytes();
    }

    /** Drops the segments below endSequence. Returns false if that leaves the oldest sent segment unacknowledged. */
    boolean acknowledgeSegments(long endSequence) {
        int segmentCount = Math.clamp(endSequence - firstSequence, 0, segments.size());
        for (int index = 0; index < segmentCount; index++) {
            copyAccount.addBytes(-segments.get(index).copiedBytes().length);
            if (firstSequence + index < firstUnsentSequence) {
                window.removeBytes(segments.get(index).maxBytes());
            }
        }
        segments.subList(0, segmentCount).clear();
        firstSequence += segmentCount;
        firstUnsentSequence = Math.max(firstUnsentSequence, firstSequence);
        return segmentCount > 0 || firstSequence == firstUnsentSequence;
    }

    /** Their numbers are not reused, since a segment from before the first contact can still reach any leader. */
    void discardSegments() {
        acknowledgeSegments(firstSequence + segments.size());
    }

    private long countBytes(long startSequence, long endSequence) {
        return LongStream.range(startSequence, endSequence)
                .map(sequence -> getSegment(sequence).maxBytes())
                .sum();
    }

    private boolean transmitSegment(long sequence) {
        return transmitter.transmitSegment(sequence, getSegment(sequence));
    }

    private Segment getSegment(long sequence) {
        return segments.get((int) (sequence - firstSequence));
    }
}
