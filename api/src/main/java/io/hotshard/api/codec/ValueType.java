package io.hotshard.api.codec;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The type of a record component or list element. Only a LIST has an elementType. */
public record ValueType(
        Kind kind,
        Class<?> javaType,
        boolean optional,
        @Nullable ValueType elementType) {
    /** The supported families of types. A boxed type has the kind of its primitive type. */
    public enum Kind {
        BOOLEAN,
        INT,
        LONG,
        DOUBLE,
        STRING,
        BYTE_ARRAY,
        INT_ARRAY,
        LONG_ARRAY,
        ENUM,
        LIST,
        RECORD,
        UUID
    }

    /** Returns the element type of the innermost list, or this type if it is no list. */
    public ValueType getInnermostType() {
        return elementType == null ? this : elementType.getInnermostType();
    }

    /** Returns whether a value can hold an array or a list. */
    boolean isMutable() {
        return switch (kind) {
            case BYTE_ARRAY, INT_ARRAY, LONG_ARRAY, LIST -> true;
            case RECORD -> RecordSchema.getSchema(javaType).isMutable();
            case BOOLEAN, INT, LONG, DOUBLE, STRING, UUID, ENUM -> false;
        };
    }

    public boolean hasArrays() {
        ValueType innermost = getInnermostType();
        return innermost.kind == Kind.RECORD
                ? RecordSchema.getSchema(innermost.javaType).hasArrays()
                : innermost.javaType.isArray();
    }

    public ValueType requireElementType() {
        return Objects.requireNonNull(elementType, "elementType");
    }
}
