package io.hotshard.api.schema;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.RecordSchema.Component;
import io.hotshard.api.codec.ValueType.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names the nested record that a constructor has refused. A codec tracks no path, so this decodes them again. */
public final class RefusedRecords {
    private RefusedRecords() {}

    /** Returns whether a constructor that throws failure has found its values invalid. */
    public static boolean isRefusal(Throwable failure) {
        return failure instanceof InvalidArgumentException || failure instanceof IllegalArgumentException;
    }

    /** Converts refusal, which the decoding of input as a recordType has thrown. */
    public static InvalidArgumentException describeRefusal(Class<?> recordType, ByteReader input, Throwable refusal) {
        ByteReader inline = ValueSchema.describeRecord(recordType).openInline(input, ColumnLayout.Usage.ARGUMENTS);
        String path = searchComponents(recordType, inline, "");
        return new InvalidArgumentException((path == null ? "" : path + ": ") + refusal.getMessage());
    }

    private static @Nullable String searchComponents(Class<?> recordType, ByteReader input, String prefix) {
        List<Component> components = RecordSchema.getSchema(recordType).components();
        String path = null;
        for (int index = 0; path == null && index < components.size() && input.hasRemaining(); index++) {
            ValueSchema schema =
                    ValueSchema.describeRecord(recordType).children().get(index);
            Class<?> innermostType =
                    components.get(index).type().getInnermostType().javaType();
            path = searchValue(schema, innermostType, input, prefix + schema.name());
        }
        return path;
    }

    private static @Nullable String searchValue(
            ValueSchema schema, Class<?> innermostType, ByteReader input, String path) {
        if (!schema.readPresence(input)) {
            return null;
        }
        if (!innermostType.isRecord()) {
            schema.skipPresentValue(input);
            return null;
        }
        if (schema.kind() == Kind.LIST) {
            String refusedPath = null;
            for (int index = 0, count = input.readLength(); refusedPath == null && index < count; index++) {
                refusedPath = searchValue(schema.getElement(), innermostType, input, path + "[" + index + "]");
            }
            return refusedPath;
        }
        ByteReader record = new ByteReader(input.getArray(), input.getPosition(), input.getRemainingBytes());
        String nestedPath = searchComponents(innermostType, input, path + ".");
        return nestedPath == null && isRefused(innermostType, record) ? path : nestedPath;
    }

    private static boolean isRefused(Class<?> recordType, ByteReader input) {
        try {
            Codecs.getInlineCodec(recordType.asSubclass(Record.class)).decode(input);
            return false;
        } catch (RuntimeException e) {
            return true;
        }
    }
}
