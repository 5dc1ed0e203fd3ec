package io.hotshard.api.codec;

import io.hotshard.api.codec.GeneratedCodec.Mode;
import io.hotshard.api.schema.ColumnLayout;
import io.hotshard.api.schema.ValueSchema;
import java.lang.reflect.Constructor;

/**
 * Generates the codecs of records. A record is encoded as its components in declaration order, with no tags.
 *
 * <p>A component is a boolean, int, long, double (or their boxed types), String, UUID, enum, byte[], int[], long[], nested
 * record or List of these; JSpecify's {@code @Nullable} makes it optional. Any other declaration causes an
 * IllegalArgumentException, as does encoding null in a required component.
 *
 * <p>To evolve a format, append components to a top-level record and constants to an enum. A component that is appended to a
 * nested record needs {@link io.hotshard.api.Since}.
 *
 * <p>Decoding arbitrary bytes throws only {@link MalformedDataException} or what a record's constructor throws, and
 * allocates memory in proportion to the input size.
 */
public final class Codecs {
    private static final ClassValue<Constructor<?>> RECORD_CODEC_CONSTRUCTORS = new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> recordType) {
            return CodecGenerator.generateRecordCodec(RecordSchema.getSchema(recordType));
        }
    };

    private static final ClassValue<GeneratedCodec> ROW_CODECS = new ClassValue<>() {
        @Override
        protected GeneratedCodec computeValue(Class<?> rowType) {
            RecordSchema schema = RecordSchema.getSchema(rowType);
            RowCodec<?> codec =
                    (RowCodec<?>) createCodec(CodecGenerator.generateRowCodec(schema), schema, Mode.EVOLVABLE);
            ColumnLayout layout = schema.hasNestedSince()
                    ? ValueSchema.describeRowValue(rowType).layout()
                    : null;
            RowCodec<?> columnCodec = layout == null ? codec : new ColumnRowCodec<>(schema, codec, layout);
            KeyLayout keyLayout = KeyLayout.getLayout(rowType);
            return keyLayout.hasObjectKeys() ? new ObjectKeyRowCodec<>(schema, columnCodec, keyLayout) : columnCodec;
        }
    };

    private Codecs() {}

    /** Returns a codec that reads missing trailing components as null, zero or empty, and ignores trailing bytes. */
    public static <T extends Record> Codec<T> getCodec(Class<T> recordType) {
        return applyLayout(recordType, getInlineCodec(recordType), ColumnLayout.Usage.RESULT);
    }

    /** Returns the codec of the inline form of a {@link ColumnLayout}. */
    public static <T extends Record> Codec<T> getInlineCodec(Class<T> recordType) {
        return createRecordCodec(recordType, Mode.EVOLVABLE);
    }

    /**
     * Returns a codec for untrusted input: only optional trailing components can be missing, and only zeros can remain.
     */
    public static <T extends Record> Codec<T> getArgumentCodec(Class<T> recordType) {
        return applyLayout(recordType, createRecordCodec(recordType, Mode.ARGUMENTS), ColumnLayout.Usage.ARGUMENTS);
    }

    /** Returns a codec whose values omit the key components and evolve like those of {@link #getCodec}. */
    @SuppressWarnings("unchecked")
    public static <R extends Record> RowCodec<R> getRowCodec(Class<R> rowType) {
        return (RowCodec<R>) ROW_CODECS.get(rowType);
    }

    @SuppressWarnings("unchecked")
    static <T> Codec<T> createRecordCodec(Class<T> recordType, Mode mode) {
        return (Codec<T>)
                createCodec(RECORD_CODEC_CONSTRUCTORS.get(recordType), RecordSchema.getSchema(recordType), mode);
    }

    private static <T> Codec<T> applyLayout(Class<T> recordType, Codec<T> inlineCodec, ColumnLayout.Usage usage) {
        ColumnLayout layout = RecordSchema.getSchema(recordType).hasNestedSince()
                ? ValueSchema.describeRecord(recordType).layout()
                : null;
        return layout == null ? inlineCodec : new ColumnCodec<>(inlineCodec, layout, usage);
    }

    private static GeneratedCodec createCodec(Constructor<?> constructor, RecordSchema schema, Mode mode) {
        try {
            return (GeneratedCodec) constructor.newInstance(schema, mode);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot instantiate the codec of " + schema.recordType().getName(), e);
        }
    }
}
