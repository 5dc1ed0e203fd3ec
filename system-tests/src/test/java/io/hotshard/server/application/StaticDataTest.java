package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.json.RecordJson;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A function accumulates data in a static field. It runs in a separate JVM, whose heap it can fill. */
final class StaticDataTest {
    private static final int CALL_COUNT = 10_000;
    private static final int OUT_OF_MEMORY_EXIT_CODE = 3;

    @TempDir
    private Path directory;

    @Test
    @ExpectedToFail(value = "nothing bounds static data", withExceptions = AssertionFailedError.class)
    void failsCallsBeforeStaticCacheExhaustsHeap() throws IOException, InterruptedException {
        Path jarFile = CounterJar.BASE
                .replaceCode(
                        "public enum Color", "static final List<byte[]> PAGES = new ArrayList<>(); public enum Color")
                .addFunction("cachePage", "PAGES.add(new byte[100_000]);")
                .buildJar(directory);

        int exitCode = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        StaticDataTest.class.getName(),
                        jarFile.toString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();

        if (exitCode != 0 && exitCode != OUT_OF_MEMORY_EXIT_CODE) {
            throw new IllegalStateException("the JVM failed with exitCode=" + exitCode);
        }
        assertEquals(0, exitCode);
    }

    public static void main(String[] arguments) throws IOException {
        Catalog catalog = LoadedApplication.loadFile(Path.of(arguments[0])).catalog();
        for (int index = 0; index < CALL_COUNT; index++) {
            executeCall(catalog, catalog.findFunction("cachePage"));
        }
    }

    private static <A extends Record> void executeCall(Catalog catalog, TransactionFunction<A, ?> function) {
        A arguments = RecordJson.parseRecord(function.getArgumentType(), "{\"id\": 1}");
        catalog.getMonitor().beginExecution(function, Phase.BODY);
        try {
            var _ = function.getBody().execute(null, arguments);
        } catch (ResourceLimitError _) {
            // It fails only this call.
        } finally {
            catalog.getMonitor().endExecution();
        }
    }
}
