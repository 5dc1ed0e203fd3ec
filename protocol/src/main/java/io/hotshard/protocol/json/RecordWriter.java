package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ValueType;
import java.io.IOException;
import java.util.Base64;
import java.util.List;

/** Writes records as JSON tokens. */
final class RecordWriter {
    private RecordWriter() {}

    static void writeRecord(Object record, JsonGenerator output) throws IOException {
        output.writeStartObject();
        writeComponents(record, output);
        output.writeEndObject();
    }

    /** Writes the non-null components of record as fields of the current object. */
    static void writeComponents(Object record, JsonGenerator output) throws IOException {
        RecordAccess access = RecordAccess.getAccess(record.getClass());
        for (RecordSchema.Component component : access.getComponents()) {
            Object value = access.getValue(record, component);
            if (value != null && component.opaqueId()) {
                output.writeStringField(component.getName(), OpaqueIds.formatId((Long) value));
            } else if (value != null) {
                output.writeFieldName(component.getName());
                writeValue(component.type(), value, output);
            }
        }
    }

    private static void writeValue(ValueType type, Object value, JsonGenerator output) throws IOException {
        switch (type.kind()) {
            case BOOLEAN -> output.writeBoolean((Boolean) value);
            case INT -> output.writeNumber((Integer) value);
            case LONG -> output.writeNumber((Long) value);
            case DOUBLE -> output.writeNumber((Double) value);
            case STRING, UUID -> output.writeString(value.toString());
            case BYTE_ARRAY -> output.writeString(Base64.getEncoder().encodeToString((byte[]) value));
            case INT_ARRAY -> output.writeArray((int[]) value, 0, ((int[]) value).length);
            case LONG_ARRAY -> output.writeArray((long[]) value, 0, ((long[]) value).length);
            case ENUM -> output.writeString(((Enum<?>) value).name());
            case LIST -> writeList(type.requireElementType(), (List<?>) value, output);
            case RECORD -> writeRecord(value, output);
        }
    }

    private static void writeList(ValueType elementType, List<?> elements, JsonGenerator output) throws IOException {
        output.writeStartArray();
        for (Object element : elements) {
            if (element == null) {
                output.writeNull();
            } else {
                writeValue(elementType, element, output);
            }
        }
        output.writeEndArray();
    }
}
