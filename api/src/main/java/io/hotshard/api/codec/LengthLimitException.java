package io.hotshard.api.codec;

/** Stops an encoder whose output exceeds the limit of {@link ByteWriter#limitAppendedBytes}. */
public final class LengthLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LengthLimitException(long maxLength) {
        super("the output exceeds maxLength=" + maxLength);
    }
}
