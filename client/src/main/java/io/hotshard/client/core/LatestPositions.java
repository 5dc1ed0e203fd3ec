package io.hotshard.client.core;

import io.hotshard.protocol.HistoryPosition;
import java.util.ArrayList;
import java.util.List;

/** Keeps the latest position of each shard. */
public final class LatestPositions implements SeenPositions {
    private final List<HistoryPosition> positionsByShardId = new ArrayList<>();

    @Override
    public boolean isShared() {
        return true;
    }

    @Override
    public HistoryPosition getPosition(int shardId) {
        return shardId < positionsByShardId.size() ? positionsByShardId.get(shardId) : HistoryPosition.NONE;
    }

    @Override
    public void recordPosition(int shardId, HistoryPosition position) {
        if (position.isAfter(getPosition(shardId))) {
            while (positionsByShardId.size() <= shardId) {
                positionsByShardId.add(HistoryPosition.NONE);
            }
            positionsByShardId.set(shardId, position);
        }
    }
}
