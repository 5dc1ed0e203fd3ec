package io.hotshard.server.warmup;

import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.RecordSchema;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A bounded sample of recent successful calls, for {@link CallGenerator}. A call's <em>bindings</em> map component
 * names to the Long or String values in its arguments, its result and the calls that led to it.
 */
final class CallCorpus {
    private static final int MAX_BINDINGS_PER_FUNCTION = 64;
    private static final int MAX_VALUES_PER_NAME = 1024;

    private final RandomGenerator random;
    private final Map<TransactionFunction<?, ?>, List<Map<String, Object>>> bindingsByFunction = new HashMap<>();
    private final Map<String, List<Object>> valuesByName = new HashMap<>();

    CallCorpus(RandomGenerator random) {
        this.random = random;
    }

    /** Records a successful call that was derived from parentBindings, and returns its own bindings. */
    Map<String, Object> addCall(
            TransactionFunction<?, ?> function, Map<String, Object> parentBindings, Record arguments, Record value) {
        Map<String, Object> bindings = new HashMap<>(parentBindings);
        bindComponents(arguments, bindings);
        bindComponents(value, bindings);
        addSample(bindingsByFunction, function, bindings, MAX_BINDINGS_PER_FUNCTION);
        return bindings;
    }

    /** Returns an empty map if function has never succeeded. */
    Map<String, Object> drawBindings(TransactionFunction<?, ?> function) {
        return drawElement(bindingsByFunction.getOrDefault(function, List.of(Map.of())));
    }

    @Nullable
    Object drawValue(String componentName) {
        List<Object> values = valuesByName.get(componentName);
        return values == null ? null : drawElement(values);
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Reads the fields, because an accessor can be application code. */
    private void bindComponents(Record record, Map<String, Object> bindings) {
        for (RecordSchema.Component component :
                RecordSchema.getSchema(record.getClass()).components()) {
            try {
                Field field = record.getClass().getDeclaredField(component.getName());
                field.setAccessible(true);
                bindValue(component.getName(), field.get(record), bindings);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot read " + component.getQualifiedName(), e);
            }
        }
    }

    private void bindValue(String name, @Nullable Object value, Map<String, Object> bindings) {
        if (value instanceof Record record) {
            bindComponents(record, bindings);
        } else if (value instanceof List<?> list && !list.isEmpty()) {
            bindValue(name, drawElement(list), bindings);
        } else if (value instanceof Integer number) {
            bindValue(name, number.longValue(), bindings);
        } else if ((value instanceof Long || value instanceof String) && !value.equals(bindings.put(name, value))) {
            addSample(valuesByName, name, value, MAX_VALUES_PER_NAME);
        }
    }

    private <K, T> void addSample(Map<K, List<T>> samplesByKey, K key, T sample, int maxSampleCount) {
        List<T> samples = samplesByKey.computeIfAbsent(key, _ -> new ArrayList<>());
        if (samples.size() < maxSampleCount) {
            samples.add(sample);
        } else {
            samples.set(random.nextInt(maxSampleCount), sample);
        }
    }
}
