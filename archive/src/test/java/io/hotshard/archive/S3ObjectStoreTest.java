package io.hotshard.archive;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertThrowsExactly;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.hotshard.cluster.archive.DamagedObjectException;
import io.hotshard.cluster.archive.ObjectStore;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A server on the loopback interface fails some requests. */
final class S3ObjectStoreTest {
    private static final String OBJECT_NAME = "slice-0/log/1";
    private static final byte[] CONTENT = {1, 2, 3};

    private HttpServer server;
    private S3ObjectStore store;
    private volatile byte[] body = CONTENT;
    private volatile int truncatedBodyPercent = 50;
    private volatile Predicate<String> isFailingPath = _ -> false;

    /** With HTTP_OK, the response ends before its declared length. */
    private volatile int failureStatusCode = HttpURLConnection.HTTP_INTERNAL_ERROR;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleRequest);
        server.start();
        String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
        S3Client client = S3Client.builder()
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(settings -> settings.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .retryStrategy(AwsRetryStrategy.doNotRetry()))
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .endpointOverride(URI.create(endpoint))
                .forcePathStyle(true)
                .build();
        store = new S3ObjectStore(client, new ObjectStore.Location("s3://backups", endpoint), "backups", "");
    }

    @AfterEach
    void stopServer() {
        store.client().close();
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(
            ints = {HttpURLConnection.HTTP_OK, HttpURLConnection.HTTP_INTERNAL_ERROR, HttpURLConnection.HTTP_UNAVAILABLE
            })
    void reportsDamageIfOnlyOneObjectIsUnreadable(int statusCode) {
        failureStatusCode = statusCode;
        isFailingPath = path -> path.endsWith(OBJECT_NAME);

        assertThrows(DamagedObjectException.class, this::readContent);
    }

    @Test
    void reportsNoDamageIfEveryObjectIsUnreadable() {
        isFailingPath = _ -> true;

        assertThrowsExactly(IOException.class, this::readContent);
    }

    @Test
    void reportsNoDamageIfOneObjectIsThrottled() {
        failureStatusCode = 429;
        isFailingPath = path -> path.endsWith(OBJECT_NAME);

        assertThrowsExactly(IOException.class, this::readContent);
    }

    @Test
    void repeatsAReadAfterATransientFailure() throws IOException {
        failFirstRequest();

        assertArrayEquals(CONTENT, readContent());
    }

    @Test
    void repeatsACreationThatConflictsWithAConcurrentOne() throws IOException {
        failureStatusCode = HttpURLConnection.HTTP_CONFLICT;
        failFirstRequest();
        body = new byte[0];

        assertTrue(store.createObject(OBJECT_NAME, CONTENT));
    }

    @ParameterizedTest(name = "sentPercent={0}")
    @ValueSource(ints = {0, 50})
    void repeatsATruncatedListing(int sentPercent) throws IOException {
        truncatedBodyPercent = sentPercent;
        failureStatusCode = HttpURLConnection.HTTP_OK;
        failFirstRequest();
        body = "<ListBucketResult><Contents><Key>log/1</Key></Contents></ListBucketResult>"
                .getBytes(StandardCharsets.UTF_8);

        assertEquals(List.of("1"), store.listNames("log"));
    }

    private void failFirstRequest() {
        AtomicInteger requestCount = new AtomicInteger();
        isFailingPath = _ -> requestCount.getAndIncrement() == 0;
    }

    private byte[] readContent() throws IOException {
        return store.readObject(OBJECT_NAME, 0, Integer.MAX_VALUE);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            boolean fails = isFailingPath.test(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().set("Connection", "close");
            if (fails && failureStatusCode != HttpURLConnection.HTTP_OK) {
                exchange.sendResponseHeaders(failureStatusCode, -1);
                return;
            }
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
            exchange.getResponseBody().write(body, 0, fails ? body.length * truncatedBodyPercent / 100 : body.length);
            exchange.getResponseBody().flush();
        }
    }
}
