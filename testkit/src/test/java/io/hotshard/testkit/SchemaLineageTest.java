package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory has lost version 1, and has issued that version again for a schema that it could not compare with it. */
final class SchemaLineageTest {
    private static final int TIMEOUT_MS = 30_000;
    private static final int SETTLING_MS = 2000;
    private static final Catalog LOST = createCatalog(0, 1, 10L, 11L);
    private static final Catalog UNCHECKED = createCatalog(0, 1, 10L, 12L);
    private static final Catalog CHECKED = createCatalog(0, 3, 10L, 12L, 11L);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(
                    3, 2, 3, 1, 1, 1, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final SimulatedShard first = cluster.getShards().get(0);
    private final SimulatedShard second = cluster.getShards().get(1);

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    @Test
    void executesNoUncheckedVersionOnReplicasThatOnlyReceivedLostEffects() {
        ReplicaHost leader = first.findLeader();
        leader.deliverInput(replica -> replica.updateCatalog(LOST));
        assertTrue(tryIncrement(first, first));
        leader.getNode().crashProcess(false);

        updateShard(first, UNCHECKED);
        assertFalse(tryIncrement(first, first));
        updateShard(first, createCatalog(0, 2, 10L));
        assertFalse(tryIncrement(first, first));

        updateShard(first, CHECKED);
        assertTrue(tryIncrement(first, first));
    }

    @Test
    void executesNoLostVersionOfReturningNodes() {
        ReplicaHost leader = first.findLeader();
        first.getHosts()
                .forEach(
                        host -> host.deliverInput(replica -> replica.updateCatalog(host == leader ? UNCHECKED : LOST)));
        assertTrue(tryIncrement(first, first));

        leader.getNode().crashProcess(false);
        assertFalse(tryIncrement(first, first));

        updateShard(first, UNCHECKED);
        assertTrue(tryIncrement(first, first));
    }

    @Test
    void lendsNoRowToDivergedShardEvenAfterFailover() {
        updateShard(first, LOST);
        updateShard(second, UNCHECKED);
        assertFalse(tryIncrement(first, second));
        second.findLeader().closeReplica();
        assertFalse(tryIncrement(first, second));
        assertTrue(tryIncrement(second, second));

        updateShard(first, CHECKED);
        updateShard(second, CHECKED);
        assertTrue(tryIncrement(first, second));
    }

    @Test
    void recordsSchemaOfBorrower() {
        updateShard(first, LOST);
        assertTrue(tryIncrement(first, second));
        assertTrue(tryIncrement(second, second));

        updateShard(second, UNCHECKED);

        assertFalse(tryIncrement(second, second));
    }

    @Test
    void recordsSchemaOfMovedRange() {
        updateShard(first, LOST);
        assertTrue(tryIncrement(first, first));
        long hash = PARTITION.hashPartition(findPartitionId(first));
        first.findLeader().deliverInput(replica -> assertTrue(replica.startMove(new ShardRange(hash, hash, 1))));
        cluster.runFor(SETTLING_MS);

        updateShard(second, UNCHECKED);
        assertFalse(tryIncrement(second, second));

        updateShard(second, CHECKED);
        assertTrue(tryIncrement(second, second));
    }

    @Test
    void discardsSchemasThatPrecedeRestore() {
        updateShard(first, LOST);
        assertTrue(tryIncrement(first, first));

        updateShard(first, createCatalog(2, 2, 12L));

        assertTrue(tryIncrement(first, first));
    }

    @Test
    void checksJarAgainstLostSchemaThatOnlyNodeHas() throws IOException {
        Schema initial = SimulatedJar.INITIAL.describeApplication(_ -> {}).schema();
        Schema lost = new SimulatedJar("a", 0).describeApplication(_ -> {}).schema();
        Schema conflicting =
                new SimulatedJar("b", 0).describeApplication(_ -> {}).schema();
        ApplicationHistory activated = new ApplicationHistory(List.of(initial, lost), List.of());

        ApplicationHistory history = new ApplicationHistory(List.of(initial), List.of())
                .addLostSchemas(activated.computeLineage(1), List.of(activated), conflicting);

        assertEquals(activated, history);
        assertFalse(history.describeProblems(initial, conflicting, true).isEmpty());
    }

    /** Shards store these digests, so a release that computed others would execute nothing after the upgrade. */
    @Test
    void keepsDigestOfSchema() throws IOException {
        String json = """
                {"tables":[{"id":1,"name":"t","partitionKind":"k","lendable":true,"keys":["long id"],\
                "fields":[{"name":"f","type":"record","fields":[{"name":"g","type":"enum","constants":["A"]}]}]}],\
                "functions":[{"name":"n","homeKind":"k","readOnly":true,"internal":true,"arguments":[{"name":"a"}],\
                "value":[{"name":"v"}],"rejections":["R"],"home":"h","revised":true}]}""";
        byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
        Schema schema = Documents.decodeJson(bytes, Schema.class);

        assertEquals(
                List.of(HexFormat.fromHexDigitsToLong(Blob.computeDigest(bytes), 0, 16)),
                new ApplicationHistory(List.of(schema), List.of())
                        .computeLineage(0)
                        .schemaDigests());
    }

    /** Returns whether a call on home could increment a counter of owner. */
    private boolean tryIncrement(SimulatedShard home, SimulatedShard owner) {
        Requests requests = cluster.getRequests();
        var command = new CounterApplication.Command(
                findPartitionId(home), List.of(new CounterId(findPartitionId(owner), 0)), "");
        return requests.submitCall(INCREMENT, command, requests.createRequestId(INCREMENT))
                        .get()
                        .result()
                != null;
    }

    private long findPartitionId(SimulatedShard shard) {
        return LongStream.range(0, 100)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id))
                        == cluster.getShards().indexOf(shard))
                .findFirst()
                .orElseThrow();
    }

    private static void updateShard(SimulatedShard shard, Catalog catalog) {
        shard.getHosts().forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
    }

    static Catalog createCatalog(long firstVersion, long version, Long... schemaDigests) {
        Catalog catalog = new Catalog(new CounterApplication(), version, FunctionMonitor.NONE);
        return catalog.withRelease(
                "",
                new SchemaLineage(firstVersion, version, List.of(schemaDigests), List.of()),
                List.of(),
                catalog.getLegacyResults());
    }
}
