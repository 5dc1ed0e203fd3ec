package io.hotshard.cluster.controller;

import io.hotshard.cluster.ControlOptions;
import java.util.HashMap;
import java.util.Map;

/** Delays the moves that the controller starts by itself from a shard whose last move was refused. */
final class MoveBackoff {
    private static final int MAX_DELAY_DOUBLINGS = 7;

    private record Refusals(int refusalCount, long retryTimeMs) {}

    private ControlOptions options;
    private final Map<Integer, Refusals> refusalsByShardId = new HashMap<>();

    MoveBackoff(ControlOptions options) {
        this.options = options;
    }

    void recordRefusal(int sourceShardId, long nowMs) {
        Refusals previous = refusalsByShardId.get(sourceShardId);
        int previousCount = previous == null ? 0 : previous.refusalCount();
        long delayMs = options.getStableSizeDelayMs() << Math.min(previousCount, MAX_DELAY_DOUBLINGS);
        refusalsByShardId.put(sourceShardId, new Refusals(previousCount + 1, nowMs + delayMs));
    }

    boolean hasRefusal(int sourceShardId) {
        return refusalsByShardId.containsKey(sourceShardId);
    }

    boolean canStartMove(int sourceShardId, long nowMs) {
        Refusals refusals = refusalsByShardId.get(sourceShardId);
        return refusals == null || nowMs >= refusals.retryTimeMs();
    }

    void endDelay(int sourceShardId) {
        refusalsByShardId.computeIfPresent(sourceShardId, (_, refusals) -> new Refusals(refusals.refusalCount(), 0));
    }

    void clearRefusals(int sourceShardId) {
        refusalsByShardId.remove(sourceShardId);
    }

    void setOptions(ControlOptions newOptions) {
        options = newOptions;
    }
}
