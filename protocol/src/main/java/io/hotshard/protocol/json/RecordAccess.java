package io.hotshard.protocol.json;

import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ValueType;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cached reflective access to a record's fields. An accessor can return another value. */
public final class RecordAccess {
    private static final ClassValue<RecordAccess> INSTANCES = new ClassValue<>() {
        @Override
        protected RecordAccess computeValue(Class<?> recordType) {
            return new RecordAccess(RecordSchema.getSchema(recordType));
        }
    };

    private final RecordSchema schema;

    private final Map<String, Field> fieldsByName = new HashMap<>();

    private RecordAccess(RecordSchema schema) {
        this.schema = schema;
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
        if (access.schema.hasNestedSince()) {
            // The encoding can end with the values of a nested component.
            return 0;
        }
        int nullCount = 0;
        for (RecordSchema.Component component : access.getComponents()) {
            nullCount = access.getValue(record, component) == null ? nullCount + 1 : 0;
        }
        return nullCount;
    }

    /** A record within another. path has the names of the components that lead to it, and isRepeated tells whether one is a list or optional. */
    public record NestedRecord(Record value, String path, boolean isRepeated) {}

    /** Returns the records that record contains at any depth, in depth-first order. */
    public static List<NestedRecord> listNestedRecords(Record record) {
        List<NestedRecord> records = new ArrayList<>();
        addComponentRecords(new NestedRecord(record, "", false), records);
        return records;
    }

    private static void addComponentRecords(NestedRecord parent, List<NestedRecord> output) {
        RecordAccess access = getAccess(parent.value.getClass());
        for (RecordSchema.Component component : access.getComponents()) {
            ValueType type = component.type();
            if (type.getInnermostType().kind() == ValueType.Kind.RECORD) {
                String path = parent.path + "." + component.getName();
                boolean isRepeated = parent.isRepeated || type.optional() || type.kind() == ValueType.Kind.LIST;
                addValueRecords(access.getValue(parent.value, component), path, isRepeated, output);
            }
        }
    }

    private static void addValueRecords(
            @Nullable Object value, String path, boolean isRepeated, List<NestedRecord> output) {
        if (value instanceof Record record) {
            NestedRecord nested = new NestedRecord(record, path, isRepeated);
            output.add(nested);
            addComponentRecords(nested, output);
        } else if (value instanceof List<?> elements) {
            elements.forEach(element -> addValueRecords(element, path, isRepeated, output));
        }
    }

    List<RecordSchema.Component> getComponents() {
        return schema.components();
    }

    @Nullable
    Object getValue(Object record, RecordSchema.Component component) {
        try {
            return Objects.requireNonNull(fieldsByName.get(component.getName())).get(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot access " + component.getQualifiedName(), e);
        }
    }
}
