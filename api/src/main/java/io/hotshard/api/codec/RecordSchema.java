package io.hotshard.api.codec;

import io.hotshard.api.OpaqueId;
import io.hotshard.api.Since;
import io.hotshard.api.codec.ValueType.Kind;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The validated components of a record, from which its binary and JSON forms are derived. */
public record RecordSchema(Class<?> recordType, List<Component> components) {
    private static final Map<Class<?>, Kind> KINDS_BY_TYPE = Map.ofEntries(
            Map.entry(boolean.class, Kind.BOOLEAN),
            Map.entry(Boolean.class, Kind.BOOLEAN),
            Map.entry(int.class, Kind.INT),
            Map.entry(Integer.class, Kind.INT),
            Map.entry(long.class, Kind.LONG),
            Map.entry(Long.class, Kind.LONG),
            Map.entry(double.class, Kind.DOUBLE),
            Map.entry(Double.class, Kind.DOUBLE),
            Map.entry(String.class, Kind.STRING),
            Map.entry(UUID.class, Kind.UUID),
            Map.entry(byte[].class, Kind.BYTE_ARRAY),
            Map.entry(int[].class, Kind.INT_ARRAY),
            Map.entry(long[].class, Kind.LONG_ARRAY));

    private static final ClassValue<RecordSchema> SCHEMAS = new ClassValue<>() {
        @Override
        protected RecordSchema computeValue(Class<?> recordType) {
            return inspectRecord(recordType, new ArrayList<>());
        }
    };

    /** One component of a record. since is 0 without a {@link Since} annotation. */
    public record Component(RecordComponent declaration, ValueType type, boolean opaqueId, int since) {
        public String getName() {
            return declaration.getName();
        }

        /** Returns "Record.component", for error messages. */
        public String getQualifiedName() {
            return qualifyName(declaration);
        }
    }

    /** Returns the schema of recordType, or throws IllegalArgumentException that names an unsupported component. */
    public static RecordSchema getSchema(Class<?> recordType) {
        return SCHEMAS.get(recordType);
    }

    /** Returns the parameter types of the canonical constructor. */
    public Class<?>[] getComponentTypes() {
        Class<?>[] types = new Class<?>[components.size()];
        for (int i = 0; i < types.length; i++) {
            types[i] = components.get(i).type().javaType();
        }
        return types;
    }

    public boolean hasArrays() {
        for (Component component : components) {
            if (component.type().hasArrays()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a record that this one contains has a {@link Since} component. */
    public boolean hasNestedSince() {
        for (Component component : components) {
            ValueType type = component.type().getInnermostType();
            if (type.kind() == Kind.RECORD && getSchema(type.javaType()).hasSince()) {
                return true;
            }
        }
        return false;
    }

    private boolean hasSince() {
        return components.get(components.size() - 1).since() > 0 || hasNestedSince();
    }

    /** Returns whether a value can hold an array or a list. A constructor can replace an immutable list. */
    public boolean isMutable() {
        for (Component component : components) {
            if (component.type().isMutable()) {
                return true;
            }
        }
        return false;
    }

    private static RecordSchema inspectRecord(Class<?> recordType, List<Class<?>> enclosingTypes) {
        if (!recordType.isRecord()) {
            throw new IllegalArgumentException(recordType.getName() + " is not a record");
        }
        enclosingTypes.add(recordType);
        List<Component> components = new ArrayList<>();
        for (RecordComponent declaration : recordType.getRecordComponents()) {
            ValueType type = inspectType(declaration, declaration.getAnnotatedType(), enclosingTypes);
            boolean opaqueId = declaration.isAnnotationPresent(OpaqueId.class);
            if (opaqueId && type.kind() != Kind.LONG) {
                throw createError(declaration, "has @OpaqueId but is not a long");
            }
            components.add(new Component(declaration, type, opaqueId, inspectRevision(declaration, components)));
        }
        enclosingTypes.remove(recordType);
        return new RecordSchema(recordType, List.copyOf(components));
    }

    private static int inspectRevision(RecordComponent declaration, List<Component> precedingComponents) {
        Since annotation = declaration.getAnnotation(Since.class);
        if (annotation != null && annotation.value() < 1) {
            throw createError(declaration, "has @Since(" + annotation.value() + "), which is not positive");
        }
        int revision = annotation == null ? 0 : annotation.value();
        int minRevision = precedingComponents.isEmpty()
                ? 0
                : precedingComponents.get(precedingComponents.size() - 1).since();
        if (revision < minRevision) {
            throw createError(
                    declaration, "follows a component with @Since(" + minRevision + "), so it needs at least that");
        }
        return revision;
    }

    private static ValueType inspectType(
            RecordComponent declaration, AnnotatedType annotatedType, List<Class<?>> enclosingTypes) {
        boolean optional = annotatedType.isAnnotationPresent(Nullable.class);
        if (annotatedType instanceof AnnotatedParameterizedType listType
                && ((ParameterizedType) listType.getType()).getRawType() == List.class) {
            AnnotatedType elementType = listType.getAnnotatedActualTypeArguments()[0];
            return new ValueType(
                    Kind.LIST, List.class, optional, inspectType(declaration, elementType, enclosingTypes));
        }
        if (annotatedType.getType() instanceof Class<?> javaType) {
            if (optional && javaType.isPrimitive()) {
                throw createError(declaration, "is a @Nullable " + javaType + "; use the boxed type");
            }
            if (javaType.isRecord()) {
                checkNestedRecord(declaration, javaType, enclosingTypes);
                return new ValueType(Kind.RECORD, javaType, optional, null);
            }
            Kind kind = javaType.isEnum() ? Kind.ENUM : KINDS_BY_TYPE.get(javaType);
            if (kind != null) {
                return new ValueType(kind, javaType, optional, null);
            }
        }
        throw createError(
                declaration,
                "has the unsupported type " + annotatedType.getType().getTypeName());
    }

    /** With bounded depth and at least one byte per value, the input size bounds a decoder's stack and allocation. */
    private static void checkNestedRecord(
            RecordComponent declaration, Class<?> nestedType, List<Class<?>> enclosingTypes) {
        if (enclosingTypes.contains(nestedType)) {
            throw createError(declaration, "makes " + nestedType.getSimpleName() + " recursive");
        }
        List<Component> components = inspectRecord(nestedType, enclosingTypes).components();
        if (components.isEmpty() || components.get(0).since() > 0) {
            throw createError(
                    declaration,
                    "nests " + nestedType.getSimpleName() + ", which has no components"
                            + (components.isEmpty() ? "" : " without @Since"));
        }
    }

    static IllegalArgumentException createError(RecordComponent declaration, String problem) {
        return new IllegalArgumentException(qualifyName(declaration) + " " + problem);
    }

    private static String qualifyName(RecordComponent declaration) {
        return declaration.getDeclaringRecord().getSimpleName() + "." + declaration.getName();
    }
}
