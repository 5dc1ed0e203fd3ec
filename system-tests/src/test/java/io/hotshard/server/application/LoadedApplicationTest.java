package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.node.FatalFailures;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LoadedApplicationTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            System.exit(1);                                            | java.lang.System.exit
            java.util.function.IntConsumer exit = System::exit;        | java.lang.System.exit
            new Thread(() -> {}).start();                              | must not use threads
            List.of(1).parallelStream().count();                       | must not use threads
            try { Thread.sleep(1); } catch (InterruptedException e) {} | java.lang.Thread.sleep
            new Object() { void run() { new java.io.File("a").delete(); } }.run(); | must not perform I/O
            """)
    void refusesForbiddenReference(String statements, String expectedText) {
        assertRefused(CounterJar.BASE.addFunction("run", statements), expectedText);
    }

    /** Every node loads a deployed jar at the same time, and again after a restart. */
    @Test
    void findsTheJarsOwnServiceProviders() throws IOException {
        Path jarFile = CounterJar.BASE
                .replaceCode(
                        "public enum Color",
                        "public interface Pricing {} public static class FlatPricing implements Pricing {} public enum Color")
                .addFunction("run", "java.util.ServiceLoader.load(Pricing.class).findFirst().orElseThrow();")
                .buildJar(directory);
        try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
            Files.writeString(jar.getPath("META-INF/services/Counters$Pricing"), "Counters$FlatPricing\n");
        }
        Catalog catalog = LoadedApplication.loadFile(jarFile).catalog();

        assertEquals(
                Result.ok(),
                ExecutionGuard.runInitialization(
                        getClass().getClassLoader(), () -> executeBody(catalog.findFunction("run"))));
    }

    /** The initializer exceeds the allocation limit of a call, but not that of an application's initialization. */
    @Test
    void initializesReflectivelyLoadedClassOutsideTheLimitsOfACall() throws IOException {
        Catalog catalog = CounterJar.BASE
                .replaceCode(
                        "public final class Counters",
                        "class Prices { static int size = new byte[129 << 20].length; } public final class Counters")
                .addFunction(
                        "run",
                        "try { Class.forName(\"Prices\"); } catch (ClassNotFoundException e) { throw new IllegalStateException(e); }")
                .loadCatalog(directory);
        try {
            execute(catalog, "run", () -> {});
        } catch (ResourceLimitError _) {
            // The first call may exceed its limits, but the class must remain usable.
        }

        assertDoesNotThrow(() -> ExecutionGuard.runInitialization(
                getClass().getClassLoader(), () -> executeBody(catalog.findFunction("run"))));
    }

    @Test
    void restoresLimitsOfCallAfterFailedClassInitializer() throws IOException {
        Catalog catalog = CounterJar.BASE
                .replaceCode("public final class Counters", """
                        class Plugin {
                            static int version;
                            static {
                                try { Integer.parseInt("caught"); } catch (NumberFormatException e) { version = 1; }
                                if (version == 1) throw new IllegalStateException();
                            }
                        }
                        public final class Counters""")
                .addFunction("run", """
                        try { Class.forName("Plugin"); } catch (ClassNotFoundException | ExceptionInInitializerError e) {}
                        byte[] bytes = new byte[129 << 20];""")
                .loadCatalog(directory);

        assertThrows(ResourceLimitError.class, () -> execute(catalog, "run", () -> {}));
    }

    @Test
    void callsNoMethodOfStaticDataDuringLoad() throws IOException {
        assertRunsFunction(CounterJar.BASE
                .replaceCode("public enum Color", """
                        static int accessCount;
                        static final List<String> NAMES = Collections.unmodifiableList(new AbstractList<String>() {
                            public int size() { accessCount++; return 1; }
                            public String get(int index) { accessCount++; return "name"; }
                        });
                        public enum Color""")
                .addFunction("run", "if (accessCount != 0) throw new IllegalStateException();"));
    }

    @Test
    void loadsMethodThatHasNoRoomForOperandChecks() throws IOException {
        assertRunsFunction(CounterJar.BASE.addFunction(
                "run", "var number = java.math.BigInteger.ONE;" + "number.multiply(number);".repeat(7000)));
    }

    @Test
    void loadsMethodThatHasNoRoomForArrayCharges() throws IOException {
        assertRunsFunction(CounterJar.BASE
                .replaceCode(
                        "public enum Color",
                        "static final int[][] ROWS = {" + "{1},".repeat(4500) + "}; public enum Color")
                .addFunction("run", "if (ROWS[4499][0] != 1) throw new IllegalStateException();"));
    }

    @Test
    void letsAMethodNamedGenerateReturnNull() throws IOException {
        Catalog catalog = CounterJar.BASE
                .replaceCode(
                        "public enum Color",
                        "static java.util.stream.Stream<String> generate() { return null; } public enum Color")
                .addFunction("run", "if (generate() != null) throw new IllegalStateException();")
                .loadCatalog(directory);

        assertEquals(
                Result.ok(),
                ExecutionGuard.runInitialization(
                        getClass().getClassLoader(), () -> executeBody(catalog.findFunction("run"))));
    }

    @Test
    void doesNotHaltForInitializerThatExhaustsHeap() throws Exception {
        byte[] jar = Files.readAllBytes(CounterJar.BASE
                .replaceCode(
                        "public enum Color",
                        "static { if (true) throw new OutOfMemoryError(\"heap\"); } public enum Color")
                .buildJar(directory));
        var failure = assertThrows(ConfigurationException.class, () -> LoadedApplication.loadJar(jar, 1));
        assertTrue(failure.getMessage().contains("OutOfMemoryError"), failure.getMessage());

        List<Throwable> reportedFailures = new ArrayList<>();
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, reported) -> reportedFailures.add(reported))
                .start(() -> FatalFailures.reportIfOutOfMemory(failure))
                .join();
        assertEquals(List.of(), reportedFailures);
    }

    @Test
    void refusesInitializerThatThrowsOrAllocatesWithoutBound() {
        assertRefused(CounterJar.BASE.replaceCode("defineLendable(1,", "defineLendable(0,"), "id=0 of table counters");
        assertRefused(
                CounterJar.BASE.replaceCode("public enum Color", "static long[] cache = new long[1 << 30]; enum Color"),
                "allocated more than");
    }

    @Test
    void refusesFileThatIsNoJar() {
        assertThrows(ConfigurationException.class, () -> LoadedApplication.loadJar(new byte[100], 1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            while (true) {}                                                          | CPU time
            while (true) { try { while (true) {} } catch (Throwable e) {} }          | CPU time
            try { while (true) {} } catch (Throwable e) {}                           | CPU time
            recurse(100, 2);                                                         | CPU time
            java.util.stream.LongStream.iterate(0, n -> n + 1).sum();                | CPU time
            long[] a = new long[100000]; while (true) { Arrays.fill(a, id); }        | CPU time
            byte[] a = new byte[65 << 20]; byte[] b = new byte[65 << 20];            | allocated more than 128 MiB
            long[] a = new long[Integer.MAX_VALUE];                                  | allocated more than 128 MiB
            long[][] a = new long[100000][100000];                                   | allocated more than 128 MiB
            new ArrayList<>(Integer.MAX_VALUE - 8);                                  | allocated more than 128 MiB
            String s = "ab"; while (true) s = s + s;                                 | more than
            """)
    void stopsRunawayExecutionAndAllowsTheNext(String statements, String expectedText) throws IOException {
        Catalog catalog = CounterJar.BASE
                .addFunction("run", statements)
                .addFunction("count", "recurse(10, 2);")
                .loadCatalog(directory);
        ResourceLimitError error = assertThrows(ResourceLimitError.class, () -> execute(catalog, "run", () -> {}));
        assertTrue(error.getMessage().contains(expectedText), error.getMessage());
        assertEquals(Result.ok(), execute(catalog, "count", () -> {}));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "byte[][] a = new byte[4200][4200];",
                "byte[] a = new byte[60000]; for (int n = 0; n < 580; n++) a = Arrays.copyOf(a, a.length);",
                "byte[] a = Arrays.copyOf(new byte[1], 34 << 20);",
                "StringBuilder a = new StringBuilder(34 << 20);",
                "Object[] a = new Object[17 << 20];",
                "for (int n = 0; n < 100; n++) new java.util.HashMap<>(1 << 20);"
            })
    void chargesArraysNoMoreThanTheirSize(String statements) throws IOException {
        Catalog catalog = CounterJar.BASE.addFunction("run", statements).loadCatalog(directory);
        try {
            assertEquals(Result.ok(), execute(catalog, "run", () -> {}));
        } catch (ResourceLimitError error) {
            // A slow machine can take that long to zero the memory.
            assertTrue(error.getMessage().contains("CPU time"), error.getMessage());
        }
    }

    @Test
    void doesNotChargeForPause() throws IOException {
        Catalog catalog =
                CounterJar.BASE.addFunction("count", "recurse(15, 2);").loadCatalog(directory);
        assertEquals(Result.ok(), execute(catalog, "count", () -> LockSupport.parkNanos(400_000_000)));
    }

    private void assertRunsFunction(CounterJar jar) throws IOException {
        Catalog catalog = jar.loadCatalog(directory);
        assertEquals(
                Result.ok(),
                ExecutionGuard.runInitialization(
                        getClass().getClassLoader(), () -> executeBody(catalog.findFunction("run"))));
    }

    private void assertRefused(CounterJar jar, String expectedText) {
        ConfigurationException error = assertThrows(ConfigurationException.class, () -> jar.loadCatalog(directory));
        assertTrue(error.getMessage().contains(expectedText), error.getMessage());
    }

    /** Runs prelude and then a function that does not use its context, as one execution. */
    private static Result<?> execute(Catalog catalog, String functionName, Runnable prelude) {
        FunctionMonitor monitor = catalog.getMonitor();
        monitor.beginExecution(catalog.findFunction(functionName), Phase.BODY);
        try {
            prelude.run();
            Result<?> result = executeBody(catalog.findFunction(functionName));
            monitor.checkLimits();
            return result;
        } finally {
            monitor.endExecution();
        }
    }

    private static <A extends Record> Result<?> executeBody(TransactionFunction<A, ?> function) {
        return function.getBody().execute(null, RecordJson.parseRecord(function.getArgumentType(), "{\"id\": 1}"));
    }
}
