package io.hotshard.archive;

import io.hotshard.cluster.archive.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Configures the SDK from the location and the AWS_* variables alone, so that it reads no profile and no instance metadata. */
public final class S3StoreOpener implements ObjectStore.Opener {
    private static final Pattern URI_SYNTAX = Pattern.compile("s3://([^/]+)/*(.*?)/*");
    private static final Pattern ENDPOINT_SYNTAX = Pattern.compile("https?://[^/]+/?");
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

    @Override
    public ObjectStore openStore(ObjectStore.Location location) throws IOException {
        Matcher uri = URI_SYNTAX.matcher(location.uri());
        if (!uri.matches()) {
            throw new IOException("archive '" + location.uri() + "' is not s3://BUCKET/PREFIX");
        }
        String endpoint = location.s3Endpoint();
        if (endpoint != null && !ENDPOINT_SYNTAX.matcher(endpoint).matches()) {
            throw new IOException(
                    "the S3 endpoint '" + endpoint + "' is not https://HOST[:PORT] or http://HOST[:PORT]");
        }
        for (String variable : List.of("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION")) {
            if (System.getenv().getOrDefault(variable, "").isBlank()) {
                throw new IOException("the archive " + location.uri() + " needs the environment variable " + variable);
            }
        }
        S3ClientBuilder client = S3Client.builder()
                .region(Region.of(System.getenv("AWS_REGION")))
                .credentialsProvider(EnvironmentVariableCredentialsProvider.create())
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(settings ->
                        settings.defaultProfileFile(ProfileFile.aggregator().build()))
                .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
                // If "100 Continue" comes late, the request sends no body, and the server then blocks the key while it
                // waits for one.
                .serviceConfiguration(settings -> settings.expectContinueEnabled(false))
                // Each block has a checksum of its own, and not all servers accept those of the SDK.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        if (endpoint != null) {
            client.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        return new S3ObjectStore(
                client.build(), location, uri.group(1), uri.group(2).isEmpty() ? "" : uri.group(2) + "/");
    }
}
