package io.hotshard.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Measures the process's CPU time against what a number of cores could provide. */
final class CpuMeter {
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int coreCount;
    private long startNs = System.nanoTime();
    private long startCpuNs;

    CpuMeter(int coreCount) {
        this.coreCount = coreCount;
        startCpuNs = system.getProcessCpuTime();
    }

    /** Returns the utilization since the previous call, from 0 to 100. */
    int measureBusyPercent() {
        long nowNs = System.nanoTime();
        long cpuNs = system.getProcessCpuTime();
        long percent = 100 * (cpuNs - startCpuNs) / Math.max(1, coreCount * (nowNs - startNs));
        startNs = nowNs;
        startCpuNs = cpuNs;
        return Math.clamp(percent, 0, 100);
    }
}
