package io.hotshard.server.application;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ValueType;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Generates encoded records of any type. It chooses their structure, and the caller their numbers and strings. */
public final class RecordGenerator {
    /** Supplies the value of a component, or of one of its elements. */
    public interface ScalarSource {
        long drawNumber(String componentName, boolean isLong);

        String drawString(String componentName);
    }

    private static final int MAX_ELEMENT_COUNT = 3;
    private static final List<String> STRING_FORMATS =
            List.of("%d", "name%d", "NAME%d", " Name %d ", "User%d@example.com", "00000000-0000-4000-A000-%012d");

    private final RandomGenerator random;
    private final ScalarSource scalars;
    private final ByteWriter writer = new ByteWriter();

    private RecordGenerator(RandomGenerator random, ScalarSource scalars) {
        this.random = random;
        this.scalars = scalars;
    }

    public static byte[] generateRecord(Class<?> recordType, RandomGenerator random, ScalarSource scalars) {
        RecordGenerator generator = new RecordGenerator(random, scalars);
        generator.writeRecord(recordType);
        return generator.writer.toByteArray();
    }

    /** Embeds number in one of the formats that constructors commonly require. */
    public static String generateString(RandomGenerator random, long number) {
        return String.format(Locale.ROOT, STRING_FORMATS.get(random.nextInt(STRING_FORMATS.size())), number);
    }

    private void writeRecord(Class<?> recordType) {
        for (RecordSchema.Component component :
                RecordSchema.getSchema(recordType).components()) {
            writeValue(component.getName(), component.type());
        }
    }

    private void writeValue(String name, ValueType type) {
        if (type.optional()) {
            boolean isPresent = random.nextBoolean();
            writer.writeBoolean(isPresent);
            if (!isPresent) {
                return;
            }
        }
        switch (type.kind()) {
            case BOOLEAN -> writer.writeBoolean(random.nextBoolean());
            case INT -> writer.writeSignedVarInt((int) scalars.drawNumber(name, false));
            case LONG -> writer.writeSignedVarLong(scalars.drawNumber(name, true));
            case DOUBLE -> writer.writeDouble(scalars.drawNumber(name, false) / 4.0);
            case STRING -> writer.writeString(scalars.drawString(name));
            case UUID -> writer.writeUuid(new UUID(0, scalars.drawNumber(name, true)));
            case BYTE_ARRAY -> writeElements(() -> writer.writeByte((byte) scalars.drawNumber(name, false)));
            case INT_ARRAY -> writeElements(() -> writer.writeSignedVarInt((int) scalars.drawNumber(name, false)));
            case LONG_ARRAY -> writeElements(() -> writer.writeLong(scalars.drawNumber(name, true)));
            case ENUM ->
                writer.writeVarLong(random.nextInt(Math.max(1, type.javaType().getEnumConstants().length)));
            case LIST -> writeElements(() -> writeValue(name, type.requireElementType()));
            case RECORD -> writeRecord(type.javaType());
        }
    }

    private void writeElements(Runnable elementWriter) {
        int elementCount = random.nextInt(MAX_ELEMENT_COUNT + 1);
        writer.writeVarLong(elementCount);
        for (int index = 0; index < elementCount; index++) {
            elementWriter.run();
        }
    }
}
