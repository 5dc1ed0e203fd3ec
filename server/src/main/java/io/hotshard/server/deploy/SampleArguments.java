package io.hotshard.server.deploy;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ValueType;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates a repeatable sequence of encoded records. Most values are small and positive, as constructors demand. */
final class SampleArguments {
    private static final int[] MAX_BIT_COUNTS = {4, 10, 31, 62};
    private static final int MAX_ELEMENT_COUNT = 3;
    private static final List<String> STRING_FORMATS =
            List.of("%d", "name%d", "NAME%d", " Name %d ", "User%d@example.com", "00000000-0000-4000-A000-%012d");

    private final RandomGenerator random = new SplittableRandom(0);
    private final ByteWriter writer = new ByteWriter();
    private int maxBitCount;

    byte[] generateRecord(Class<?> recordType) {
        maxBitCount = MAX_BIT_COUNTS[random.nextInt(MAX_BIT_COUNTS.length)];
        writer.clear();
        writeRecord(recordType);
        return writer.toByteArray();
    }

    private void writeRecord(Class<?> recordType) {
        RecordSchema.getSchema(recordType).components().forEach(component -> writeValue(component.type()));
    }

    private void writeValue(ValueType type) {
        if (type.optional()) {
            boolean isPresent = random.nextBoolean();
            writer.writeBoolean(isPresent);
            if (!isPresent) {
                return;
            }
        }
        switch (type.kind()) {
            case BOOLEAN -> writer.writeBoolean(random.nextBoolean());
            case INT -> writer.writeSignedVarInt((int) drawNumber());
            case LONG -> writer.writeSignedVarLong(drawNumber());
            case DOUBLE -> writer.writeDouble(drawNumber() / 4.0);
            case STRING ->
                writer.writeString(String.format(
                        Locale.ROOT, STRING_FORMATS.get(random.nextInt(STRING_FORMATS.size())), drawNumber()));
            case BYTE_ARRAY -> writeElements(() -> writer.writeByte((byte) drawNumber()));
            case INT_ARRAY -> writeElements(() -> writer.writeSignedVarInt((int) drawNumber()));
            case LONG_ARRAY -> writeElements(() -> writer.writeLong(drawNumber()));
            case ENUM ->
                writer.writeVarLong(random.nextInt(Math.max(1, type.javaType().getEnumConstants().length)));
            case LIST -> writeElements(() -> writeValue(type.requireElementType()));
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

    private long drawNumber() {
        long magnitude = random.nextLong(2L << random.nextInt(maxBitCount));
        return random.nextInt(8) == 0 ? -magnitude : magnitude;
    }
}
