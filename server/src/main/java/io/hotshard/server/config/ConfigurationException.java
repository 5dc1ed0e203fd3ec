package io.hotshard.server.config;

/** A mistake in a file, an option or the environment that the operator can correct. The message says how. */
public final class ConfigurationException extends RuntimeException {
    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
