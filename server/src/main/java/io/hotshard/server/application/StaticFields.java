package io.hotshard.server.application;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.Type;

/** The static fields of one loaded jar that can accumulate data, and those that its code may no longer read. Thread-safe. */
final class StaticFields {
    private volatile Map<Field, Long> initialBytesByField = Map.of();
    private final Set<Field> refusedFields = ConcurrentHashMap.newKeySet();

    /** Returns false for the types of tables, functions and other constants, whose reads need no check. */
    static boolean canAccumulateData(String descriptor) {
        return descriptor.length() > 1 && !descriptor.startsWith("Lio/hotshard/api/");
    }

    /** What the initialized classes hold now does not count as growth. */
    void addClasses(List<Class<?>> classes) {
        List<Field> fields = new ArrayList<>();
        classes.forEach(type -> fields.addAll(ObjectSizeEstimator.listFields(type, true)));
        fields.removeIf(field -> field.isEnumConstant() || !canAccumulateData(Type.getDescriptor(field.getType())));
        Map<Field, Long> bytesByField = new LinkedHashMap<>();
        fields.forEach(field -> bytesByField.put(field, estimateBytes(field)));
        initialBytesByField = bytesByField;
    }

    Map<Field, Long> estimateGrowthBytes() {
        Map<Field, Long> growthBytesByField = new HashMap<>();
        initialBytesByField.forEach((field, initialBytes) ->
                growthBytesByField.put(field, Math.max(0, estimateBytes(field) - initialBytes)));
        return growthBytesByField;
    }

    void refuseField(Field field) {
        refusedFields.add(field);
    }

    boolean isRefused(Field field) {
        return refusedFields.contains(field);
    }

    /** Throws ResourceLimitError if the field that owner declares or inherits is refused. */
    void checkField(Class<?> owner, String name) {
        for (Field field : refusedFields) {
            if (field.getName().equals(name) && field.getDeclaringClass().isAssignableFrom(owner)) {
                throw new ResourceLimitError(describeRefusal(field));
            }
        }
    }

    static String describeRefusal(Field field) {
        return "static field " + field.getDeclaringClass().getName() + "." + field.getName()
                + " holds too much of the node's heap, and cannot be read until the next deploy or restart";
    }

    private static long estimateBytes(Field field) {
        // The bound keeps a sum of estimates from overflowing.
        return Math.min(
                new ObjectSizeEstimator().estimateRetainedBytes(ObjectSizeEstimator.readField(field, null)), 1L << 40);
    }
}
