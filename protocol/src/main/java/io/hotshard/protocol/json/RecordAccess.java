package io.hotshard.protocol.json;

import io.hotshard.api.codec.RecordSchema;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cached reflective access to a record's canonical constructor and fields. An accessor can return another value. */
public final class RecordAccess {
    private static final ClassValue<RecordAccess> INSTANCES = new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> recordType) {
            return new RecordAccess(RecordSchema.getSchema(recordType));
        }
    };

    private final RecordSchema schema;
    private final Constructor<?> constructor;
    private final Map<String, Field> fieldsByName = new HashMap<>();

    private RecordAccess(RecordSchema schema) {
        this.schema = schema;
        try {
            constructor = schema.recordType().getDeclaredConstructor(schema.getComponentTypes());
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(schema.recordType().getName() + " has no canonical constructor", e);
        }
        constructor.setAccessible(true);
        for (Field field : schema.recordType().getDeclaredFields()) {
            field.setAccessible(true);
            fieldsByName.put(field.getName(), field);
        }
    }

    static RecordAccess getAccess(Class<?> recordType) {
        return INSTANCES.get(recordType);
    }

    /** Returns how many of record's last components are null. */
    public static int countTrailingNulls(Record record) {
        RecordAccess access = getAccess(record.getClass());
        int nullCount = 0;
        for (RecordSchema.Component component : access.getComponents()) {
            nullCount = access.getValue(record, component) == null ? nullCount + 1 : 0;
        }
        return nullCount;
    }

    List<RecordSchema.Component> getComponents() {
        return schema.components();
    }

    /** Calls the constructor, and rethrows its unchecked exceptions as they are. */
    Object createRecord(@Nullable Object[] componentValues) {
        try {
            return constructor.newInstance(componentValues);
        } catch (ReflectiveOperationException e) {
            throw unwrapFailure(e);
        }
    }

    @Nullable
    Object getValue(Object record, RecordSchema.Component component) {
        try {
            return Objects.requireNonNull(fieldsByName.get(component.getName())).get(record);
        } catch (ReflectiveOperationException e) {
            throw unwrapFailure(e);
        }
    }

    private RuntimeException unwrapFailure(ReflectiveOperationException failure) {
        return failure.getCause() instanceof RuntimeException cause
                ? cause
                : new IllegalStateException(
                        "cannot access " + schema.recordType().getName(), failure);
    }
}
