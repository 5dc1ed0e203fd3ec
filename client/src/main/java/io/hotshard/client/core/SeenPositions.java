package io.hotshard.client.core;

import io.hotshard.protocol.HistoryPosition;

/**
 * What one caller has seen of each shard of one cluster. A call carries its shard's position, and fails if the shard lacks
 * it. Only the client's thread uses it.
 */
public interface SeenPositions {
    /** For calls that depend on no earlier reply. */
    SeenPositions NONE = new SeenPositions() {
        @Override
        public HistoryPosition getPosition(int shardId) {
            return HistoryPosition.NONE;
        }

        @Override
        public void recordPosition(int shardId, HistoryPosition position) {}
    };

    /** Returns whether many concurrent calls use this object, so that their merged reads should carry its positions. */
    default boolean isShared() {
        return false;
    }

    HistoryPosition getPosition(int shardId);

    /** Takes the position of a reply whose leader has the call's position, or reports its loss as accepted. */
    void recordPosition(int shardId, HistoryPosition position);
}
