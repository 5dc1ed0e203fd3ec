package io.hotshard.cluster.node;

import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import java.util.Arrays;

/**
 * The limits of everything that a load can accumulate in a node's heap and in its sockets' direct memory. Rows and request
 * results have settings of their own. The socket pools borrow the row memory that is unused, so they shrink on a node whose
 * rows fill its machine. Thread-safe.
 */
public final class MemoryBudget {
    /** The HTTP bodies of up to 1 MiB that a node receives at a time. */
    public static final int MAX_LARGE_HTTP_BODY_COUNT = 64;

    private static final long MIB = 1 << 20;
    private static final long HTTP_BODY_BYTES = MAX_LARGE_HTTP_BODY_COUNT * MIB;

    /** Code, class metadata and stacks. */
    private static final long JVM_BYTES = 256 * MIB;

    /** Classes' data, the agent, the application and pooled buffers. */
    private static final long PROCESS_HEAP_BYTES = 48 * MIB;

    /** The tables and caches that a leader keeps after ordinary load. */
    private static final long MAX_REPLICA_HEAP_BYTES = 2 * MIB;

    /** Their average over many replicas, of which a third lead. */
    private static final long MIN_REPLICA_HEAP_BYTES = MIB;

    /** Below this, the one unit of work by which each account can exceed its pool outweighs the pools. */
    private static final long MIN_POOLS_BYTES = 64 * MIB;

    /** What the socket pools keep on a machine without free memory. */
    private static final long FULL_MACHINE_SOCKET_BYTES = 32 * MIB;

    /** More would only make slow readers and peers fall further behind. */
    private static final long MAX_SOCKET_BYTES = 400 * MIB;

    private static final int MACHINE_BYTES_PER_SOCKET_BYTE = 8;

    /** One part in so many belongs to no pool. */
    private static final int SLACK_DIVISOR = 4;

    private final HeapBudget heap;

    // What all socket pools divide: with full rows, at most, and now.
    private final long minSocketBytes;
    private final long maxSocketBytes;
    private volatile long socketBytes;

    /** Creates a budget whose {@link SocketPool}s always divide socketBytes. */
    public MemoryBudget(HeapBudget heap, long socketBytes) {
        this(heap, socketBytes, socketBytes);
    }

    private MemoryBudget(HeapBudget heap, long minSocketBytes, long maxSocketBytes) {
        this.heap = heap;
        this.minSocketBytes = minSocketBytes;
        this.maxSocketBytes = maxSocketBytes;
        this.socketBytes = maxSocketBytes;
    }

    /** Returns about the budget of a server with default options, for code that must not depend on its own JVM. */
    public static MemoryBudget createDefault() {
        return new MemoryBudget(new HeapBudget(HeapBudget.DEFAULT_BYTES), MAX_SOCKET_BYTES);
    }

    /**
     * Throws IllegalArgumentException, with a message for the operator, if the limits do not fit in sizes.
     *
     * @param dataBytes the sum of the node's limits for rows and request results
     */
    public static MemoryBudget deriveBudget(MemorySizes sizes, int replicaCount, long dataBytes) {
        long maxSocketBytes = deriveSocketBytes(sizes);
        long availableBytes = computeAvailableBytes(sizes.machineBytes(), sizes.heapBytes());
        return new MemoryBudget(
                deriveHeapBudget(sizes, replicaCount),
                Math.clamp(availableBytes - dataBytes, FULL_MACHINE_SOCKET_BYTES, maxSocketBytes),
                maxSocketBytes);
    }

    /** Returns the largest sum of the limits for rows and request results that fits in machineBytes. */
    public static long computeMaxDataBytes(long machineBytes, long heapBytes) {
        return computeAvailableBytes(machineBytes, heapBytes) - FULL_MACHINE_SOCKET_BYTES;
    }

    /** Returns the memory for rows, request results and the socket pools. */
    private static long computeAvailableBytes(long machineBytes, long heapBytes) {
        return Math.max(0, machineBytes - heapBytes - JVM_BYTES - HTTP_BODY_BYTES);
    }

    public HeapBudget getHeap() {
        return heap;
    }

    public long getLimitBytes(HeapPool pool) {
        return heap.getLimitBytes(pool);
    }

    /** The result changes while the node runs. */
    public long getLimitBytes(SocketPool pool) {
        return pool.computeLimitBytes(socketBytes);
    }

    /** Lends unusedRowBytes to the socket pools, in place of the previous value. */
    public void setUnusedRowBytes(long unusedRowBytes) {
        socketBytes = minSocketBytes + Math.clamp(unusedRowBytes, 0, maxSocketBytes - minSocketBytes);
    }

    /** Full pools fit in the old generation, so the young one stays free for garbage and for what a function allocates. */
    private static HeapBudget deriveHeapBudget(MemorySizes sizes, int replicaCount) {
        long heapBytes = sizes.heapBytes();
        long collectorBytes = Math.max(heapBytes / SLACK_DIVISOR, heapBytes - sizes.oldGenerationBytes());
        long usableBytes = heapBytes - collectorBytes;
        long replicaBytes = Math.clamp(
                Math.min(usableBytes / 4, usableBytes - PROCESS_HEAP_BYTES - MIN_POOLS_BYTES),
                replicaCount * MIN_REPLICA_HEAP_BYTES,
                replicaCount * MAX_REPLICA_HEAP_BYTES);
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
        long availableBytes = directBytes - slackBytes - HTTP_BODY_BYTES;
        long socketBytes = Math.clamp(
                Math.min(availableBytes, sizes.machineBytes() / MACHINE_BYTES_PER_SOCKET_BYTE),
                MIN_POOLS_BYTES,
                MAX_SOCKET_BYTES);
        long poolBytes = Arrays.stream(SocketPool.values())
                .mapToLong(pool -> pool.computeLimitBytes(socketBytes))
                .sum();
        if (poolBytes > availableBytes) {
            throw new IllegalArgumentException("the direct memory is too small: directBytes=" + directBytes
                    + " is less than the sum of slackBytes=" + slackBytes + ", httpBodyBytes=" + HTTP_BODY_BYTES
                    + " and poolBytes=" + poolBytes + "; raise -XX:MaxDirectMemorySize in HOTSHARD_SERVER_OPTS");
        }
        return socketBytes;
    }
}
