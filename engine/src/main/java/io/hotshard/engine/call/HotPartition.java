package io.hotshard.engine.call;

/** A partition such as event:42. */
public record HotPartition(String partition, long callsPerSecond) {}
