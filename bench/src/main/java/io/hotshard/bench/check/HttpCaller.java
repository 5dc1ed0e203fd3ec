package io.hotshard.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.Call;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.client.ClusterFile;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.http.SingleDelivery;
import io.hotshard.server.http.WatchRoute;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls functions through the HTTP API of one node at a time. It does not use {@link NodeHttpClient}, because
 * HttpURLConnection silently repeats a POST, and a NOT_APPLIED response would then cover only the repetition. The checkers
 * combine the outcomes of all the calls of a request, so each call declares a single delivery.
 */
final class HttpCaller implements Caller {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int MEAN_CALLS_PER_NODE = 500;

    private record ErrorBody(ErrorCode error, String message, Outcome outcome) {}

    /** Passes on the data of each server-sent event that is named result. */
    private static final class ResultEventParser implements Flow.Subscriber<String> {
        private final Consumer<String> dataConsumer;
        private boolean isResult;
        private @Nullable String data;

        ResultEventParser(Consumer<String> dataConsumer) {
            this.dataConsumer = dataConsumer;
        }

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            subscription.request(Long.MAX_VALUE);
        }

        @Override
        public void onNext(String line) {
            if (line.startsWith("event: ")) {
                isResult = line.equals("event: result");
            } else if (line.startsWith("data: ")) {
                data = line.substring("data: ".length());
            } else if (line.isEmpty() && isResult && data != null) {
                dataConsumer.accept(data);
                data = null;
                isResult = false;
            } else {
                data = null;
            }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onComplete() {}
    }

    private final ClusterFile cluster;
    private final HttpClient client;
    private volatile ClusterFile.Node node;

    HttpCaller(ClusterFile cluster) {
        this.cluster = cluster;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        if (cluster.caCertificate() != null) {
            builder.sslContext(NodeHttpClient.createTlsContext(cluster.caCertificate()));
        }
        client = builder.build();
        node = selectNode(cluster);
    }

    @Override
    public Transport getTransport() {
        return Transport.HTTP;
    }

    @Override
    public <A extends Record, V extends Record> Result<V> sendCall(
            Call<A, V> call, @Nullable RequestId requestId, Duration timeout) {
        if (ThreadLocalRandom.current().nextInt(MEAN_CALLS_PER_NODE) == 0) {
            node = selectNode(cluster);
        }
        HttpResponse<byte[]> response = sendRequest(createRequest(call, requestId, timeout));
        if (response.statusCode() == HttpURLConnection.HTTP_OK) {
            return RecordJson.parseResult(call.function(), response.body());
        }
        throw parseError(response);
    }

    @Override
    public <A extends Record, V extends Record> void watchCall(
            Call<A, V> call, Duration duration, Consumer<Result<V>> listener) throws InterruptedException {
        String arguments = URLEncoder.encode(new String(RecordJson.formatRecord(call.arguments()), UTF_8), UTF_8);
        URI uri = URI.create(node.httpUrl() + WatchRoute.PATH + call.function().getName() + "?arguments=" + arguments);
        HttpRequest request = HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + cluster.token())
                .build();
        ResultEventParser parser = new ResultEventParser(
                json -> listener.accept(RecordJson.parseResult(call.function(), json.getBytes(UTF_8))));
        Future<?> response = client.sendAsync(request, HttpResponse.BodyHandlers.fromLineSubscriber(parser));
        try {
            Thread.sleep(duration);
        } finally {
            response.cancel(true);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private HttpRequest createRequest(Call<?, ?> call, @Nullable RequestId requestId, Duration timeout) {
        URI uri = URI.create(node.httpUrl() + "/v1/functions/" + call.function().getName());
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .timeout(timeout)
                .header("Authorization", "Bearer " + cluster.token())
                .header(SingleDelivery.HEADER, "true")
                .POST(HttpRequest.BodyPublishers.ofByteArray(RecordJson.formatRecord(call.arguments())));
        if (requestId != null) {
            request.header("Idempotency-Key", requestId.toString());
        }
        return request.build();
    }

    private HttpResponse<byte[]> sendRequest(HttpRequest request) {
        try {
            return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException e) {
            node = selectNode(cluster);
            throw new HotshardException(ErrorCode.TIMEOUT, Outcome.UNKNOWN, "no HTTP response: " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted during the request to uri=" + request.uri(), e);
        }
    }

    private static HotshardException parseError(HttpResponse<byte[]> response) {
        try {
            ErrorBody body = MAPPER.readValue(response.body(), ErrorBody.class);
            return new HotshardException(body.error(), body.outcome(), body.message());
        } catch (IOException e) {
            // NOT_FOUND and INTERNAL_ERROR have no ErrorCode. The substitute is not retryable, so it is a violation.
            return new HotshardException(
                    ErrorCode.UNKNOWN_FUNCTION,
                    Outcome.UNKNOWN,
                    "unexpected response with statusCode=" + response.statusCode() + ": " + e.getMessage());
        }
    }

    private static ClusterFile.Node selectNode(ClusterFile cluster) {
        return cluster.nodes()
                .get(ThreadLocalRandom.current().nextInt(cluster.nodes().size()));
    }
}
