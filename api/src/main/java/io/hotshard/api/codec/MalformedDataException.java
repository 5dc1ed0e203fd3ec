package io.hotshard.api.codec;

/** Bytes are not a valid encoding. */
public final class MalformedDataException extends RuntimeException {
    public MalformedDataException(String message) {
        super(message);
    }
}
