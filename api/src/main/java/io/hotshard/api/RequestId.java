package io.hotshard.api;

/** A UUIDv7 (RFC 9562) that identifies one request within its home partition, across all retries. */
public record RequestId(long highBits, long lowBits) {
    /** Returns the creation time in milliseconds since the epoch. */
    public static long getTimestampMs(long highBits) {
        return highBits >>> 16;
    }

    public static boolean isVersion7(long highBits, long lowBits) {
        return (highBits & 0xF000) == 0x7000 && lowBits >>> 62 == 0b10;
    }

    public static RequestId create(long timestampMs, java.util.random.RandomGenerator random) {
        return new RequestId(
                timestampMs << 16 | 0x7000 | (random.nextInt() & 0xFFF), random.nextLong() >>> 2 | Long.MIN_VALUE);
    }
}
