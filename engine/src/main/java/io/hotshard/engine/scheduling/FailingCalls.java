package io.hotshard.engine.scheduling;

/** The scheduled calls that have failed and await a retry. lastError is empty if there are none. */
public record FailingCalls(long callCount, String lastError) {}
