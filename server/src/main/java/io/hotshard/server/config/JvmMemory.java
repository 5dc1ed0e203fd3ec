package io.hotshard.server.config;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.hotshard.cluster.node.MemorySizes;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;

/** Reads the memory limits of this process. */
public final class JvmMemory {
    private JvmMemory() {}

    public static MemorySizes readSizes() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        // A collector without a separate old generation has no such pool.
        long oldGenerationBytes = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool ->
                        pool.getType() == MemoryType.HEAP && pool.getName().matches(".*(Tenured|Old).*"))
                .mapToLong(pool -> pool.getUsage().getMax())
                .filter(maxBytes -> maxBytes > 0)
                .findFirst()
                .orElse(heapBytes);
        long directBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        return new MemorySizes(
                heapBytes, oldGenerationBytes, directBytes == 0 ? heapBytes : directBytes, readMachineBytes());
    }

    static long readMachineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
