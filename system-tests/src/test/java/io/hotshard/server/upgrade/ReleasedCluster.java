package io.hotshard.server.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * What a release answers for an archived cluster that it wrote. scripts/write-release-fixtures creates the
 * archives.
 *
 * @param retries every HTTP call that was answered before the nodes were killed
 * @param javaRetries the same for Java clients
 * @param scheduledReads reads whose responses hold once the pending scheduled calls have run
 * @param writes new calls, in order; their responses omit the fields that may differ between releases
 * @param isolatedPartition null if there is none
 * @param shardIds by partition
 */
public record ReleasedCluster(
        List<Call> retries,
        List<JavaCall> javaRetries,
        List<Call> scheduledReads,
        List<Call> reads,
        List<Call> writes,
        List<Call> readsAfterWrites,
        String isolatedPartition,
        Map<String, Integer> shardIds) {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private static final int NODE_COUNT = 3;

    /** One HTTP call. requestId is null unless the call has been made before. */
    record Call(String function, String requestId, JsonNode arguments, JsonNode response) {}

    public ReleasedCluster {
        javaRetries = Objects.requireNonNullElse(javaRetries, List.of());
        scheduledReads = Objects.requireNonNullElse(scheduledReads, List.of());
        readsAfterWrites = Objects.requireNonNullElse(readsAfterWrites, List.of());
        shardIds = Objects.requireNonNullElse(shardIds, Map.of());
    }

    /**
     * Unpacks the nodes' configuration and data, and any backup, into directory. Only the ports are changed, to free
     * ones. name starts with the release, as in "b3c411d/ticketing".
     */
    public static ReleasedCluster unpackArchive(String name, Path directory) throws IOException {
        try (ZipInputStream archive =
                new ZipInputStream(ReleasedCluster.class.getResourceAsStream("/releases/" + name + ".zip"))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(directory.resolve(entry.getName()));
                } else {
                    Files.copy(archive, directory.resolve(entry.getName()));
                }
            }
        }
        List<NodeAddress> addresses =
                LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(NODE_COUNT), NODE_COUNT);
        editNodes(
                directory.resolve("cluster.json"),
                "/nodes",
                addresses,
                (node, address) ->
                        node.put("address", address.formatAddress()).put("httpUrl", address.formatHttpUrl(false)));
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            editNodes(
                    directory.resolve("node-" + nodeId + "/node.json"),
                    "/cluster/nodes",
                    addresses,
                    (node, address) -> node.put("port", address.port()).put("httpPort", address.httpPort()));
        }
        return MAPPER.readValue(directory.resolve("expected.json").toFile(), ReleasedCluster.class);
    }

    private static void editNodes(
            Path file, String pointer, List<NodeAddress> addresses, BiConsumer<ObjectNode, NodeAddress> editor)
            throws IOException {
        JsonNode content = MAPPER.readTree(file.toFile());
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            editor.accept((ObjectNode) content.requiredAt(pointer + "/" + nodeId), addresses.get(nodeId));
        }
        MAPPER.writeValue(file.toFile(), content);
    }
}
