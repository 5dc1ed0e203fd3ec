package io.hotshard.kafka;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.client.core.FeedCursor;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.feed.RangeCursor;

/** Compares two cursors of the change feed on the hashes that they share. */
final class CursorOrder {
    private CursorOrder() {}

    /** Returns whether cursorText is after otherText for some hash, and before it for none. False if that is unknown. */
    static boolean isAhead(String cursorText, String otherText) {
        FeedCursor cursor;
        FeedCursor other;
        try {
            cursor = FeedCursor.parseText(cursorText);
            other = FeedCursor.parseText(otherText);
        } catch (InvalidArgumentException e) {
            return false;
        }
        return cursor.clusterId().equals(other.clusterId())
                && hasLaterRange(cursor, other)
                && !hasLaterRange(other, cursor);
    }

    private static boolean hasLaterRange(FeedCursor cursor, FeedCursor other) {
        return cursor.ranges().stream()
                .anyMatch(range -> other.ranges().stream().anyMatch(otherRange -> isLaterRange(range, otherRange)));
    }

    private static boolean isLaterRange(RangeCursor cursor, RangeCursor other) {
        if (cursor.intersectWith(other.range()) == null || !hasOwnerPosition(cursor) || !hasOwnerPosition(other)) {
            return false;
        }
        HistoryPosition position = cursor.position();
        HistoryPosition otherPosition = other.position();
        if (cursor.range().shardId() != other.range().shardId()) {
            // A move raises the destination's ID counter to the source's.
            return position.lastId() > otherPosition.lastId();
        }
        boolean isSameHistory = position.term() != otherPosition.term() || position.isInSameTerm(otherPosition);
        return isSameHistory && position.isAfter(otherPosition);
    }

    private static boolean hasOwnerPosition(RangeCursor cursor) {
        return cursor.handoff() == null && !cursor.isUnlocated();
    }
}
