package io.hotshard.cluster.directory;

/** The calls per second of all functions whose home is a partition such as event:42. */
public record PartitionRate(String partition, long callsPerSecond) {}
