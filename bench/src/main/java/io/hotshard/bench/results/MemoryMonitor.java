package io.hotshard.bench.results;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cluster.ShardStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Tracks the peak memory of a local cluster's nodes, both as they report it and as the kernel does. */
final class MemoryMonitor implements AutoCloseable {
    private static final long MIB = 1024 * 1024;
    /** The largest Java heap, plus the JVM's code, stacks and buffers. */
    private static final long MAX_OTHER_BYTES = 1536 * MIB;

    private static final int SAMPLE_INTERVAL_MS = 250;
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(30);

    private final LocalCluster cluster;
    private final long budgetBytes;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong peakResultBytes = new AtomicLong();
    private final AtomicLong peakResidentBytes = new AtomicLong();

    MemoryMonitor(LocalCluster cluster, long budgetBytes) {
        this.cluster = cluster;
        this.budgetBytes = budgetBytes;
    }

    MemoryMonitor startSampling() {
        var _ = sampler.scheduleWithFixedDelay(this::sampleNodes, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
        return this;
    }

    String describePeaks() {
        return "peak per node: results " + peakResultBytes.get() / MIB + " of " + budgetBytes / MIB + " MiB, process "
                + peakResidentBytes.get() / MIB + " MiB";
    }

    List<String> findViolations() {
        List<String> violations = new ArrayList<>();
        if (peakResultBytes.get() == 0 || peakResidentBytes.get() == 0) {
            violations.add("no node's memory could be sampled");
        }
        if (peakResultBytes.get() > budgetBytes) {
            violations.add("results used " + peakResultBytes + " bytes of resultMemoryBytes=" + budgetBytes);
        }
        if (peakResidentBytes.get() > budgetBytes + MAX_OTHER_BYTES) {
            violations.add("a process used " + peakResidentBytes + " bytes, more than resultMemoryBytes=" + budgetBytes
                    + " plus " + MAX_OTHER_BYTES);
        }
        return violations;
    }

    /** Returns whether every node, all of which must run, comes to be within the budget itself. */
    boolean waitUntilWithinBudget() throws IOException {
        long deadlineNs = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
        for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
            while (readResultBytes(nodeId) > budgetBytes) {
                if (System.nanoTime() - deadlineNs > 0) {
                    return false;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS));
            }
        }
        return true;
    }

    @Override
    public void close() {
        sampler.close();
    }

    private void sampleNodes() {
        for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
            try {
                Optional<ProcessHandle> process = cluster.findProcess(nodeId);
                if (process.isPresent()) {
                    peakResidentBytes.accumulateAndGet(readPeakResidentBytes(process.get()), Math::max);
                    peakResultBytes.accumulateAndGet(readResultBytes(nodeId), Math::max);
                }
            } catch (IOException _) {
                // The check kills and restarts nodes.
            }
        }
    }

    private long readResultBytes(int nodeId) throws IOException {
        return cluster.getAdminClient().getNodeStatus(nodeId).shards().stream()
                .mapToLong(ShardStatus::resultMemoryBytes)
                .max()
                .orElse(0);
    }

    private static long readPeakResidentBytes(ProcessHandle process) throws IOException {
        return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
                .sum();
    }
}
