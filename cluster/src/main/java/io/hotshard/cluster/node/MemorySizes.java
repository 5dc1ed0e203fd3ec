package io.hotshard.cluster.node;

/**
 * The memory that a process can use.
 *
 * @param heapBytes the maximum of the heap
 * @param oldGenerationBytes the part of the heap that can hold long-lived objects
 * @param directBytes the JVM's limit of direct memory
 * @param machineBytes the memory of the machine or the container
 */
public record MemorySizes(long heapBytes, long oldGenerationBytes, long directBytes, long machineBytes) {}
