package io.hotshard.storage.log;

import java.util.ArrayList;
import java.util.List;

/** The term and location of every retained entry. A running log and a recovery update it from the same records. */
final class LogIndex {
    private final List<Segment> segments = new ArrayList<>();

    /** The start position, followed by the first entry of each later term. */
    private final List<LogPosition> termStarts = new ArrayList<>();

    private final List<LogEntry> pinnedEntries = new ArrayList<>();

    private long commitIndex;

    LogIndex(LogPosition startPosition) {
        termStarts.add(startPosition);
    }

    LogPosition getStartPosition() {
        return termStarts.getFirst();
    }

    long getLastIndex() {
        return segments.isEmpty()
                ? getStartPosition().index()
                : segments.getLast().getLastIndex();
    }

    long getCommitIndex() {
        return Math.max(commitIndex, getStartPosition().index());
    }

    LogPosition getLastPosition() {
        return getPosition(getLastIndex());
    }

    LogPosition getPosition(long index) {
        return new LogPosition(getTerm(index), index);
    }

    long getTerm(long index) {
        checkRange(index, getStartPosition().index());
        int termIndex = termStarts.size() - 1;
        while (termStarts.get(termIndex).index() > index) {
            termIndex--;
        }
        return termStarts.get(termIndex).term();
    }

    /** Returns the segments, oldest first. The caller must not modify the list. */
    List<Segment> getSegments() {
        return segments;
    }

    List<LogEntry> getPinnedEntries() {
        return List.copyOf(pinnedEntries);
    }

    Segment findSegment(long index) {
        checkRange(index, getStartPosition().index() + 1);
        int segmentIndex = segments.size() - 1;
        while (segments.get(segmentIndex).getFirstIndex() > index) {
            segmentIndex--;
        }
        return segments.get(segmentIndex);
    }

    long getBytesAfter(long index) {
        long byteCount = 0;
        for (Segment segment : segments.reversed()) {
            if (segment.getLastIndex() <= index) {
                break;
            }
            boolean containsIndex = segment.getFirstIndex() <= index;
            byteCount += segment.getEndOffset() - (containsIndex ? segment.getEntryEndOffset(index) : 0);
        }
        return byteCount;
    }

    /** Returns the size of the segments that {@link #removeSegmentsThrough} would remove. */
    long getSegmentBytesThrough(long index) {
        long byteCount = 0;
        for (Segment segment : segments) {
            if (index <= getStartPosition().index() || segment.getLastIndex() > index) {
                break;
            }
            byteCount += segment.getEndOffset();
        }
        return byteCount;
    }

    /** Starts the segment with this sequence in file, and returns its header. */
    SegmentHeader addSegment(SegmentFile file, long sequence) {
        SegmentHeader header = segments.isEmpty()
                ? new SegmentHeader(sequence, sequence, getLastPosition(), 0)
                : new SegmentHeader(
                        sequence,
                        segments.getFirst().getSequence(),
                        getLastPosition(),
                        segments.getLast().getEndOffset());
        segments.add(new Segment(file, sequence, getLastIndex() + 1));
        return header;
    }

    /** Applies the next record of the last segment. */
    void addRecord(LogRecord record) {
        segments.getLast().addRecord(record);
        if (record.kind() == LogRecord.Kind.COMMIT) {
            commitIndex = record.position().index();
            return;
        }
        if (record.kind() == LogRecord.Kind.TRUNCATION) {
            removeEntriesAfter(record.position());
            return;
        }
        if (record.position().term() != termStarts.getLast().term()) {
            termStarts.add(record.position());
        }
        if (record.type() == LogEntry.PINNED_TYPE) {
            pinnedEntries.add(record.copyEntry());
        }
    }

    /** Removes and returns the oldest segments that have no entry after index, unless they have no entry at all. */
    List<Segment> removeSegmentsThrough(long index) {
        List<Segment> removed = segments.stream()
                .takeWhile(segment -> segment.getLastIndex() <= index)
                .toList();
        if (removed.isEmpty()
                || removed.getLast().getLastIndex() == getStartPosition().index()) {
            return List.of();
        }
        LogPosition startPosition = getPosition(removed.getLast().getLastIndex());
        termStarts.removeIf(termStart -> termStart.index() <= startPosition.index());
        termStarts.addFirst(startPosition);
        pinnedEntries.removeIf(entry -> entry.index() <= startPosition.index());
        segments.subList(0, removed.size()).clear();
        return removed;
    }

    /** Removes and returns all segments of a log without entries. */
    List<Segment> removeEmptySegments() {
        assert getLastIndex() == getStartPosition().index() : "the log has entries through index=" + getLastIndex();
        List<Segment> removed = List.copyOf(segments);
        segments.clear();
        return removed;
    }

    void checkRange(long index, long minIndex) {
        if (index < minIndex || index > getLastIndex()) {
            throw new IllegalStateException("index=" + index + " is outside " + minIndex + ".." + getLastIndex());
        }
    }

    private void removeEntriesAfter(LogPosition position) {
        commitIndex = Math.min(commitIndex, position.index());
        segments.forEach(segment -> segment.removeEntriesAfter(position.index()));
        pinnedEntries.removeIf(entry -> entry.index() > position.index());
        termStarts.removeIf(termStart -> termStart.index() > position.index());
        if (termStarts.isEmpty() || termStarts.getLast().term() != position.term()) {
            // A recovery gets here if the truncation reached into a segment that has since been compacted.
            termStarts.clear();
            termStarts.add(position);
        }
    }
}
