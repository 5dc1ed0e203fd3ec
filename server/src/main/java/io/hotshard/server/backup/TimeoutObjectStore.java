package io.hotshard.server.backup;

import io.hotshard.cluster.archive.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each request to a store a deadline, after which it interrupts and repeats the request. Each repetition allows for a
 * slower link. So createObject can return false for an object that its own first attempt has created.
 */
public final class TimeoutObjectStore implements ObjectStore {
    /** The timeout of a request without content. */
    public static final Duration BASE_TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(TimeoutObjectStore.class);
    private static final List<Long> MIN_BYTES_PER_SECOND_BY_ATTEMPT = List.of(4L << 20, 512L << 10, 64L << 10);

    /** Stands for the size of a whole object whose size is unknown. It is that of a base's objects. */
    private static final int TYPICAL_OBJECT_BYTES = 4 << 20;

    private final ObjectStore store;
    private final Duration baseTimeout;
    private final ExecutorService executor;

    /** The threads must not keep the process alive, since a hung file system ignores interrupts. */
    public TimeoutObjectStore(ObjectStore store, Duration baseTimeout, ThreadFactory threads) {
        this.store = store;
        this.baseTimeout = baseTimeout;
        this.executor = Executors.newCachedThreadPool(threads);
    }

    @Override
    public Location getLocation() {
        return store.getLocation();
    }

    @Override
    public boolean createObject(String name, byte[] content) throws IOException {
        return runRequest("create object=" + name, content.length, () -> store.createObject(name, content));
    }

    @Override
    public void replaceObject(String name, byte[] content) throws IOException {
        runRequest("replace object=" + name, content.length, () -> {
            store.replaceObject(name, content);
            return name;
        });
    }

    @Override
    public byte @Nullable [] readObject(String name, int offset, int maxLength) throws IOException {
        int sizeBytes = maxLength == Integer.MAX_VALUE ? TYPICAL_OBJECT_BYTES : maxLength;
        return runRequest(
                        "read object=" + name,
                        sizeBytes,
                        () -> Optional.ofNullable(store.readObject(name, offset, maxLength)))
                .orElse(null);
    }

    @Override
    public List<String> listNames(String directory) throws IOException {
        return runRequest("list directory=" + directory, 0, () -> store.listNames(directory));
    }

    @Override
    public void deleteObject(String name) throws IOException {
        runRequest("delete object=" + name, 0, () -> {
            store.deleteObject(name);
            return name;
        });
    }

    private <T> T runRequest(String action, long sizeBytes, Callable<T> request) throws IOException {
        String failure = "";
        for (long bytesPerSecond : MIN_BYTES_PER_SECOND_BY_ATTEMPT) {
            long timeoutMs = baseTimeout.toMillis() + sizeBytes * 1000 / bytesPerSecond;
            Future<T> result = executor.submit(request);
            try {
                return result.get(timeoutMs, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                failure = "cannot " + action + " in the archive "
                        + getLocation().uri() + " within timeoutMs=" + timeoutMs;
                LOGGER.warn("The store does not answer: {}", failure);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting to " + action);
            } catch (ExecutionException e) {
                throw ParallelTaskRunner.unwrapFailure(e);
            } finally {
                result.cancel(true);
            }
        }
        throw new IOException(failure);
    }
}
