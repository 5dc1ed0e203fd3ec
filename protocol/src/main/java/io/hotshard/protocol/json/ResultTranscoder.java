package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ValueType;
import java.io.IOException;

/** Writes a binary result as JSON tokens without running application code. Fields that it lacks are omitted. */
record ResultTranscoder(ByteReader input, JsonGenerator output) {
    /** Writes the components that input holds as fields of the current object. */
    void copyComponents(Class<?> recordType) throws IOException {
        for (RecordSchema.Component component :
                RecordSchema.getSchema(recordType).components()) {
            if (input.hasRemaining() && readPresence(component.type())) {
                output.writeFieldName(component.getName());
                if (component.opaqueId()) {
                    output.writeString(OpaqueIds.formatId(input.readSignedVarLong()));
                } else {
                    copyValue(component.type());
                }
            }
        }
    }

    private boolean readPresence(ValueType type) {
        return !type.optional() || input.readBoolean();
    }

    private void copyValue(ValueType type) throws IOException {
        switch (type.kind()) {
            case BOOLEAN -> output.writeBoolean(input.readBoolean());
            case INT -> output.writeNumber(input.readSignedVarInt());
            case LONG -> output.writeNumber(input.readSignedVarLong());
            case DOUBLE -> output.writeNumber(input.readDouble());
            case STRING -> output.writeString(input.readString());
            case BYTE_ARRAY -> output.writeBinary(input.readSizedBytes());
            case ENUM -> output.writeString(readConstant(type.javaType().getEnumConstants()));
            case INT_ARRAY, LONG_ARRAY, LIST -> copyElements(type);
            case RECORD -> {
                output.writeStartObject();
                copyComponents(type.javaType());
                output.writeEndObject();
            }
        }
    }

    private String readConstant(Object[] constants) {
        int ordinal = input.readVarInt();
        if (ordinal >= constants.length) {
            throw new MalformedDataException("enum ordinal=" + ordinal + " is not declared");
        }
        return ((Enum<?>) constants[ordinal]).name();
    }

    private void copyElements(ValueType type) throws IOException {
        output.writeStartArray();
        for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
            if (type.kind() == ValueType.Kind.INT_ARRAY) {
                output.writeNumber(input.readSignedVarInt());
            } else if (type.kind() == ValueType.Kind.LONG_ARRAY) {
                output.writeNumber(input.readLong());
            } else if (readPresence(type.requireElementType())) {
                copyValue(type.requireElementType());
            } else {
                output.writeNull();
            }
        }
        output.writeEndArray();
    }
}
