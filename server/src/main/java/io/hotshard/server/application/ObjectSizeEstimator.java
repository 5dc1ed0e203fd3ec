package io.hotshard.server.application;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that an application's objects retain, while other threads change them. It follows the fields of the
 * application's classes and samples the JDK's containers, so its time and memory are bounded. It counts each object once.
 */
final class ObjectSizeEstimator {
    private static final int MAX_OBJECT_COUNT = 300_000;
    private static final int MAX_DEPTH = 100;
    private static final int MAX_SAMPLE_COUNT = 256;
    private static final int OBJECT_BYTES = 16;
    private static final int REFERENCE_BYTES = 4;
    private static final int NODE_BYTES = 32;

    private final Map<Class<?>, List<Field>> instanceFieldsByClass = new HashMap<>();
    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

    long estimateRetainedBytes(@Nullable Object root) {
        return (long) estimateBytes(root, 0);
    }

    /** Returns no field if one of them has a class that the jar lacks. */
    static List<Field> listFields(Class<?> type, boolean isStatic) {
        try {
            return Arrays.stream(type.getDeclaredFields())
                    .filter(field -> Modifier.isStatic(field.getModifiers()) == isStatic && field.trySetAccessible())
                    .toList();
        } catch (LinkageError _) {
            return List.of();
        }
    }

    /** Returns null for a field of a class that failed to initialize. */
    static @Nullable Object readField(Field field, @Nullable Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException | LinkageError _) {
            return null;
        }
    }

    private double estimateBytes(@Nullable Object value, int depth) {
        if (value == null
                || depth > MAX_DEPTH
                || visitedObjects.size() >= MAX_OBJECT_COUNT
                || !visitedObjects.add(value)) {
            return 0;
        }
        double byteCount = OBJECT_BYTES;
        Class<?> type = value.getClass();
        for (;
                !type.isArray() && type.getClassLoader() instanceof ApplicationClassLoader;
                type = type.getSuperclass()) {
            for (Field field : instanceFieldsByClass.computeIfAbsent(type, key -> listFields(key, false))) {
                byteCount += REFERENCE_BYTES
                        + (field.getType().isPrimitive() ? 0 : estimateBytes(readField(field, value), depth + 1));
            }
        }
        // The methods of any other container are the application's code, which must not run on this thread.
        boolean hasJdkContent = type.isArray() || (type != Object.class && !Modifier.isAbstract(type.getModifiers()));
        try {
            return byteCount + (hasJdkContent ? estimateContentBytes(value, depth + 1) : 0);
        } catch (Throwable _) {
            // A concurrent change has failed an iteration at its start, or a method of the application's subclass has
            // thrown.
            return byteCount;
        }
    }

    private double estimateContentBytes(Object value, int depth) {
        return switch (value) {
            case Map<?, ?> map ->
                estimateElementBytes(map.keySet(), NODE_BYTES, depth) + estimateElementBytes(map.values(), 0, depth);
            case Set<?> set -> estimateElementBytes(set, NODE_BYTES, depth);
            case Collection<?> collection -> estimateElementBytes(collection, REFERENCE_BYTES, depth);
            case Object[] array -> estimateElementBytes(Arrays.asList(array), REFERENCE_BYTES, depth);
            case AtomicReferenceArray<?> array ->
                estimateElementBytes(
                        IntStream.range(0, array.length()).mapToObj(array::get).iterator(),
                        array.length(),
                        REFERENCE_BYTES,
                        depth);
            case AtomicReference<?> reference -> estimateBytes(reference.get(), depth);
            case Optional<?> optional -> estimateBytes(optional.orElse(null), depth);
            case CharSequence text -> text.length();
            case ByteBuffer buffer -> buffer.capacity();
            default ->
                value.getClass().isArray()
                        ? (double) Array.getLength(value)
                                * GuardInserter.getElementBytes(
                                        value.getClass().getName().charAt(1))
                        : 0;
        };
    }

    private double estimateElementBytes(Collection<?> elements, int slotBytes, int depth) {
        return estimateElementBytes(elements.iterator(), elements.size(), slotBytes, depth);
    }

    /** The first half of the samples includes the objects that all elements share, so only the second half is extrapolated. */
    private double estimateElementBytes(Iterator<?> elements, int elementCount, int slotBytes, int depth) {
        List<@Nullable Object> samples = new ArrayList<>();
        try {
            while (samples.size() < MAX_SAMPLE_COUNT && elements.hasNext()) {
                samples.add(elements.next());
            }
        } catch (RuntimeException _) {
            // A concurrent change only shortens the sample.
        }
        int halfCount = samples.size() / 2;
        double firstHalfBytes = sumBytes(samples.subList(0, halfCount), depth);
        double meanBytes =
                sumBytes(samples.subList(halfCount, samples.size()), depth) / Math.max(1, samples.size() - halfCount);
        return (double) elementCount * slotBytes + firstHalfBytes + meanBytes * Math.max(0, elementCount - halfCount);
    }

    private double sumBytes(List<@Nullable Object> values, int depth) {
        double byteCount = 0;
        for (Object value : values) {
            byteCount += estimateBytes(value, depth);
        }
        return byteCount;
    }
}
