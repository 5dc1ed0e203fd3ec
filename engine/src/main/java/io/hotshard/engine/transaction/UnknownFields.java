package io.hotshard.engine.transaction;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.RowKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The trailing fields that another version of the application appended to the rows that a function has read. Writing
 * such a row back keeps them, so that a rollback or a deploy in progress loses no data.
 */
final class UnknownFields {
    /** Null for nearly all executions. */
    private @Nullable Map<RowKey, byte[]> bytesByKey;

    boolean isEmpty() {
        return bytesByKey == null;
    }

    void clear() {
        bytesByKey = null;
    }

    /** Keeps what the row's codec left unread in value. */
    void retainFields(RowKey key, ByteReader value) {
        if (bytesByKey == null) {
            bytesByKey = new HashMap<>();
        }
        bytesByKey.put(key, value.readBytes(value.getRemainingBytes()));
    }

    void appendFields(RowKey key, ByteWriter value) {
        byte[] bytes = bytesByKey == null ? null : bytesByKey.get(key);
        if (bytes != null) {
            value.writeBytes(bytes);
        }
    }

    void removeFields(RowKey key) {
        if (bytesByKey != null) {
            bytesByKey.remove(key);
        }
    }
}
