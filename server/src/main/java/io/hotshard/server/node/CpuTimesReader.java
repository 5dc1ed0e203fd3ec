package io.hotshard.server.node;

import com.sun.management.OperatingSystemMXBean;
import io.hotshard.server.node.CpuTimes.LoopTimes;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.StringTokenizer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Reads {@link CpuTimes} from Linux's /proc. A time that the kernel does not report is 0. */
final class CpuTimesReader {
    /** The first line is "cpu user nice system idle iowait irq softirq steal ...", in ticks. */
    private static final Path MACHINE_FILE = Path.of("/proc/stat");

    private static final long TICK_NS = 10_000_000;
    /** Starts with the calling thread's run time and wait time, in nanoseconds. */
    private static final Path THREAD_FILE = Path.of("/proc/thread-self/schedstat");

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final List<Path> loopFiles;

    /** Blocks until each of loops has run a task. */
    CpuTimesReader(List<? extends Executor> loops) {
        loopFiles = loops.stream()
                .map(loop -> CompletableFuture.supplyAsync(CpuTimesReader::resolveThreadFile, loop)
                        .join())
                .toList();
    }

    CpuTimes readTimes() {
        long[] ticks = readNumbers(MACHINE_FILE, 8);
        return new CpuTimes(
                System.nanoTime(),
                system.getProcessCpuTime(),
                TICK_NS * (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]),
                TICK_NS * ticks[7],
                TICK_NS * (ticks[3] + ticks[4]),
                loopFiles.stream()
                        .map(file -> readNumbers(file, 2))
                        .map(timesNs -> new LoopTimes(timesNs[0], timesNs[1]))
                        .toList());
    }

    private static Path resolveThreadFile() {
        try {
            return THREAD_FILE.toRealPath();
        } catch (IOException _) {
            return THREAD_FILE;
        }
    }

    private static long[] readNumbers(Path file, int numberCount) {
        long[] numbers = new long[numberCount];
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            StringTokenizer fields = new StringTokenizer(
                    Objects.requireNonNullElse(reader.readLine(), "").replace("cpu", ""));
            for (int index = 0; index < numberCount && fields.hasMoreTokens(); index++) {
                numbers[index] = Long.parseUnsignedLong(fields.nextToken());
            }
            return numbers;
        } catch (IOException _) {
            return numbers;
        }
    }
}
