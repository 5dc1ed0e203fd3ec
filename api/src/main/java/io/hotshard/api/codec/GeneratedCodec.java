package io.hotshard.api.codec;

import io.hotshard.api.codec.RecordSchema.Component;
import org.jspecify.annotations.Nullable;

/**
 * The superclass of generated codecs, which is public only because they live in their records' packages. It holds all
 * their branches, so that the generated methods are straight-line code.
 */
public abstract class GeneratedCodec {
    /** Zero bytes decode as null, zero or empty for every type, so they stand in for a missing component. */
    private static final byte[] ZEROS = new byte[4096];

    /** How a decoder treats the end of its input. */
    public enum Mode {
        /** Any trailing component can be missing, and trailing bytes are ignored. */
        EVOLVABLE,
        /** Optional trailing components can be missing, and trailing bytes other than zero are an error. */
        ARGUMENTS,
        /** No component can be missing, and trailing bytes belong to the enclosing value. */
        NESTED
    }

    private final RecordSchema schema;
    private final Mode mode;

    protected GeneratedCodec(RecordSchema schema, Mode mode) {
        this.schema = schema;
        this.mode = mode;
    }

    protected static Codec<?> createComponentCodec(Class<?> recordType, int componentIndex) {
        Component component = RecordSchema.getSchema(recordType).components().get(componentIndex);
        return ValueCodecs.createCodec(component.type(), component);
    }

    /** Returns the reader from which to decode a component. */
    protected final ByteReader selectReader(ByteReader reader, int componentIndex) {
        return reader.hasRemaining() ? reader : replaceMissingComponent(componentIndex);
    }

    private ByteReader replaceMissingComponent(int componentIndex) {
        Component component = schema.components().get(componentIndex);
        if (mode == Mode.EVOLVABLE
                || (mode == Mode.ARGUMENTS && component.type().optional())) {
            return new ByteReader(ZEROS);
        }
        throw new MalformedDataException("input ends before " + component.getQualifiedName());
    }

    protected final void checkEndOfInput(ByteReader reader) {
        if (mode == Mode.ARGUMENTS && reader.hasRemaining()) {
            reader.skipAbsentComponents(schema.recordType().getSimpleName());
        }
    }

    protected final Object requireComponent(@Nullable Object value, int componentIndex) {
        if (value == null) {
            throw RecordSchema.createError(
                    schema.components().get(componentIndex).declaration(), "is null but not @Nullable");
        }
        return value;
    }
}
