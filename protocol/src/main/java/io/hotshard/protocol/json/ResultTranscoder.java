package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.ValueType;
import io.hotshard.api.schema.ValueSchema;
import java.io.IOException;
import java.util.List;

/** Writes a binary result as JSON tokens without running application code. Fields that it lacks are omitted. */
record ResultTranscoder(ByteReader input, JsonGenerator output) {
    /** Writes the components that input holds as fields of the current object. */
    void copyComponents(ValueSchema schema) throws IOException {
        for (ValueSchema component : schema.children()) {
            if (input.hasRemaining() && component.readPresence(input)) {
                output.writeFieldName(component.name());
                copyComponent(component);
            }
        }
    }

    /** Writes the value of a component that is present. */
    void copyComponent(ValueSchema component) throws IOException {
        if (component.opaqueId()) {
            output.writeString(OpaqueIds.formatId(input.readSignedVarLong()));
        } else {
            copyValue(component);
        }
    }

    private void copyValue(ValueSchema type) throws IOException {
        switch (type.kind()) {
            case BOOLEAN -> output.writeBoolean(input.readBoolean());
            case INT -> output.writeNumber(input.readSignedVarInt());
            case LONG -> output.writeNumber(input.readSignedVarLong());
            case DOUBLE -> output.writeNumber(input.readDouble());
            case STRING -> output.writeString(input.readString());
            case UUID -> output.writeString(input.readUuid().toString());
            case BYTE_ARRAY -> output.writeBinary(input.readSizedBytes());
            case ENUM -> output.writeString(readConstant(type.constants()));
            case INT_ARRAY, LONG_ARRAY, LIST -> copyElements(type);
            case RECORD -> {
                output.writeStartObject();
                copyComponents(type);
                output.writeEndObject();
            }
        }
    }

    private String readConstant(List<String> constants) {
        int ordinal = input.readVarInt();
        if (ordinal >= constants.size()) {
            throw new MalformedDataException("enum ordinal=" + ordinal + " is not declared");
        }
        return constants.get(ordinal);
    }

    private void copyElements(ValueSchema type) throws IOException {
        output.writeStartArray();
        for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
            if (type.kind() == ValueType.Kind.INT_ARRAY) {
                output.writeNumber(input.readSignedVarInt());
            } else if (type.kind() == ValueType.Kind.LONG_ARRAY) {
                output.writeNumber(input.readLong());
            } else if (type.getElement().readPresence(input)) {
                copyValue(type.getElement());
            } else {
                output.writeNull();
            }
        }
        output.writeEndArray();
    }
}
