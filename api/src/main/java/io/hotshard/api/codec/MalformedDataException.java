package io.hotshard.api.codec;

/** Bytes are not a valid encoding. */
public class MalformedDataException extends RuntimeException {
    public MalformedDataException(String message) {
        super(message);
    }
}
