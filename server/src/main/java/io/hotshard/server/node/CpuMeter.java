package io.hotshard.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Measures CPU time against what a number of cores could provide. */
final class CpuMeter {
    private final LongSupplier cpuTimeNs;
    private final int coreCount;
    private long startNs = System.nanoTime();
    private long startCpuNs;

    private CpuMeter(LongSupplier cpuTimeNs, int coreCount) {
        this.cpuTimeNs = cpuTimeNs;
        this.coreCount = coreCount;
        startCpuNs = cpuTimeNs.getAsLong();
    }

    static CpuMeter createForProcess(int coreCount) {
        return new CpuMeter(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime, coreCount);
    }

    static CpuMeter createForThread(Thread thread) {
        return new CpuMeter(() -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()), 1);
    }

    /** Returns the utilization since the previous call, from 0 to 100. */
    int measureBusyPercent() {
        long nowNs = System.nanoTime();
        long cpuNs = cpuTimeNs.getAsLong();
        long percent = 100 * (cpuNs - startCpuNs) / Math.max(1, coreCount * (nowNs - startNs));
        startNs = nowNs;
        startCpuNs = cpuNs;
        return Math.clamp(percent, 0, 100);
    }
}
