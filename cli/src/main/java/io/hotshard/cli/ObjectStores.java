package io.hotshard.cli;

import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.server.backup.DirectoryObjectStore;
import io.hotshard.server.backup.TimeoutObjectStore;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.regex.Pattern;

/** Opens the store of an archive. */
final class ObjectStores {

    private static final Pattern URI_SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*://");

    private ObjectStores() {}

    static ObjectStore openStore(ObjectStore.Location location) throws IOException {
        if (location.uri().startsWith("s3://")) {
            ObjectStore bucket = ServiceLoader.load(ObjectStore.Opener.class)
                    .findFirst()
                    .orElseThrow(() -> new ConfigurationException("S3 needs the jars of lib/archive on the class path"))
                    .openStore(location);
            // An interrupt closes the socket on which a virtual thread is blocked.
            return new TimeoutObjectStore(
                    bucket, TimeoutObjectStore.BASE_TIMEOUT, Thread.ofVirtual().factory());
        }
        if (location.uri().isEmpty() || URI_SCHEME.matcher(location.uri()).lookingAt()) {
            throw new ConfigurationException(
                    "archive '" + location.uri() + "' is neither a directory nor s3://BUCKET/PREFIX");
        }
        if (location.s3Endpoint() != null) {
            throw new ConfigurationException("--s3-endpoint requires an archive of the form s3://BUCKET/PREFIX");
        }
        return new TimeoutObjectStore(
                new DirectoryObjectStore(Path.of(location.uri())),
                TimeoutObjectStore.BASE_TIMEOUT,
                Thread.ofPlatform().daemon().factory());
    }
}
