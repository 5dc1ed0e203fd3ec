package io.hotshard.client;

import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps whatever an application's callback throws from affecting the other calls of the batch. */
record GuardedCallback<T>(CallCallback<T> delegate) implements CallCallback<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedCallback.class);

    @Override
    public void handleResult(T result) {
        try {
            delegate.handleResult(result);
        } catch (Throwable e) {
            CoreDriver.reportIfOutOfMemory(e);
            LOGGER.error("a callback threw in handleResult", e);
        }
    }

    @Override
    public void handleError(CallException error) {
        try {
            delegate.handleError(error);
        } catch (Throwable e) {
            CoreDriver.reportIfOutOfMemory(e);
            LOGGER.error("a callback threw in handleError", e);
        }
    }
}
