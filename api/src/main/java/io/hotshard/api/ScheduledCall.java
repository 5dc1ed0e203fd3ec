package io.hotshard.api;

/** Identifies a call made by {@link TransactionContext#schedule}. A row can store it, to cancel the call later. */
public record ScheduledCall(long timeMs, long callId) {}
