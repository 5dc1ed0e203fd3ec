package io.hotshard.api;

import io.hotshard.api.codec.Utf8;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** A UUIDv7 (RFC 9562) that identifies one request within its home partition, across all retries. */
public record RequestId(long highBits, long lowBits) {
    private static final long MAX_TIMESTAMP_MS = (1L << 48) - 1;
    private static final int TEXT_LENGTH = 36;

    /** Returns the creation time in milliseconds since the epoch. */
    public static long getTimestampMs(long highBits) {
        return highBits >>> 16;
    }

    public long getTimestampMs() {
        return getTimestampMs(highBits);
    }

    public static boolean isVersion7(long highBits, long lowBits) {
        return (highBits & 0xF000) == 0x7000 && lowBits >>> 62 == 0b10;
    }

    /** Returns a new ID with the current time, and with bits from a cryptographic generator (RFC 9562, 6.9). */
    public static RequestId generate() {
        // After its version digit, a UUIDv4 has the layout of a UUIDv7.
        UUID random = UUID.randomUUID();
        return assembleId(
                System.currentTimeMillis(),
                (int) random.getMostSignificantBits(),
                random.getLeastSignificantBits() << 2);
    }

    public static RequestId create(long timestampMs, RandomGenerator random) {
        return assembleId(timestampMs, random.nextInt(), random.nextLong());
    }

    /**
     * Returns an ID that depends only on the parameters, so that any process can retry the request that a business
     * object stands for, such as a shopping cart, without having stored the ID.
     */
    public static RequestId derive(long creationTimeMs, String businessKey) {
        if (creationTimeMs < 0 || creationTimeMs > MAX_TIMESTAMP_MS) {
            throw createError("creationTimeMs=" + creationTimeMs + " is outside 0.." + MAX_TIMESTAMP_MS);
        }
        if (!Utf8.canEncode(businessKey)) {
            throw createError("businessKey contains an unpaired surrogate");
        }
        try {
            ByteBuffer digest = ByteBuffer.wrap(
                    MessageDigest.getInstance("SHA-256").digest(businessKey.getBytes(StandardCharsets.UTF_8)));
            return assembleId(creationTimeMs, digest.getInt(), digest.getLong());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java platform requires SHA-256", e);
        }
    }

    /** Parses the 36-character form of a UUIDv7 in either case, or throws INVALID_REQUEST_ID. */
    public static RequestId parse(String text) {
        if (text.length() != TEXT_LENGTH) {
            throw createError("request ID has " + text.length() + " characters; a UUID has " + TEXT_LENGTH);
        }
        try {
            UUID uuid = UUID.fromString(text);
            // UUID.fromString also accepts signs and misplaced hyphens, which would give one ID several spellings.
            if (uuid.toString().equalsIgnoreCase(text)) {
                return fromUuid(uuid);
            }
        } catch (IllegalArgumentException e) {
            throw createSyntaxError(text);
        }
        throw createSyntaxError(text);
    }

    /** Converts a UUIDv7, or throws INVALID_REQUEST_ID. */
    public static RequestId fromUuid(UUID uuid) {
        if (!isVersion7(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits())) {
            throw createError("request ID " + uuid + " is not a UUIDv7");
        }
        return new RequestId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    }

    public UUID toUuid() {
        return new UUID(highBits, lowBits);
    }

    @Override
    public String toString() {
        return toUuid().toString();
    }

    private static RequestId assembleId(long timestampMs, int highRandomBits, long lowRandomBits) {
        return new RequestId(
                timestampMs << 16 | 0x7000 | (highRandomBits & 0xFFF), lowRandomBits >>> 2 | Long.MIN_VALUE);
    }

    private static HotshardException createSyntaxError(String text) {
        return createError("request ID '" + text + "' is not a UUID");
    }

    private static HotshardException createError(String message) {
        return new HotshardException(ErrorCode.INVALID_REQUEST_ID, Outcome.NOT_APPLIED, message);
    }
}
