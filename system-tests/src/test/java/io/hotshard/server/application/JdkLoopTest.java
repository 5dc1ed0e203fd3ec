package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.json.RecordJson;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions whose loop is in the JDK, so that their own code has no backward branch. */
@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class JdkLoopTest {
    private static final CounterJar JAR = CounterJar.BASE
            .replaceCode(
                    "import java.util.*;",
                    "import java.util.*; import java.util.function.*; import java.util.stream.*;"
                            + " import java.util.regex.*; import java.math.*;")
            .replaceCode("public enum Color", """
                    static final String TEXT = "a".repeat(80);
                    static final String REGEX = "(.*a){20}b";
                    static final BigDecimal HUGE = new BigDecimal("1e99999999");
                    static final BigDecimal TINY = new BigDecimal("1e-99999999");
                    static BigInteger createOnes(int count) { return BigInteger.ONE.shiftLeft(count).subtract(BigInteger.ONE); }
                    static long negate(long value) { return -value; }
                    static class Constant { public long getAsLong() { return 1; } }
                    static class InheritingSupplier extends Constant implements LongSupplier {}
                    interface Source { static LongSupplier createSupplier() { return System::nanoTime; } }
                    static class EndlessIterator implements Iterator<Object> {
                        public boolean hasNext() { return true; }
                        public Object next() { return this; }
                    }
                    static class EqualOrder implements Comparator<Object> {
                        public int compare(Object left, Object right) { return 0; }
                    }
                    static void checkEqual(Object expected, Object actual) {
                        if (!expected.equals(actual)) throw new AssertionError(expected + " != " + actual);
                    }
                    public enum Color""");

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LongStream.iterate(1, Counters::negate).max();",
                "LongStream.iterate(1, Math::negateExact).max();",
                "Stream.iterate(1, UnaryOperator.identity()).count();",
                "LongStream.rangeClosed(Long.MIN_VALUE, Long.MAX_VALUE).max();",
                "Optional.of(0L).map(start -> LongStream.range(start, Long.MAX_VALUE)).get().max();",
                "new SplittableRandom(1).doubles().max();",
                "StreamSupport.stream(Spliterators.spliteratorUnknownSize(new EndlessIterator(), 0), false).count();",
                "Collections.max(Collections.nCopies(Integer.MAX_VALUE, id), new EqualOrder());",
                "Collections.max(Collections.nCopies(Integer.MAX_VALUE, id), Long::compare);",
                "Collections.nCopies(Integer.MAX_VALUE, id).forEach(Selection::new);",
                "TEXT.matches(REGEX);",
                "TEXT.replaceAll(REGEX, TEXT);",
                "TEXT.replaceFirst(REGEX, TEXT);",
                "TEXT.split(REGEX);",
                "TEXT.split(REGEX, 2);",
                "TEXT.splitWithDelimiters(REGEX, 2);",
                "Stream.of(REGEX).anyMatch(TEXT::matches);",
                "Pattern.matches(REGEX, TEXT);",
                "Pattern.compile(REGEX).matcher(TEXT).results().count();",
                "Pattern.compile(REGEX).matcher(REGEX).reset(TEXT).find();",
                "Pattern.compile(REGEX).split(TEXT);",
                "Pattern.compile(REGEX).split(TEXT, 2);",
                "Pattern.compile(REGEX).splitWithDelimiters(TEXT, 2);",
                "Pattern.compile(REGEX).splitAsStream(TEXT).count();",
                "Pattern.compile(REGEX).asPredicate().test(TEXT);",
                "Pattern.compile(REGEX).asMatchPredicate().test(TEXT);",
                "BigInteger.valueOf(7).pow(200_000_000);",
                "BigInteger.TWO.pow(2_000_000_000);",
                "BigDecimal.valueOf(1.05).pow(100_000_000);"
            })
    void interruptsLoop(String statements) throws IOException {
        Catalog catalog = JAR.addFunction("run", statements).loadCatalog(directory);
        assertThrows(ResourceLimitError.class, () -> executeBody(catalog, catalog.findFunction("run")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HUGE.add(BigDecimal.ONE);",
                "BigDecimal.ONE.subtract(TINY);",
                "BigDecimal.ONE.add(HUGE, MathContext.UNLIMITED);",
                "Stream.of(HUGE).reduce(BigDecimal.ZERO, BigDecimal::add);",
                "HUGE.setScale(2);",
                "TINY.setScale(2, RoundingMode.HALF_UP);",
                "HUGE.toBigInteger();",
                "HUGE.movePointRight(2);",
                "HUGE.movePointLeft(2);",
                "HUGE.toPlainString();",
                "String.format(\"%.2f\", HUGE);",
                "HUGE.divide(BigDecimal.TEN, 2, RoundingMode.UP);",
                "BigDecimal.ONE.divide(HUGE, RoundingMode.UP);",
                "BigDecimal.ONE.divide(BigDecimal.valueOf(3), new MathContext(99_999_999));",
                "HUGE.remainder(BigDecimal.TWO);",
                "BigDecimal.TWO.sqrt(new MathContext(99_999_999));",
                "BigDecimal.valueOf(7).pow(99_999_999, MathContext.UNLIMITED);",
                "new BigDecimal(\"7\".repeat(3_000_000));",
                "new BigDecimal(\"7\".repeat(3_000_000).toCharArray(), 0, 3_000_000, MathContext.DECIMAL64);",
                "Optional.of(\"7\".repeat(3_000_000)).map(BigInteger::new);",
                "new BigInteger(\"z\".repeat(3_000_000), 36);",
                "new BigInteger(\"-\" + \"7\".repeat(3_000_000) + 'x');",
                "new BigDecimal(\"0.\" + \"7\".repeat(3_000_000));",
                "Pattern.compile(\"ab\".repeat(499_999), Pattern.LITERAL);",
                "Pattern.compile(\"b\" + \"a\".repeat(999_999) + \".*\");",
                "BigInteger.ONE.shiftLeft(30_000).nextProbablePrime();",
                "BigInteger.probablePrime(30_000, new Random(1));",
                "createOnes(200_003).isProbablePrime(10);",
                "BigInteger.TEN.modPow(createOnes(200_000), createOnes(200_003));",
                "createOnes(99_999_999).multiply(createOnes(99_999_998));",
                "createOnes(99_999_999).mod(createOnes(49_999_999));",
                "createOnes(99_999_999).sqrt();",
                "createOnes(9_999_999).gcd(createOnes(9_999_998));",
                "createOnes(99_999_999).toString();",
                "(\"n=\" + createOnes(99_999_999)).length();",
                "BigInteger.ONE.shiftLeft(2_000_000_000);",
                "Pattern.compile(\"a\".repeat(999_999));",
                "TEXT.split(Pattern.quote(\"|\".repeat(999_999)));",
                "\"a\".repeat(9_999_999).contains(\"a\".repeat(999_999) + 'b');",
                "\"a\".repeat(9_999_999).replace(\"a\".repeat(999_999) + 'b', TEXT);",
                "Stream.of(1).toList().containsAll(Collections.nCopies(Integer.MAX_VALUE, 1));",
                "new ArrayList<>(Collections.nCopies(999_999, 1)).removeAll(new ArrayList<>(Collections.nCopies(99_999, 2)));"
            })
    void endsLongCall(String statements) throws IOException {
        interruptsLoop(statements);
    }

    /** The lengths would exceed the limit of an initialization if the estimates ignored the content or the radix. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "try { new BigDecimal(\"x\".repeat(999_999)); } catch (NumberFormatException e) {}",
                "try { new BigDecimal(new char[999_999]); } catch (NumberFormatException e) {}",
                "try { new BigDecimal(new char[1], 0, 999_999); } catch (NumberFormatException e) {}",
                "checkEqual(BigInteger.ONE, new BigInteger(\"0\".repeat(999_999) + 1));",
                "checkEqual(660_000, new BigInteger(\"1\".repeat(660_000), 2).bitCount());",
                "Pattern.compile(Pattern.quote(IntStream.range(0, 60_000).boxed().toList().toString()));"
            })
    void permitsCheapOperationOnLongText(String statements) throws IOException {
        Catalog catalog = JAR.addFunction("run", statements).loadCatalog(directory);

        assertEquals(
                Result.ok(),
                ExecutionGuard.runInitialization(
                        getClass().getClassLoader(), () -> executeBody(catalog, catalog.findFunction("run"))));
    }

    @Test
    void preservesResultsOfCheapArithmeticAndComparisons() throws IOException {
        Catalog catalog = JAR.addFunction("run", """
                        long factor = 3;
                        BigDecimal price = new BigDecimal(id > 0 ? "19.99" : "0").multiply(BigDecimal.valueOf(factor));
                        checkEqual("60.97 3", price.add(BigDecimal.ONE) + " " + factor);
                        checkEqual("8.57", price.divide(new BigDecimal(7), 2, RoundingMode.HALF_UP).toPlainString());
                        checkEqual("59.97", String.format(Locale.ROOT, "%.2f", price));
                        checkEqual("1E+99999999 null", String.format("%s %s", HUGE, null));
                        checkEqual(0, HUGE.add(BigDecimal.ONE, MathContext.DECIMAL64).compareTo(HUGE));
                        checkEqual(BigDecimal.ONE, HUGE.multiply(TINY));
                        checkEqual(BigDecimal.ONE, new BigDecimal("0e99999999").add(BigDecimal.ONE));
                        checkEqual(0, BigDecimal.ONE.remainder(HUGE).compareTo(BigDecimal.ONE));
                        checkEqual(BigInteger.valueOf(257), new BigInteger("ff", 16).nextProbablePrime());
                        checkEqual(BigInteger.ONE, BigInteger.ONE.modPow(createOnes(1024), createOnes(1024)));
                        String target = "b".repeat(2_000);
                        checkEqual(500_000, ("a".repeat(500_000) + target).indexOf(target));
                        checkEqual(500_000, (target + "a".repeat(500_000) + target).replace(target, "").length());
                        checkEqual(true, "b".matches("a|".repeat(20_000) + "b"));
                        List<Integer> numbers = new ArrayList<>(IntStream.range(0, 600).boxed().toList());
                        Set<Integer> remainder = new HashSet<>(IntStream.range(0, 602).boxed().toList());
                        checkEqual(true, remainder.containsAll(numbers) && remainder.removeAll(numbers));
                        checkEqual(Set.of(600, 601), remainder);
                        checkEqual(true, !numbers.retainAll(numbers) && numbers.removeAll(numbers) && numbers.isEmpty());
                        """).loadCatalog(directory);

        assertEquals(
                Result.ok(),
                ExecutionGuard.runInitialization(
                        getClass().getClassLoader(), () -> executeBody(catalog, catalog.findFunction("run"))));
    }

    @Test
    void preservesResultsOfMethodReferencesAndStreams() throws IOException {
        Catalog catalog = JAR.addFunction("run", """
                        LinkedHashSet<Long> values = new LinkedHashSet<>();
                        LongStream.rangeClosed(1, 3).map(Counters::negate).forEach(values::add);
                        checkEqual("[-1, -2, -3]", ((Supplier<String>) values::toString).get());
                        checkEqual(LinkedHashSet.class, ((Supplier<Object>) values::getClass).get());
                        checkEqual(-6L, values.stream().map(Selection::new).mapToLong(Selection::id).sum());
                        checkEqual(3, Stream.of(values).map(List::copyOf).mapToInt(List::size).sum());
                        checkEqual(3, values.toArray(Long[]::new).length);
                        checkEqual(2, Stream.of("ab").map(StringBuilder::new).mapToInt(StringBuilder::length).sum());
                        checkEqual(3.0, IntStream.range(0, 3).asDoubleStream().reduce(0, Double::sum));
                        checkEqual(6, IntStream.rangeClosed(0, 3).sum());
                        checkEqual(Long.MAX_VALUE, LongStream.range(0, Long.MAX_VALUE).count());
                        checkEqual(2L, LongStream.generate(Source.createSupplier()).limit(2).count());
                        checkEqual(2L, LongStream.generate(new InheritingSupplier()).limit(2).sum());
                        """).loadCatalog(directory);
        assertEquals(Result.ok(), executeBody(catalog, catalog.findFunction("run")));
    }

    /** No limit applies on this thread, so only the size of the result can end the call. */
    @Test
    void startsNoPowerWhoseLastMultiplicationWouldBlock() {
        assertThrows(ResourceLimitError.class, () -> GuardedPowers.pow(BigDecimal.valueOf(1.05), 1_000_000));
    }

    @Test
    void preservesResultsOfPatternsAndPowers() throws IOException {
        Catalog catalog = JAR.addFunction("run", """
                        checkEqual(true, "ab".matches("a+b") && !Pattern.matches("a", "ab"));
                        checkEqual("<1>x<2>", "1x2".replaceAll("([0-9])", "<$1>"));
                        checkEqual("-x2", "1x2".replaceFirst("[0-9]", "-"));
                        checkEqual(List.of("a", "b"), List.of("a, b, ".split(", *")));
                        checkEqual(List.of("a", "b,c"), List.of("a,b,c".split(",", 2)));
                        checkEqual(List.of("a", "12", "b"), List.of("a12b".splitWithDelimiters("[0-9]+", 0)));
                        Pattern digits = Pattern.compile("[0-9]+");
                        checkEqual(List.of("1", "23"), digits.matcher("1x23").results().map(MatchResult::group).toList());
                        checkEqual(List.of("a", "b"), digits.splitAsStream("a1b").toList());
                        checkEqual(true, digits.asPredicate().test("a1") && !digits.asMatchPredicate().test("a1"));
                        """).loadCatalog(directory);

        assertEquals(Result.ok(), executeBody(catalog, catalog.findFunction("run")));
        for (long base : new long[] {0, 1, -1, 2, -3, 12, -1000}) {
            for (int exponent : new int[] {0, 3, 70_000, 70_001}) {
                BigDecimal decimal = BigDecimal.valueOf(base, 2);
                assertEquals(decimal.pow(exponent), GuardedPowers.pow(decimal, exponent));
                assertEquals(
                        decimal.unscaledValue().pow(exponent), GuardedPowers.pow(decimal.unscaledValue(), exponent));
            }
        }
    }

    /** Omits the final checkLimits, so that only a check inside the loop can throw. */
    private static <A extends Record> Result<?> executeBody(Catalog catalog, TransactionFunction<A, ?> function) {
        A arguments = RecordJson.parseRecord(function.getArgumentType(), "{\"id\": 1}");
        try {
            catalog.getMonitor().beginExecution(function, Phase.BODY);
            return function.getBody().execute(null, arguments);
        } finally {
            catalog.getMonitor().endExecution();
        }
    }
}
