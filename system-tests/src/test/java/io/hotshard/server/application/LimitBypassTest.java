package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Since;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.json.RecordJson;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Functions that reach other threads, wait, or allocate in one instruction or JDK call. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public final class LimitBypassTest {
    record Item(int id, @Since(1) int count) {}

    record Items(List<Item> items) {}

    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private static final CounterJar JAR = CounterJar.BASE
            .replaceCode(
                    "import java.util.*;",
                    "import java.util.*; import java.util.concurrent.*; import java.util.stream.*; import java.io.*;")
            .replaceCode("public enum Color", """
                    static final List<Integer> NUMBERS = IntStream.range(0, 2000).boxed().toList();
                    static final Set<Thread> THREADS = Collections.synchronizedSet(new HashSet<>());
                    static int recordThread(int value) { THREADS.add(Thread.currentThread()); recurse(10, 2); return value; }
                    static void check(boolean condition) { if (!condition) throw new AssertionError(); }
                    static class Numbers extends ArrayList<Integer> {
                        Numbers() { super(NUMBERS); }
                        public boolean removeAll(Collection<?> other) { return ((List<?>) other).get(1).equals(1); }
                    }
                    static <V> RecursiveTask<V> createTask(java.util.function.Supplier<V> body) {
                        return new RecursiveTask<>() { protected V compute() { return body.get(); } };
                    }
                    static class Gathering {
                        static final Gatherer<Integer, ?, Integer> GATHERER = Gatherers.mapConcurrent(2, Counters::recordThread);
                    }
                    static class Initialization {
                        static final boolean IS_PARALLEL = StreamSupport.stream(NUMBERS.spliterator(), true).isParallel();
                        static final List<Integer> RESULTS = NUMBERS.stream().gather(Gathering.GATHERER).toList();
                    }
                    static class Graph extends RecursiveAction {
                        protected void compute() {
                            var price = createTask(() -> 100);
                            var total = createTask(() -> price.join() + 5);
                            invokeAll(List.of(total, price));
                            check(total.join() == 105);
                        }
                    }
                    static class Countdown extends RecursiveTask<Integer> {
                        static final Map<Integer, Object> TASKS = new ConcurrentHashMap<>();
                        final int depth;
                        Countdown(int depth) { this.depth = depth; }
                        protected Integer compute() {
                            if (depth == 0) return 0;
                            return 1 + ((Countdown) TASKS.computeIfAbsent(depth * 1024, _ -> new Countdown(depth - 1).fork())).join();
                        }
                    }
                    public enum Color""");

    @TempDir
    private Path directory;

    /** A jar's function calls this, which stands for the server's log. */
    public static void waitInServerCode() throws InterruptedException {
        Thread.sleep(400);
    }

    @Test
    void doesNotChargeWaitInServerCode() throws IOException {
        executeCall(loadFunction("try { " + getClass().getName()
                + ".waitInServerCode(); } catch (InterruptedException e) { throw new AssertionError(e); }"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "StreamSupport.stream(NUMBERS.spliterator(), true).forEach(Counters::recordThread);",
                "StreamSupport.intStream(Arrays.spliterator(new int[2000]), true).forEach(Counters::recordThread);",
                "new Numbers().parallelStream().forEach(Counters::recordThread);",
                "check(NUMBERS.stream().gather(Gatherers.mapConcurrent(2, Counters::recordThread)).toList().equals(NUMBERS));",
                "check(NUMBERS.stream().gather(Gathering.GATHERER).toList().equals(NUMBERS));",
                "var map = new ConcurrentHashMap<Integer, Integer>(); NUMBERS.forEach(n -> map.put(n, 1));"
                        + " check(map.reduceValuesToLong(1, Counters::recordThread, 0, Long::sum) == 2000);"
            })
    void runsParallelOperationOnCallingThread(String statements) throws IOException {
        assertSucceeds("THREADS.clear();" + statements + "check(THREADS.equals(Set.of(Thread.currentThread())));");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "new DelayQueue<>().take();",
                "new DelayQueue<>().poll(1, TimeUnit.DAYS);",
                "new PipedInputStream(new PipedOutputStream()).read();"
            })
    void interruptsWait(String statement) throws IOException {
        Catalog catalog = loadFunction("try { " + statement + " } catch (Exception e) {}");

        assertThrows(ResourceLimitError.class, () -> executeCall(catalog));
        assertFalse(Thread.currentThread().isInterrupted());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Object array = new int[700][700][100];",
                "Object array = new long[70][70][70][70];",
                "Object array = new byte[20_000_000][0];",
                "Object array = new byte[6000][6000][][];",
                "java.lang.reflect.Array.newInstance(long.class, 30_000_000);",
                "java.lang.reflect.Array.newInstance(int.class, 700, 700, 100);",
                "Arrays.copyOfRange(new long[1], 0, 30_000_000);",
                "new ByteArrayOutputStream(200_000_000);",
                "new BufferedReader(new StringReader(\"\"), 100_000_000);",
                "new BitSet().set(2_000_000_000);",
                "new BitSet(2_000_000_000);",
                "java.nio.LongBuffer.allocate(30_000_000);",
                "java.nio.ByteBuffer.allocateDirect(200_000_000);",
                "new ArrayList<>().ensureCapacity(50_000_000);",
                "new PriorityQueue<Long>(50_000_000, Long::compare);",
                "\"a\".repeat(1000).repeat(200_000);",
                "new StringBuilder().repeat(\"ab\", 100_000_000);",
                "new StringBuilder().setLength(200_000_000);",
                "\"a\\n\".repeat(1000).indent(200_000);",
                "\"a\".repeat(1000).replace(\"a\", \"b\".repeat(200_000));",
                "String.join(\"b\".repeat(200_000), Collections.nCopies(1000, \"\"));",
                "String.format(\"%200000000d\", 1);",
                "String.format(\"%.200000000f\", 1.5);",
                "String.format(\"%200000000.1s\", 1.5);",
                "new ArrayList<>(Collections.nCopies(50_000_000, 1));"
            })
    void refusesAllocationBeforeItOccurs(String statements) throws IOException {
        Catalog catalog = loadFunction(statements);
        long initialBytes = THREADS.getCurrentThreadAllocatedBytes();

        assertThrows(ResourceLimitError.class, () -> executeCall(catalog));

        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - initialBytes;
        assertTrue(allocatedBytes < 64 << 20, "allocatedBytes=" + allocatedBytes);
    }

    /** An array of all elements would exceed the JVM's limit, which is an OutOfMemoryError or IllegalArgumentException. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "IntStream.range(0, Integer.MAX_VALUE).toArray();",
                "LongStream.range(0, Integer.MAX_VALUE).boxed().toList();",
                "LongStream.range(0, Long.MAX_VALUE).limit(2_000_000_000).boxed().toArray(_ -> { throw new AssertionError(); });",
                "IntStream.range(0, Integer.MAX_VALUE).boxed().toArray(Integer[]::new);",
                "java.time.LocalDate.EPOCH.datesUntil(java.time.LocalDate.MAX).toList();",
                "new Random(1).doubles(Integer.MAX_VALUE).sorted().findFirst();",
                "Collections.nCopies(Integer.MAX_VALUE, 1).stream().toList();",
                "Collections.nCopies(Integer.MAX_VALUE, 1).stream().collect(Collectors.toSet());"
            })
    void interruptsStreamOfKnownSize(String statements) throws IOException {
        Catalog catalog = loadFunction(statements);

        assertThrows(ResourceLimitError.class, () -> executeCall(catalog));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "java.math.BigInteger.TEN.pow(20_000_000);",
                "new java.math.BigDecimal(\"1e99999999\").setScale(2);"
            })
    void failsCallThatCatchesRefusedEstimate(String statement) throws IOException {
        Catalog catalog = loadFunction("try { " + statement + " } catch (Error e) {}");

        assertThrows(ResourceLimitError.class, () -> executeCall(catalog));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "String.class.getMethod(\"matches\", String.class).invoke(\"a\".repeat(80), \"(.*a){20}b\");",
                "java.util.regex.Pattern.class.getMethod(\"matches\", String.class, CharSequence.class).invoke(null, \"(.*a){20}b\", \"a\".repeat(80));",
                "java.math.BigInteger.class.getMethod(\"nextProbablePrime\").invoke(java.math.BigInteger.ONE.shiftLeft(30_000));",
                "java.math.BigInteger.class.getConstructor(String.class).newInstance(\"7\".repeat(3_000_000));"
            })
    void endsLongReflectiveCall(String statement) throws IOException {
        Catalog catalog = loadFunction("try { " + statement + " } catch (ReflectiveOperationException e) {}");

        assertThrows(ResourceLimitError.class, () -> executeCall(catalog));
    }

    @Test
    void preservesResultsOfReflectiveCalls() throws IOException {
        assertSucceeds("""
                try {
                    var matches = String.class.getMethod("matches", String.class);
                    check(matches.invoke("ab", "a.").equals(true));
                    check(String.class.getMethod("length").invoke("ab", (Object[]) null).equals(2));
                    check(Counters.class.getDeclaredMethod("recordThread", int.class).invoke(null, 3).equals(3));
                    check(java.math.BigInteger.class.getConstructor(String.class).newInstance("12").intValue() == 12);
                    try { matches.invoke(1, "a"); check(false); } catch (IllegalArgumentException e) {}
                    try { String.class.getMethod("repeat", int.class).invoke("a"); check(false); } catch (IllegalArgumentException e) {}
                } catch (ReflectiveOperationException e) {
                    throw new AssertionError(e);
                }
                """);
    }

    @Test
    void preservesResultsOfChargedCalls() throws IOException {
        assertSucceeds("""
                long[][][] cube = new long[2][3][4];
                check(cube.length == 2 && cube[1].length == 3 && cube[1][2].length == 4);
                check(Arrays.equals(Arrays.copyOfRange(new int[] {1, 2}, 1, 3), new int[] {2, 0}));
                check(String.format("%2$3d%%999999999 %1$s", "a", 7).equals("  7%999999999 a"));
                check(("a" + "c".repeat(99_999)).replace("a", "b".repeat(99_999)).length() == 199_998);
                check("ab".repeat(1000).replace("", "c".repeat(3000)).length() == 6_005_000);
                check(String.format("%.999999999s %5.2f", "a", 1.5).length() == 7);
                BitSet bits = new BitSet();
                bits.set(2_000_000_000, false);
                bits.set(3, 5);
                check(bits.cardinality() == 2);
                List<String> copies = Collections.nCopies(1000, null);
                check(copies.equals(Arrays.asList(new String[1000])) && copies.contains(null));
                check(copies.toArray(String[]::new).length == 1000 && copies.stream().count() == 1000);
                check(new Random(1).ints(10).toArray().length == 10);
                """);
    }

    /** The keys of Countdown share one bin of its map. */
    @ParameterizedTest
    @ValueSource(strings = {"new Graph().invoke();", "check(new Countdown(3).invoke() == 3);"})
    void runsDependentForkJoinTasks(String statement) throws IOException {
        assertSucceeds(statement);
    }

    @Test
    @ExpectedToFail("a forked task runs on a pool's thread, which has no limits")
    void runsForkedTaskOnCallingThread() throws IOException {
        assertSucceeds("""
                var task = createTask(Thread::currentThread);
                task.fork();
                while (!task.isDone()) Thread.onSpinWait();
                check(task.join() == Thread.currentThread());
                """);
    }

    @Test
    void preservesThreadsOfInitializer() throws IOException {
        assertSucceeds("check(Initialization.IS_PARALLEL && Initialization.RESULTS.equals(NUMBERS));"
                + "check(!THREADS.contains(Thread.currentThread()));");
    }

    @Test
    void preservesConstantTimeOperations() throws IOException {
        assertSucceeds("""
                int size = Integer.MAX_VALUE;
                for (int index = 0; index < 100; index++) {
                    check(LongStream.range(0, size).count() == size);
                    check(IntStream.range(0, size).sorted().findFirst().getAsInt() == 0);
                    check(new Random(1).ints(100).spliterator().getExactSizeIfKnown() == 100);
                    List<String> copies = Collections.nCopies(size, "free");
                    check(copies.stream().count() == size && copies.indexOf("sold") == -1 && copies.lastIndexOf("sold") == -1);
                    check(copies.indexOf("free") == 0 && copies.lastIndexOf("free") == size - 1);
                    check(copies.equals(Collections.nCopies(size, "free")) && !copies.subList(1, size).equals(copies));
                    check(copies.hashCode() == copies.subList(0, size).hashCode());
                    check(Stream.of(2, 1).sorted(Comparator.naturalOrder()).toList().equals(List.of(1, 2)));
                }
                """);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "new Random(1).ints(1)",
                "new Random(1).longs(0, 9).limit(1)",
                "IntStream.iterate(0, i -> i).limit(1)"
            })
    void preservesSizesAfterShortGeneratedStream(String expression) throws IOException {
        assertSucceeds("check(" + expression + ".toArray().length == 1);"
                + "check(Stream.of(3, 1, 2).sorted().spliterator().getExactSizeIfKnown() == 3);");
    }

    @Test
    void preservesSizesAfterEmptyRange() throws IOException {
        assertSucceeds("check(IntStream.range(1, 0).count() == 0);"
                + "check(Stream.of(3, 1, 2).sorted().spliterator().getExactSizeIfKnown() == 3);");
    }

    /** The list takes 320 MB of the 512 MiB of assertSucceeds. */
    @Test
    void chargesRepeatedCapacityOnce() throws IOException {
        assertSucceeds("""
                var list = new ArrayList<>();
                for (int index = 0; index < 3; index++) list.ensureCapacity(80_000_000);
                """);
    }

    @Test
    void chargesCapacitiesOfSeparateLists() throws IOException {
        Catalog catalog =
                loadFunction("for (int index = 0; index < 3; index++) new ArrayList<>().ensureCapacity(20_000_000);");

        assertThrows(ResourceLimitError.class, () -> executeCall(catalog));
    }

    @Test
    void wrapsErrorOfConcurrentMapper() throws IOException {
        assertSucceeds("""
                var error = new AssertionError();
                try {
                    Stream.of(1).gather(Gatherers.mapConcurrent(2, _ -> { throw error; })).toList();
                    check(false);
                } catch (RuntimeException e) {
                    check(e.getCause() == error);
                }
                """);
    }

    @Test
    @ExpectedToFail("sorted hides the size of a long stream, so count iterates")
    void countsLongSortedRangeInConstantTime() throws IOException {
        executeCall(loadFunction("LongStream.range(0, 1L << 50).sorted().count();"));
    }

    @Test
    void permitsEmptyMapsOfAnyCapacity() throws IOException {
        assertSucceeds("""
                check(HashMap.newHashMap(500_000_000).isEmpty() && new HashSet<>(500_000_000, 0.5f).isEmpty());
                check(new ConcurrentHashMap<>(500_000_000).isEmpty() && ConcurrentHashMap.newKeySet(500_000_000).isEmpty());
                """);
    }

    @Test
    @ExpectedToFail("the first insertion allocates the table without a charge")
    void refusesLazyTableBeforeItIsAllocated() throws IOException {
        refusesAllocationBeforeItOccurs("HashMap.newHashMap(40_000_000).put(1, 1);");
    }

    @Test
    void passesListToApplicationsOwnCollection() throws IOException {
        assertSucceeds("List<Integer> numbers = new Numbers(); check(numbers.removeAll(NUMBERS));");
    }

    /** The loop around the codec is not instrumented, so only the codec's own steps can end it. */
    @Test
    void interruptsEncodingOfAppendedNestedField() throws IOException {
        Catalog catalog = loadFunction("");
        Result<Items> result = Result.ok(new Items(Collections.nCopies(10_000, new Item(1, 2))));
        var codec = TransactionFunction.define("list", Item.class, Items.class)
                .homeIn(PartitionKind.define("item"), Item::id)
                .reads((_, _) -> result)
                .getResultCodec();

        catalog.getMonitor().beginExecution(catalog.findFunction("run"), Phase.BODY);
        try {
            assertThrows(ResourceLimitError.class, () -> {
                while (!Thread.currentThread().isInterrupted()) {
                    codec.encode(result, new ByteWriter());
                }
            });
        } finally {
            catalog.getMonitor().endExecution();
        }
    }

    private Catalog loadFunction(String statements) throws IOException {
        return JAR.addFunction("run", statements).loadCatalog(directory);
    }

    /** The limits of an initialization make the result independent of the machine's speed. */
    private void assertSucceeds(String statements) throws IOException {
        Catalog catalog = loadFunction(statements);
        assertEquals(Result.ok(), ExecutionGuard.runInitialization(getClass().getClassLoader(), () -> {
            catalog.getMonitor().beginExecution(catalog.findFunction("run"), Phase.BODY);
            return executeBody(catalog.findFunction("run"));
        }));
    }

    private static void executeCall(Catalog catalog) {
        catalog.getMonitor().beginExecution(catalog.findFunction("run"), Phase.BODY);
        try {
            var _ = executeBody(catalog.findFunction("run"));
            catalog.getMonitor().checkLimits();
        } finally {
            catalog.getMonitor().endExecution();
        }
    }

    private static <A extends Record> Result<?> executeBody(TransactionFunction<A, ?> function) {
        return function.getBody().execute(null, RecordJson.parseRecord(function.getArgumentType(), "{\"id\": 1}"));
    }
}
