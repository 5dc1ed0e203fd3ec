package io.hotshard.archive;

import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.cluster.archive.UnreadableObjectException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects of one bucket whose keys start with prefix. The server must support If-None-Match. */
record S3ObjectStore(S3Client client, Location location, String bucket, String prefix) implements ObjectStore {
    private static final int CONFLICT = 409;
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    /** Each attempt includes the SDK's retries. */
    private static final int MAX_READ_ATTEMPT_COUNT = 2;

    /** For the transient failures that the SDK does not retry. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    @Override
    public Location getLocation() {
        return location;
    }

    @Override
    public boolean createObject(String name, byte[] content) throws IOException {
        try {
            // A concurrent request for the same key can cause a conflict.
            retryRequest(
                    failure -> hasStatus(failure, CONFLICT),
                    () -> client.putObject(
                            request -> request.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
                            RequestBody.fromBytes(content)));
            return true;
        } catch (SdkException | UncheckedIOException e) {
            // A server that refuses a large body can close the connection before the client reads the status.
            if (hasStatus(e, PRECONDITION_FAILED) || (!(e instanceof S3Exception) && readObject(name, 0, 1) != null)) {
                return false;
            }
            throw createError("create object=" + name, e);
        }
    }

    @Override
    public void replaceObject(String name, byte[] content) throws IOException {
        try {
            client.putObject(request -> request.bucket(bucket).key(prefix + name), RequestBody.fromBytes(content));
        } catch (SdkException | UncheckedIOException e) {
            throw createError("replace object=" + name, e);
        }
    }

    /** A server that detects corruption aborts the response or fails the request, as it also does during an outage. */
    @Override
    public byte @Nullable [] readObject(String name, int offset, int maxLength) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return readRange(name, offset, maxLength);
            } catch (IOException e) {
                if (isTimeoutOrInterrupt(e) || isThrottled(e) || !canReadDescriptor()) {
                    throw e;
                }
                if (attemptCount == MAX_READ_ATTEMPT_COUNT) {
                    throw new UnreadableObjectException(name, "is unreadable: " + e.getMessage());
                }
            }
        }
    }

    private boolean canReadDescriptor() {
        try {
            return readRange(Archive.DESCRIPTOR_NAME, 0, 1) != null;
        } catch (IOException _) {
            return false;
        }
    }

    /** S3 throttles each prefix separately, so the descriptor can be readable meanwhile. */
    private static boolean isThrottled(IOException failure) {
        return failure.getCause() instanceof S3Exception response && response.isThrottlingException();
    }

    private static boolean isTimeoutOrInterrupt(Throwable failure) {
        return Thread.currentThread().isInterrupted()
                || Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                        .anyMatch(InterruptedIOException.class::isInstance);
    }

    private byte @Nullable [] readRange(String name, int offset, int maxLength) throws IOException {
        String range = "bytes=" + offset + "-" + ((long) offset + maxLength - 1);
        try {
            return client.getObjectAsBytes(
                            request -> request.bucket(bucket).key(prefix + name).range(range))
                    .asByteArrayUnsafe();
        } catch (NoSuchKeyException _) {
            return null;
        } catch (SdkException | UncheckedIOException e) {
            if (hasStatus(e, RANGE_NOT_SATISFIABLE)) {
                return new byte[0];
            }
            throw createError("read object=" + name, e);
        }
    }

    @Override
    public List<String> listNames(String directory) throws IOException {
        String directoryKey = prefix + directory + "/";
        try {
            // The SDK takes a truncated response for invalid XML, and throws UncheckedIOException if it has no body.
            return retryRequest(
                    failure -> (failure instanceof SdkClientException || failure instanceof UncheckedIOException)
                            && !isTimeoutOrInterrupt(failure),
                    () -> client
                            .listObjectsV2Paginator(request ->
                                    request.bucket(bucket).prefix(directoryKey).delimiter("/"))
                            .stream()
                            .flatMap(page -> Stream.concat(
                                    page.contents().stream().map(S3Object::key),
                                    page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                            .map(key -> key.substring(directoryKey.length()).replace("/", ""))
                            .sorted()
                            .toList());
        } catch (SdkException | UncheckedIOException e) {
            throw createError("list directory=" + directory, e);
        }
    }

    @Override
    public void deleteObject(String name) throws IOException {
        try {
            client.deleteObject(request -> request.bucket(bucket).key(prefix + name));
        } catch (SdkException | UncheckedIOException e) {
            throw createError("delete object=" + name, e);
        }
    }

    private static <T> T retryRequest(Predicate<RuntimeException> isTransient, Supplier<T> request) {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return request.get();
            } catch (SdkException | UncheckedIOException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT || !isTransient.test(e)) {
                    throw e;
                }
            }
        }
    }

    private static boolean hasStatus(RuntimeException failure, int statusCode) {
        return failure instanceof S3Exception response && response.statusCode() == statusCode;
    }

    private IOException createError(String action, RuntimeException cause) {
        return new IOException(
                "cannot " + action + " in the archive " + location.uri() + ": " + cause.getMessage(), cause);
    }
}
