package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.Catalog;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Three server processes that were created with a variant of the counter application. */
final class CounterCluster implements AutoCloseable {
    static final int NODE_COUNT = 3;
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final LocalCluster processes;
    final ClusterFile file;
    private final Catalog initialCatalog;
    private final HotshardClient client;
    private final NodeHttpClient http;

    CounterCluster(Path directory, Path jarFile) throws IOException {
        int basePort = LoopbackPorts.findFreeBasePort(NODE_COUNT);
        initialCatalog = LoadedApplication.loadFile(jarFile).catalog();
        processes = LocalCluster.startCluster(
                directory,
                new LocalClusterOptions(NODE_COUNT, NODE_COUNT, null, basePort, null, jarFile, Map.of(), null)
                        .withSetting(Setting.WARM_UP_MS, 0)
                        .withSetting(Setting.EVENT_LOOP_COUNT, 1));
        file = processes.getClusterFile();
        client = HotshardClient.connect(file);
        http = new NodeHttpClient(file, file.token(), TIMEOUT);
    }

    /** Calls as a Java client that was compiled against the initial version. */
    CompletableFuture<? extends Result<?>> callNatively(String functionName, String argumentsJson) {
        return callFunction(initialCatalog.findFunction(functionName), argumentsJson);
    }

    /** Returns the body of the response, whatever its status. */
    JsonNode callOverHttp(int nodeId, String functionName, String argumentsJson) throws IOException {
        return callOverHttp(nodeId, functionName, argumentsJson, RequestId.generate());
    }

    JsonNode callOverHttp(int nodeId, String functionName, String argumentsJson, RequestId requestId)
            throws IOException {
        Map<String, String> headers = Map.of("Idempotency-Key", requestId.toString());
        return new ObjectMapper()
                .readTree(http.sendPost(file.getNode(nodeId), "/v1/functions/" + functionName, headers, argumentsJson)
                        .body());
    }

    JsonNode readCounter(int nodeId, long id) throws IOException {
        JsonNode counter = callOverHttp(nodeId, "getCounter", "{\"id\": " + id + "}");
        assertEquals("OK", counter.path("status").asText(), counter.toString());
        return counter;
    }

    void waitUntilHealthy() throws IOException {
        processes.getAdminClient().waitUntilHealthy(TIMEOUT);
    }

    @Override
    public void close() throws IOException {
        client.close();
        processes.close();
    }

    private <A extends Record> CompletableFuture<? extends Result<?>> callFunction(
            TransactionFunction<A, ?> function, String argumentsJson) {
        return client.callAsync(
                function,
                RecordJson.parseRecord(function.getArgumentType(), argumentsJson),
                RequestId.generate(),
                Duration.ofSeconds(10));
    }
}
