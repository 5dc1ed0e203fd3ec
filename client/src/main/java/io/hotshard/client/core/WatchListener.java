package io.hotshard.client.core;

import org.slf4j.LoggerFactory;

/** Receives the results of a {@link Watch} on the client's event loop. It must not block. */
@FunctionalInterface
public interface WatchListener<T> {
    /** Gets the first result, each changed one, and the first after an error. Other listeners can get the same object. */
    void handleResult(T result);

    /** Gets a poll's error, unless it repeats the previous one's code. The watch continues until it or its client is closed. */
    default void handleError(CallException error) {
        LoggerFactory.getLogger(WatchListener.class).debug("a watch's poll failed", error);
    }
}
