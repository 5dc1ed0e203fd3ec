package io.hotshard.cluster.node;

import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import java.util.Arrays;

/**
 * The limits of everything that a load can accumulate in a node's heap and in its sockets' direct memory. Rows and request
 * results have settings of their own.
 *
 * @param socketBytes what all {@link SocketPool}s divide
 */
public record MemoryBudget(HeapBudget heap, long socketBytes) {
    /** The HTTP bodies of up to 1 MiB that a node receives at a time. */
    public static final int MAX_LARGE_HTTP_BODY_COUNT = 64;

    private static final long MIB = 1 << 20;

    /** Classes' data, the agent, the application and pooled buffers. */
    private static final long PROCESS_HEAP_BYTES = 48 * MIB;

    /** The caches and spare buffers that a replica keeps after ordinary load. */
    private static final long REPLICA_HEAP_BYTES = 2 * MIB;

    /** Below this, the one unit of work by which each account can exceed its pool outweighs the pools. */
    private static final long MIN_POOLS_BYTES = 64 * MIB;

    /** More would only make slow readers and peers fall further behind. */
    private static final long MAX_SOCKET_BYTES = 400 * MIB;

    private static final int MACHINE_BYTES_PER_SOCKET_BYTE = 8;

    /** One part in so many belongs to no pool. */
    private static final int SLACK_DIVISOR = 4;

    /** Returns about the budget of a server with default options, for code that must not depend on its own JVM. */
    public static MemoryBudget createDefault() {
        return new MemoryBudget(new HeapBudget(HeapBudget.DEFAULT_BYTES), MAX_SOCKET_BYTES);
    }

    /** Throws IllegalArgumentException, with a message for the operator, if the limits do not fit in sizes. */
    public static MemoryBudget deriveBudget(MemorySizes sizes, int replicaCount) {
        return new MemoryBudget(deriveHeapBudget(sizes, replicaCount), deriveSocketBytes(sizes));
    }

    public long getLimitBytes(HeapPool pool) {
        return heap.getLimitBytes(pool);
    }

    public long getLimitBytes(SocketPool pool) {
        return pool.computeLimitBytes(socketBytes);
    }

    /** Full pools fit in the old generation, so the young one stays free for garbage and for what a function allocates. */
    private static HeapBudget deriveHeapBudget(MemorySizes sizes, int replicaCount) {
        long heapBytes = sizes.heapBytes();
        long collectorBytes = Math.max(heapBytes / SLACK_DIVISOR, heapBytes - sizes.oldGenerationBytes());
        long replicaBytes = replicaCount * REPLICA_HEAP_BYTES;
        long reservedBytes = collectorBytes + PROCESS_HEAP_BYTES + replicaBytes;
        HeapBudget budget = new HeapBudget(Math.max(MIN_POOLS_BYTES, heapBytes - reservedBytes));
        long poolBytes = Arrays.stream(HeapPool.values())
                .mapToLong(budget::getLimitBytes)
                .sum();
        if (reservedBytes + poolBytes > heapBytes) {
            throw new IllegalArgumentException("the heap is too small: heapBytes=" + heapBytes
                    + " is less than the sum of collectorBytes=" + collectorBytes + ", processBytes="
                    + PROCESS_HEAP_BYTES
                    + ", poolBytes=" + poolBytes + " and replicaBytes=" + replicaBytes + " for replicaCount="
                    + replicaCount
                    + "; raise -Xmx in HOTSHARD_SERVER_OPTS");
        }
        return budget;
    }

    /** The slack is for TLS, the buffers of reads and of the log, and the allocator's gaps. */
    private static long deriveSocketBytes(MemorySizes sizes) {
        long directBytes = sizes.directBytes();
        long slackBytes = directBytes / SLACK_DIVISOR;
        long httpBodyBytes = MAX_LARGE_HTTP_BODY_COUNT * MIB;
        long availableBytes = directBytes - slackBytes - httpBodyBytes;
        long socketBytes = Math.clamp(
                Math.min(availableBytes, sizes.machineBytes() / MACHINE_BYTES_PER_SOCKET_BYTE),
                MIN_POOLS_BYTES,
                MAX_SOCKET_BYTES);
        long poolBytes = Arrays.stream(SocketPool.values())
                .mapToLong(pool -> pool.computeLimitBytes(socketBytes))
                .sum();
        if (poolBytes > availableBytes) {
            throw new IllegalArgumentException("the direct memory is too small: directBytes=" + directBytes
                    + " is less than the sum of slackBytes=" + slackBytes + ", httpBodyBytes=" + httpBodyBytes
                    + " and poolBytes=" + poolBytes + "; raise -XX:MaxDirectMemorySize in HOTSHARD_SERVER_OPTS");
        }
        return socketBytes;
    }
}
