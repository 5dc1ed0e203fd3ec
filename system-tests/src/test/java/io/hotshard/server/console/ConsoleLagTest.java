package io.hotshard.server.console;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.http.ApiResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a shard's leader knows the lag of its replicas. */
final class ConsoleLagTest {
    @Test
    void showsNoLagForShardWithoutLeader() throws IOException {
        try (MockCluster cluster = new MockCluster(3)) {
            cluster.unreachableNodeIds.addAll(List.of(0, 1));
            AdminClient admin = new AdminClient(cluster.createClusterFile(), Duration.ofMinutes(1));
            Snapshot snapshot = new SnapshotBuilder(2).buildSnapshot(admin.surveyCluster(), 0, 0);

            JsonNode shard = new ObjectMapper()
                    .readTree(ApiResponse.createJson(snapshot).body())
                    .required("shards")
                    .required(0);

            assertFalse(shard.path("lagEntries").isNumber(), shard::toString);
            admin.getClusterStatus()
                    .shards()
                    .getFirst()
                    .replicas()
                    .forEach(replica -> assertNull(replica.lagEntries()));
        }
    }
}
