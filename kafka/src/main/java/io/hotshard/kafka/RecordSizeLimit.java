package io.hotshard.kafka;

import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * The largest record that the worker's producer accepts, according to the connector's settings. The worker's own
 * settings, which a task cannot read, can allow more.
 *
 * @param escapesStrings whether the converter can write a value as a JSON string
 */
record RecordSizeLimit(int maxBytes, boolean escapesStrings) {
    static final String MAX_REQUEST_SIZE = "producer.override.max.request.size";

    private static final String KAFKA_DEFAULT_BYTES = "1048576";

    /** Covers the headers, the batch and the envelopes of JsonConverter. */
    private static final int OVERHEAD_BYTES = 512;

    static RecordSizeLimit parseProperties(Map<String, String> properties) {
        return new RecordSizeLimit(
                Integer.parseInt(properties
                        .getOrDefault(MAX_REQUEST_SIZE, KAFKA_DEFAULT_BYTES)
                        .strip()),
                !properties.getOrDefault("value.converter", "").contains("StringConverter"));
    }

    boolean isExceededBy(String key, String value) {
        // No character takes more than three bytes.
        return 3L * (key.length() + value.length()) + OVERHEAD_BYTES > maxBytes
                && countBytes(key) + countBytes(value) + OVERHEAD_BYTES > maxBytes;
    }

    private long countBytes(String text) {
        long escapeCount = escapesStrings
                ? text.chars()
                        .filter(character -> character == '"' || character == '\\')
                        .count()
                : 0;
        return text.getBytes(StandardCharsets.UTF_8).length + escapeCount;
    }
}
