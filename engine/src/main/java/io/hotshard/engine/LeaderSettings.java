package io.hotshard.engine;

/** The values of an {@link io.hotshard.engine.context.EngineContext} that can change while its replica runs. */
public record LeaderSettings(long resultRetentionMs, int hotBorrowerRowsPerSecond) {}
