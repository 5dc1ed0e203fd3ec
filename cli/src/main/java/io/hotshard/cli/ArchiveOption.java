package io.hotshard.cli;

import io.hotshard.cluster.archive.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name an archive. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ArchiveOption {
    @Option(
            names = "--archive",
            paramLabel = "URI",
            required = true,
            description = "The archive: a directory, or s3://BUCKET/PREFIX.")
    private String uri;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description = "The URL of an S3-compatible server. Default: that of AWS_REGION.")
    private @Nullable String s3Endpoint;

    ObjectStore openStore() throws IOException {
        return ObjectStores.openStore(new ObjectStore.Location(uri, s3Endpoint));
    }
}
