package io.hotshard.api.codec;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Limits;
import io.hotshard.api.codec.ValueType.Kind;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes the partition ID or one key of an {@link EncodedKey}. It keeps its last digest, since a put usually follows a get. */
final class KeyComponent {
    private final ByteWriter original = new ByteWriter(0);
    /** The String or UUID from which the other fields were computed, or null. */
    private @Nullable Object digestedKey;

    long firstWord;
    long secondWord;

    /** Sets the words of a component that is stored without a digest: an integer, or a UUID in unsigned order. */
    void setOrderedKey(RecordSchema.Component component, @Nullable Object key) {
        digestedKey = null;
        if (component.type().kind() == Kind.UUID && key instanceof UUID uuid) {
            firstWord = uuid.getMostSignificantBits() ^ Long.MIN_VALUE;
            secondWord = uuid.getLeastSignificantBits() ^ Long.MIN_VALUE;
        } else if (component.type().kind() != Kind.UUID
                && key instanceof Number number
                && KeyDigest.isInteger(number)) {
            firstWord = number.longValue();
            secondWord = 0;
        } else {
            throw createTypeError(component, key);
        }
    }

    /** Sets the words to the digest of key, and appends its encoding to originals. */
    void setDigestedKey(RecordSchema.Component component, @Nullable Object key, ByteWriter originals) {
        if (key == null || key.getClass() != component.type().javaType()) {
            throw createTypeError(component, key);
        }
        if (!key.equals(digestedKey)) {
            digestedKey = null;
            KeyDigest digest = KeyDigest.digestText(encodeOriginal(component, key));
            firstWord = digest.getFirstWord();
            secondWord = digest.getSecondWord();
            digestedKey = key instanceof byte[] ? null : key;
        }
        originals.writeBytes(original.getArray(), 0, original.getLength());
    }

    /** Returns the text to digest. */
    private byte[] encodeOriginal(RecordSchema.Component component, Object key) {
        original.clear();
        byte[] bytes = writeOriginal(component, key, original);
        return bytes != null && key instanceof String ? bytes : KeyDigest.encodeText(key);
    }

    /** Returns the bytes of a String or byte[], and null for a UUID. */
    static byte @Nullable [] writeOriginal(RecordSchema.Component component, Object key, ByteWriter output) {
        if (key instanceof UUID uuid) {
            output.writeUuid(uuid);
            return null;
        }
        byte[] bytes = key instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : (byte[]) key;
        if (bytes.length > Limits.MAX_KEY_BYTES) {
            throw new InvalidArgumentException(component.getQualifiedName() + " has " + bytes.length
                    + " bytes; the limit of a key is " + Limits.MAX_KEY_BYTES);
        }
        if (key instanceof String text && !Utf8.canEncode(text)) {
            throw new InvalidArgumentException(component.getQualifiedName() + " contains an unpaired surrogate");
        }
        output.writeSizedBytes(bytes);
        return bytes;
    }

    private static IllegalArgumentException createTypeError(RecordSchema.Component component, @Nullable Object key) {
        return RecordSchema.createError(
                component.declaration(),
                "has the type " + component.type().javaType().getSimpleName() + ", but the call passes "
                        + KeyDigest.describeType(key));
    }
}
