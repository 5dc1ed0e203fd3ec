package io.hotshard.client.core;

/** Receives exactly one result or error for a call. It must not block. It may submit more calls. */
public interface CallCallback<T> {
    void handleResult(T result);

    void handleError(CallException error);
}
