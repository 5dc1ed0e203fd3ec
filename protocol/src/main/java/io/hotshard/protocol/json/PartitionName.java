package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.codec.Utf8;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A partition as an operator names it: its kind, and its ID in JSON, as in {@code event:42} or {@code email:"ana@example.com"}.
 *
 * @param partitionId the integer ID, or the digest of text
 * @param text the unescaped JSON string of a String, UUID or byte[] ID; null for an integer
 */
public record PartitionName(
        PartitionKind kind, long partitionId, @Nullable String text) {
    private static final Pattern NAME = Pattern.compile("(\\w{1,100}):(?:(-?[0-9]{1,19})|(\".*\"))", Pattern.DOTALL);
    private static final JsonFactory JSON = new JsonFactory();

    /** Throws IllegalArgumentException. */
    public static PartitionName parse(String name) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            throw createSyntaxError(name);
        }
        PartitionKind kind = PartitionKind.define(matcher.group(1));
        if (matcher.group(2) != null) {
            return new PartitionName(kind, Long.parseLong(matcher.group(2)), null);
        }
        try (JsonParser parser = JSON.createParser(matcher.group(3))) {
            String text = parser.nextTextValue();
            if (parser.nextToken() != null || !Utf8.canEncode(text)) {
                throw createSyntaxError(name);
            }
            return new PartitionName(kind, PartitionKind.computePartitionId(text), text);
        } catch (IOException e) {
            throw createSyntaxError(name);
        }
    }

    public long getHash() {
        return kind.hashPartition(partitionId);
    }

    /** Returns the name under which nodes report the partition. They know only the digest of a text. */
    public String formatWithInteger() {
        return kind + ":" + partitionId;
    }

    private static IllegalArgumentException createSyntaxError(String name) {
        return new IllegalArgumentException("partition '" + name
                + "' is not KIND:ID, such as event:42, or 'email:\"ana@example.com\"' with a JSON string");
    }
}
