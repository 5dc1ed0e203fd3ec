package io.hotshard.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Measures the process's CPU time against what its event loops could use. */
final class CpuMeter {
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int loopCount;
    private long startNs = System.nanoTime();
    private long startCpuNs = system.getProcessCpuTime();

    CpuMeter(int loopCount) {
        this.loopCount = loopCount;
    }

    /** Returns the utilization since the previous call, from 0 to 100. */
    int measureBusyPercent() {
        long nowNs = System.nanoTime();
        long cpuNs = system.getProcessCpuTime();
        long percent = 100 * (cpuNs - startCpuNs) / Math.max(1, loopCount * (nowNs - startNs));
        startNs = nowNs;
        startCpuNs = cpuNs;
        return Math.clamp(percent, 0, 100);
    }
}
