package io.hotshard.engine.link;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Orders the segments of one leader's incoming stream, drops duplicates and detects gaps. */
final class ReceiveBuffer {
    private static final long NO_REQUEST = -1;

    private final NavigableMap<Long, List<LinkMessage>> segmentsBySequence = new TreeMap<>();
    private long nextSequence;

    /** The other leader has sent all segments below this. */
    private long sentEndSequence;

    /** The start of the gap whose retransmission has been requested. */
    private long requestedSequence = NO_REQUEST;

    long getNextSequence() {
        return nextSequence;
    }

    void addFrame(StreamHeader header, List<LinkMessage> messages) {
        if (header.firstRetainedSequence() > nextSequence) {
            nextSequence = header.firstRetainedSequence();
            segmentsBySequence.headMap(nextSequence).clear();
        }
        sentEndSequence = Math.max(sentEndSequence, header.sequence());
        if (!messages.isEmpty() && header.sequence() >= nextSequence) {
            segmentsBySequence.put(header.sequence(), messages);
        }
    }

    boolean hasNextSegment() {
        return !segmentsBySequence.isEmpty() && segmentsBySequence.firstKey() <= nextSequence;
    }

    List<LinkMessage> takeNextSegment() {
        nextSequence++;
        return segmentsBySequence.pollFirstEntry().getValue();
    }

    boolean hasGap() {
        return countMissingSegments() > 0;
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

    void renewRequest() {
        requestedSequence = NO_REQUEST;
    }

    private long countMissingSegments() {
        return (segmentsBySequence.isEmpty() ? sentEndSequence : segmentsBySequence.firstKey()) - nextSequence;
    }
}
