package io.hotshard.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FunctionMonitorTest {
    /** Holds arguments[0] MiB, asks for arguments[1] MiB, and exits with 10 if others are blamed, or else with 20. */
    public static final class Allocator {
        private static final int BLOCK_BYTES = 64 * 1024;

        public static void main(String[] arguments) {
            List<Object> blocks = new ArrayList<>();
            while ((long) blocks.size() * BLOCK_BYTES < Long.parseLong(arguments[0]) << 20) {
                blocks.add(new byte[BLOCK_BYTES]);
            }
            try {
                blocks.add(new byte[Integer.parseInt(arguments[1]) << 20]);
            } catch (OutOfMemoryError error) {
                System.exit(FunctionMonitor.NONE.isHeapExhaustedByOthers(error) ? 10 : 20);
            } finally {
                Reference.reachabilityFence(blocks);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"110, 16, 10", "30, 1000, 20"})
    void blamesOthersOnlyIfHeapIsFull(String heldMib, String requestedMib, int expectedExitCode) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+UseSerialGC",
                        "--class-path=" + System.getProperty("java.class.path"),
                        Allocator.class.getName(),
                        heldMib,
                        requestedMib)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(expectedExitCode, process.waitFor(), output);
    }
}
