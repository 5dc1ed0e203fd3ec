package io.hotshard.engine.execution;

import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ValueType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies records of one type so that the copy shares nothing mutable with the original. */
final class RecordCopier {
    private static final MethodType COPY_TYPE = MethodType.methodType(Record.class, Record.class);
    private static final ClassValue<RecordCopier> COPIERS = new ClassValue<>() {
        @Override
        protected RecordCopier computeValue(Class<?> recordType) {
            return new RecordCopier(RecordSchema.getSchema(recordType));
        }
    };

    private final boolean supported;
    /** Null if the records are immutable. */
    private final @Nullable MethodHandle copyHandle;

    private RecordCopier(RecordSchema schema) {
        List<ValueType> types =
                schema.components().stream().map(RecordSchema.Component::type).toList();
        supported = types.stream().allMatch(RecordCopier::isCopyable);
        copyHandle = supported && !types.stream().allMatch(RecordCopier::isImmutable) ? createCopyHandle(schema) : null;
    }

    static RecordCopier getCopier(Class<?> recordType) {
        return COPIERS.get(recordType);
    }

    /** Returns whether all components are immutable, or arrays, or lists of immutable values. */
    boolean isSupported() {
        return supported;
    }

    Record copyRecord(Record record) {
        try {
            return copyHandle == null ? record : (Record) copyHandle.invokeExact(record);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot copy a " + record.getClass().getName(), e);
        }
    }

    private static boolean isCopyable(ValueType type) {
        ValueType element = type.elementType();
        return isImmutable(type)
                || (!type.optional() && type.javaType().isArray())
                || (!type.optional() && element != null && !element.optional() && isImmutable(element));
    }

    /** A string does not count, because one with an unpaired surrogate differs from its stored form. */
    private static boolean isImmutable(ValueType type) {
        return switch (type.kind()) {
            case BOOLEAN, INT, LONG, DOUBLE, ENUM -> true;
            case RECORD ->
                RecordSchema.getSchema(type.javaType()).components().stream()
                        .allMatch(component -> isImmutable(component.type()));
            default -> false;
        };
    }

    /** Returns {@code record -> new R(copy(record.first()), copy(record.second()), ...)}. */
    private static MethodHandle createCopyHandle(RecordSchema schema) {
        Class<?> recordType = schema.recordType();
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(recordType, MethodHandles.lookup());
            MethodHandle handle =
                    lookup.findConstructor(recordType, MethodType.methodType(void.class, schema.getComponentTypes()));
            for (int index = 0; index < schema.components().size(); index++) {
                RecordSchema.Component component = schema.components().get(index);
                Class<?> type = component.type().javaType();
                MethodHandle getter = lookup.unreflect(component.declaration().getAccessor());
                if (!isImmutable(component.type())) {
                    getter = MethodHandles.filterReturnValue(
                            getter,
                            MethodHandles.lookup()
                                    .findStatic(RecordCopier.class, "copyValue", MethodType.methodType(type, type)));
                }
                handle = MethodHandles.filterArguments(handle, index, getter);
            }
            return MethodHandles.permuteArguments(
                            handle,
                            MethodType.methodType(recordType, recordType),
                            new int[schema.components().size()])
                    .asType(COPY_TYPE);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot access the components of " + recordType.getName(), e);
        }
    }

    static byte[] copyValue(byte[] values) {
        return values.clone();
    }

    static int[] copyValue(int[] values) {
        return values.clone();
    }

    static long[] copyValue(long[] values) {
        return values.clone();
    }

    /** Copies only a list that is not already immutable. */
    static List<?> copyValue(List<?> values) {
        return List.copyOf(values);
    }
}
