package io.hotshard.server.warmup;

import io.hotshard.api.Call;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.server.application.RecordGenerator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Generates warm-up calls for an application that declares none. Random arguments would reach only the first rejection
 * of each function. So each call mutates the bindings of a successful one from the {@link CallCorpus}, and thereby
 * refers to rows that earlier calls created. One thread at a time. See journal/design/warm-up.md.
 */
final class CallGenerator {
    /** Where the value of a component comes from. A source that has no value of the right type acts as RANDOM. */
    private enum ValueSource {
        /** The binding of the component's name. */
        SAME_BINDING,
        /** Any binding, since functions can name one ID differently, such as accountId and payerId. */
        ANY_BINDING,
        /** The value of that name in any recent successful call. */
        CORPUS,
        RANDOM
    }

    private static final int SINGLE_CALLS_PER_ROUND = 32;
    private static final int MAX_ATTEMPTS_PER_ROUND = 1000;
    private static final int INITIAL_CALLS_PER_BURST = 16;
    /** A burst doubles while its writes succeed, because rejections alone would leave the success path uncompiled. */
    private static final int MAX_REPETITIONS_PER_BURST = 2048;
    /** A number can be a count of rows or iterations, so most are small. */
    private static final int MAX_SMALL_BIT_COUNT = 12;

    private static final int MAX_LARGE_BIT_COUNT = 56;

    /** A burst has thousands of pending calls, whose results share the heap with the real node. */
    private static final int MAX_RESULT_BYTES = 64 << 10;

    private final Set<TransactionFunction<?, ?>> functionsWithLargeResults = new HashSet<>();
    private final ByteWriter encodedResult = new ByteWriter();
    private final RandomGenerator random = new SplittableRandom(0);
    private final CallCorpus corpus = new CallCorpus(random);
    private final List<TransactionFunction<?, ?>> functions;
    private final Map<TransactionFunction<?, ?>, Long> successCountsByFunction = new HashMap<>();
    private final FunctionMonitor monitor;
    private final Predicate<String> isFunctionExcluded;

    CallGenerator(Catalog catalog, Predicate<String> isFunctionExcluded) {
        this.functions = catalog.getFunctions().stream()
                .filter(function -> !function.isInternal() && !function.isBulk())
                .toList();
        this.monitor = catalog.getMonitor();
        this.isFunctionExcluded = isFunctionExcluded;
    }

    /** Returns unrelated calls, and a burst of one function's calls that differ in only some components. */
    List<Call<?, ?>> generateRound() {
        List<Call<?, ?>> calls = new ArrayList<>();
        if (functions.isEmpty()) {
            return calls;
        }
        for (int attempt = 0; attempt < MAX_ATTEMPTS_PER_ROUND && calls.size() < SINGLE_CALLS_PER_ROUND; attempt++) {
            addSingleCall(corpus.drawBindings(corpus.drawElement(functions)), calls);
        }
        TransactionFunction<?, ?> function = corpus.drawElement(functions);
        Map<String, ValueSource> sourcesByName = new HashMap<>();
        Mutation mutation = new Mutation(
                corpus.drawBindings(function),
                name -> sourcesByName.computeIfAbsent(name, _ -> drawSource()),
                function.isReadOnly() || isOverrepresented(function) ? 0 : MAX_REPETITIONS_PER_BURST);
        for (int index = 0; index < INITIAL_CALLS_PER_BURST && !mutation.bindings.isEmpty(); index++) {
            addCall(function, mutation, calls);
        }
        return calls;
    }

    /** Returns whether function has succeeded more often than the average function. */
    private boolean isOverrepresented(TransactionFunction<?, ?> function) {
        long totalCount = successCountsByFunction.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        return successCountsByFunction.getOrDefault(function, 0L) * functions.size() > totalCount;
    }

    private void addSingleCall(Map<String, Object> bindings, List<Call<?, ?>> calls) {
        addCall(corpus.drawElement(functions), new Mutation(bindings, _ -> drawSource(), 0), calls);
    }

    private <A extends Record, V extends Record> void addCall(
            TransactionFunction<A, V> function, Mutation mutation, List<Call<?, ?>> calls) {
        A arguments = isFunctionExcluded.test(function.getName()) || functionsWithLargeResults.contains(function)
                ? null
                : generateArguments(function, mutation);
        if (arguments != null) {
            calls.add(new Call<>(
                    function, arguments, result -> generateFollowUps(function, mutation, arguments, result)));
        }
    }

    private <V extends Record> List<Call<?, ?>> generateFollowUps(
            TransactionFunction<?, V> function, Mutation mutation, Record arguments, Result<V> result) {
        List<Call<?, ?>> calls = new ArrayList<>();
        encodedResult.clear();
        function.getResultCodec().encode(result, encodedResult);
        if (encodedResult.getLength() > MAX_RESULT_BYTES) {
            functionsWithLargeResults.add(function);
        } else if (result.isOk()) {
            successCountsByFunction.merge(function, 1L, Long::sum);
            Map<String, Object> bindings = corpus.addCall(function, mutation.bindings, arguments, result.getValue());
            if (random.nextInt(4) == 0) {
                addSingleCall(bindings, calls);
            }
            for (int index = 0; index < 2 && mutation.remainingRepetitionCount > 0; index++) {
                mutation.remainingRepetitionCount--;
                addCall(function, mutation, calls);
            }
        }
        return calls;
    }

    /** Returns null if the constructor or the home selector refuses the values. */
    private <A extends Record> @Nullable A generateArguments(TransactionFunction<A, ?> function, Mutation mutation) {
        byte[] encoded = RecordGenerator.generateRecord(function.getArgumentType(), random, mutation);
        try {
            monitor.beginExecution(function, FunctionMonitor.Phase.ARGUMENTS);
            A arguments = function.getArgumentCodec().decode(new ByteReader(encoded));
            var _ = function.hashHomePartition(arguments);
            return arguments;
        } catch (RuntimeException | Error _) {
            return null;
        } finally {
            monitor.endExecution();
        }
    }

    private ValueSource drawSource() {
        return switch (random.nextInt(16)) {
            case 0 -> ValueSource.ANY_BINDING;
            case 1, 2, 3 -> ValueSource.CORPUS;
            case 4, 5, 6 -> ValueSource.RANDOM;
            default -> ValueSource.SAME_BINDING;
        };
    }

    private final class Mutation implements RecordGenerator.ScalarSource {
        private final Map<String, Object> bindings;
        private final Function<String, ValueSource> sourceSelector;
        private int remainingRepetitionCount;

        Mutation(Map<String, Object> bindings, Function<String, ValueSource> sourceSelector, int maxRepetitionCount) {
            this.bindings = bindings;
            this.sourceSelector = sourceSelector;
            this.remainingRepetitionCount = maxRepetitionCount;
        }

        @Override
        public long drawNumber(String componentName, boolean isLong) {
            return findValue(componentName) instanceof Long number && (isLong || number >> MAX_SMALL_BIT_COUNT == 0)
                    ? number
                    : generateNumber(isLong);
        }

        @Override
        public String drawString(String componentName) {
            return findValue(componentName) instanceof String text
                    ? text
                    : RecordGenerator.generateString(random, generateNumber(false));
        }

        private @Nullable Object findValue(String componentName) {
            return switch (sourceSelector.apply(componentName)) {
                case SAME_BINDING -> bindings.get(componentName);
                case ANY_BINDING -> bindings.isEmpty() ? null : corpus.drawElement(List.copyOf(bindings.values()));
                case CORPUS -> corpus.drawValue(componentName);
                case RANDOM -> null;
            };
        }

        private long generateNumber(boolean isLong) {
            int maxBitCount = isLong && random.nextBoolean() ? MAX_LARGE_BIT_COUNT : MAX_SMALL_BIT_COUNT;
            // Both extremes are frequent: many calls succeed only if they take little of a large supply.
            int bitCount = Math.clamp(random.nextInt(-maxBitCount / 2, maxBitCount * 3 / 2), 2, maxBitCount);
            return random.nextLong(1L << bitCount);
        }
    }
}
