package io.hotshard.bench.executor;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Sums the CPU time and the allocation of actions. Garbage collection runs on another thread, and is not counted. */
final class CostMeter {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private long cpuNs;
    private long allocatedBytes;

    void measureAction(Runnable action) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNs = THREADS.getCurrentThreadCpuTime();
        action.run();
        cpuNs += THREADS.getCurrentThreadCpuTime() - startNs;
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }

    void resetTotals() {
        cpuNs = 0;
        allocatedBytes = 0;
    }

    long getCpuNs() {
        return cpuNs;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }
}
