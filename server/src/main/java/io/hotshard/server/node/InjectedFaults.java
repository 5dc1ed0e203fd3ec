package io.hotshard.server.node;

import io.hotshard.client.net.SystemClock;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** The faults that an administrator has injected into this node to rehearse them. Each ends by itself. Thread-safe. */
public final class InjectedFaults {
    private static final long NEVER_INJECTED = Long.MIN_VALUE;

    private record NetworkDelay(long peerDelayNs, IntPredicate isDelayedNodeId, long clientDelayNs, long endNs) {}

    private volatile NetworkDelay networkDelay = new NetworkDelay(0, _ -> false, 0, NEVER_INJECTED);
    private volatile long partitionEndNs = NEVER_INJECTED;
    private volatile long slowDiskEndNs = NEVER_INJECTED;
    private volatile long diskDelayNs;

    /** Drops all frames to and from other nodes. The connections stay open, and clients still reach this node. */
    public void startPartition(long durationMs) {
        partitionEndNs = computeEndNs(durationMs);
    }

    /** Delays each disk task of every replica by delayMs. */
    public void startSlowDisk(long delayMs, long durationMs) {
        diskDelayNs = TimeUnit.MILLISECONDS.toNanos(delayMs);
        slowDiskEndNs = computeEndNs(durationMs);
    }

    /** Delays the frames that arrive from the nodes that pass isDelayedNodeId by peerDelayUs, and those of clients by clientDelayUs. */
    public void startNetworkDelay(long peerDelayUs, IntPredicate isDelayedNodeId, long clientDelayUs, long durationMs) {
        networkDelay = new NetworkDelay(
                TimeUnit.MICROSECONDS.toNanos(peerDelayUs),
                isDelayedNodeId,
                TimeUnit.MICROSECONDS.toNanos(clientDelayUs),
                computeEndNs(durationMs));
    }

    long getPeerDelayNs(int senderNodeId) {
        NetworkDelay delay = networkDelay;
        return isActive(delay.endNs) && delay.isDelayedNodeId.test(senderNodeId) ? delay.peerDelayNs : 0;
    }

    long getClientDelayNs() {
        NetworkDelay delay = networkDelay;
        return isActive(delay.endNs) ? delay.clientDelayNs : 0;
    }

    boolean isPartitioned() {
        return isActive(partitionEndNs);
    }

    /** Returns a view of disk that {@link #startSlowDisk} affects. */
    Disk wrapDisk(Disk disk) {
        return new Disk() {
            @Override
            public FileSystem getFileSystem() {
                return disk.getFileSystem();
            }

            @Override
            public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
                disk.submit(queue, isActive(slowDiskEndNs) ? delayTask(task) : task, onCompleted);
            }
        };
    }

    <T> Disk.Task<T> delayTask(Disk.Task<T> task) {
        return files -> {
            long endNs = Math.min(slowDiskEndNs, SystemClock.INSTANCE.getMonotonicNs() + diskDelayNs);
            while (isActive(endNs)) {
                LockSupport.parkNanos(endNs - SystemClock.INSTANCE.getMonotonicNs());
            }
            return task.run(files);
        };
    }

    private static boolean isActive(long endNs) {
        return endNs != NEVER_INJECTED && SystemClock.INSTANCE.getMonotonicNs() < endNs;
    }

    private static long computeEndNs(long durationMs) {
        return SystemClock.INSTANCE.getMonotonicNs() + TimeUnit.MILLISECONDS.toNanos(durationMs);
    }
}
