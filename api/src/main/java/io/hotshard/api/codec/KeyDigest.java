package io.hotshard.api.codec;

import io.hotshard.api.InvalidArgumentException;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The integers that stand for a String, UUID or byte[] in a stored key: the first two big-endian words of the SHA-256 digest of
 * its unescaped JSON string. That is a storage format. It uses the JSON form so that a command can locate a partition without the schema.
 */
public final class KeyDigest {
    public static final int DIGEST_BYTES = 32;

    private static final ThreadLocal<KeyDigest> INSTANCES = ThreadLocal.withInitial(KeyDigest::new);

    private final MessageDigest sha256;
    private final byte[] digest = new byte[DIGEST_BYTES];

    private KeyDigest() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JVM has no SHA-256", e);
        }
    }

    /** Returns the integer that stands for a partition ID. An integer stands for itself. */
    public static long computePartitionId(@Nullable Object partitionId) {
        return partitionId instanceof Number number && isInteger(number)
                ? number.longValue()
                : digestText(encodeText(partitionId)).getFirstWord();
    }

    /** Returns all DIGEST_BYTES of a partition ID's digest, or null for an integer. */
    public static byte @Nullable [] computeWholeDigest(Object partitionId) {
        return partitionId instanceof Number
                ? null
                : digestText(encodeText(partitionId)).digest.clone();
    }

    static boolean isInteger(Number key) {
        return key instanceof Long || key instanceof Integer || key instanceof Short || key instanceof Byte;
    }

    /** Returns the UTF-8 of the unescaped JSON string of key. */
    static byte[] encodeText(@Nullable Object key) {
        if (key instanceof String || key instanceof UUID) {
            return key.toString().getBytes(StandardCharsets.UTF_8);
        } else if (key instanceof byte[] bytes) {
            return Base64.getEncoder().encode(bytes);
        }
        throw new InvalidArgumentException(
                "a partition ID must be an integer, String, UUID or byte[], not " + describeType(key));
    }

    static String describeType(@Nullable Object key) {
        return key == null ? "null" : key.getClass().getSimpleName();
    }

    /** The result is valid until this thread's next call. */
    static KeyDigest digestText(byte[] text) {
        KeyDigest instance = INSTANCES.get();
        // A function's stack can have overflowed in the previous call.
        instance.sha256.reset();
        instance.sha256.update(text);
        try {
            instance.sha256.digest(instance.digest, 0, DIGEST_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("a SHA-256 digest exceeds " + DIGEST_BYTES + " bytes", e);
        }
        return instance;
    }

    long getFirstWord() {
        return Long.reverseBytes((long) ByteWriter.LONG.get(digest, 0));
    }

    long getSecondWord() {
        return Long.reverseBytes((long) ByteWriter.LONG.get(digest, Long.BYTES));
    }
}
