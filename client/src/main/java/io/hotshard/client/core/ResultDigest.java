package io.hotshard.client.core;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** Detects a changed result, in memory that does not depend on the result's length. */
final class ResultDigest {
    /** A result up to this length is its own digest. */
    private static final int MAX_COPIED_BYTES = 512;

    private final int resultLength;
    private final byte[] digest;

    ResultDigest(byte[] result) {
        this.resultLength = result.length;
        try {
            this.digest = result.length <= MAX_COPIED_BYTES
                    ? result
                    : MessageDigest.getInstance("SHA-256").digest(result);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    boolean hasSameResult(ResultDigest other) {
        return resultLength == other.resultLength && Arrays.equals(digest, other.digest);
    }
}
