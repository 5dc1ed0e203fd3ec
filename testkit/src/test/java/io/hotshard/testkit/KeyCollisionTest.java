package io.hotshard.testkit;

import static io.hotshard.testkit.ObjectKeyApplication.COLLIDING_TEXT;
import static io.hotshard.testkit.ObjectKeyApplication.EMAIL;
import static io.hotshard.testkit.ObjectKeyApplication.FIRST_TEXT;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.DELETE_ACCOUNT;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.DELETE_LABEL;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.DELETE_TOKEN;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.GET_ACCOUNT;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.GET_LABEL;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.GET_TOKEN;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.PUT_ACCOUNT;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.PUT_LABEL;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.PUT_TOKEN;
import static io.hotshard.testkit.ObjectKeyApplication.Operation.SCAN_LABELS;
import static io.hotshard.testkit.ObjectKeyApplication.RUN;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.testkit.ObjectKeyApplication.Operation;
import io.hotshard.testkit.ObjectKeyApplication.Rejection;
import io.hotshard.testkit.ObjectKeyApplication.Script;
import io.hotshard.testkit.ObjectKeyApplication.Step;
import io.hotshard.testkit.ObjectKeyApplication.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two keys whose digests are equal, in rows that are stored, written, cached or borrowed. */
final class KeyCollisionTest {
    private static final int TIMEOUT_MS = 60_000;

    private static final class EmptyApplication implements Application {
        @Override
        public List<Table<?>> getTables() {
            return List.of();
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return List.of();
        }
    }

    @AutoClose
    private SimulatedCluster cluster =
            new SimulatedCluster(0, new ObjectKeyApplication(), ClusterOptions.createUnreplicated(4));

    @BeforeEach
    void waitForCluster() {
        assertEquals(PartitionKind.computePartitionId(FIRST_TEXT), PartitionKind.computePartitionId(COLLIDING_TEXT));
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    @Test
    void hidesAndProtectsTheRowOfAnotherPartitionId() {
        for (String home : List.of(FIRST_TEXT, findRemoteHome())) {
            checkCollision(home, GET_ACCOUNT, PUT_ACCOUNT, DELETE_ACCOUNT);
            checkCollision(home, GET_TOKEN, PUT_TOKEN, DELETE_TOKEN);
        }
        checkCollision(FIRST_TEXT, GET_LABEL, PUT_LABEL, DELETE_LABEL);
    }

    @Test
    void hidesAndProtectsACachedRowWithAnotherKey() {
        Step[] puts = IntStream.range(0, 2000)
                .mapToObj(index -> new Step(index % 2 == 0 ? GET_LABEL : PUT_LABEL, "home", FIRST_TEXT, 1))
                .toArray(Step[]::new);
        Step get = new Step(GET_LABEL, "home", FIRST_TEXT, 0);
        runSteps("home", puts[1]);
        runSteps("home", IntStream.range(0, 2000).mapToObj(_ -> get).toArray(Step[]::new));
        runSteps("home", puts);

        assertCollision("home", puts[1], new Step(PUT_LABEL, "home", COLLIDING_TEXT, 2));
        assertEquals(
                List.of(-1L, 3L),
                runSteps(
                        "home",
                        new Step(PUT_LABEL, "home", FIRST_TEXT, 3),
                        new Step(GET_LABEL, "home", COLLIDING_TEXT, 0),
                        new Step(DELETE_LABEL, "home", COLLIDING_TEXT, 0),
                        get));
    }

    @Test
    void scansOnlyTheRowsOfItsPartitionId() {
        Step[] puts = IntStream.range(0, 20)
                .mapToObj(index ->
                        new Step(PUT_LABEL, index < 2 ? FIRST_TEXT : COLLIDING_TEXT, "name" + index, index / 2))
                .toArray(Step[]::new);
        Step scan = new Step(SCAN_LABELS, FIRST_TEXT, null, 2);
        List<Step> putsAndScan = new ArrayList<>(List.of(puts));
        putsAndScan.add(scan);

        assertEquals(List.of(0L, 0L), runSteps(FIRST_TEXT, putsAndScan.toArray(Step[]::new)), "the write set");
        assertEquals(List.of(0L, 0L), runSteps(FIRST_TEXT, scan), "the store");
    }

    @Test
    void namesEachDeletedRowInTheFeed() {
        for (String home : List.of(FIRST_TEXT, findRemoteHome())) {
            List<String> changes = recordChanges(() -> {
                runSteps(home, createStep(PUT_ACCOUNT, FIRST_TEXT));
                runSteps(home, createStep(DELETE_ACCOUNT, COLLIDING_TEXT));
                runSteps(home, createStep(DELETE_ACCOUNT, FIRST_TEXT));
            });

            assertEquals(List.of("PUT " + FIRST_TEXT, "DELETE " + FIRST_TEXT), changes);
        }
    }

    @Test
    void deliversADeletionThatIsMergedWithACollidingInsertion() {
        for (String home : List.of(FIRST_TEXT, findRemoteHome())) {
            runSteps(home, createStep(DELETE_ACCOUNT, COLLIDING_TEXT), createStep(PUT_ACCOUNT, FIRST_TEXT));

            List<String> changes = recordChanges(() ->
                    runSteps(home, createStep(DELETE_ACCOUNT, FIRST_TEXT), createStep(PUT_ACCOUNT, COLLIDING_TEXT)));

            assertEquals(List.of("DELETE " + FIRST_TEXT, "PUT " + COLLIDING_TEXT), changes);
        }
    }

    @Test
    void deliversAMergedDeletionFromAnOwnerWhoseVersionLacksTheTable() {
        String home = findRemoteHome();
        Catalog catalog = new Catalog(new ObjectKeyApplication(), 1, FunctionMonitor.NONE);
        List<Schema> history = List.of(catalog.getSchema());
        SchemaLineage lineage =
                new SchemaLineage(0, 1, List.of(1L, 2L), SchemaLineage.listOriginalKeyTableIds(history));
        cluster.close();
        cluster = new SimulatedCluster(0, new EmptyApplication(), ClusterOptions.createUnreplicated(4));
        cluster.waitUntilHealthy(TIMEOUT_MS);
        cluster.getShards()
                .get(findShardId(home))
                .findLeader()
                .deliverInput(replica ->
                        replica.updateCatalog(catalog.withRelease("second", lineage, history, LegacyResults.NONE)));
        runSteps(home, createStep(PUT_ACCOUNT, FIRST_TEXT));

        List<String> changes = recordChanges(
                () -> runSteps(home, createStep(DELETE_ACCOUNT, FIRST_TEXT), createStep(PUT_ACCOUNT, COLLIDING_TEXT)));

        assertEquals(List.of("DELETE " + FIRST_TEXT, "PUT " + COLLIDING_TEXT), changes);
    }

    private void checkCollision(String home, Operation get, Operation put, Operation delete) {
        assertCollision(home, createStep(put, FIRST_TEXT), createStep(put, COLLIDING_TEXT));
        runSteps(home, createStep(put, FIRST_TEXT));

        assertCollision(home, createStep(put, COLLIDING_TEXT));
        runSteps(home, createStep(delete, COLLIDING_TEXT));
        assertEquals(List.of(1L, -1L), runSteps(home, createStep(get, FIRST_TEXT), createStep(get, COLLIDING_TEXT)));

        runSteps(home, createStep(delete, FIRST_TEXT), createStep(put, COLLIDING_TEXT));
        assertEquals(List.of(-1L, 1L), runSteps(home, createStep(get, FIRST_TEXT), createStep(get, COLLIDING_TEXT)));
        runSteps(home, createStep(delete, COLLIDING_TEXT));
    }

    /** Returns the type and the partition ID of each change that action causes. */
    private List<String> recordChanges(Runnable action) {
        List<String> changes = new ArrayList<>();
        SimulatedConsumer consumer = new SimulatedConsumer(cluster, new SplittableRandom(0), null, false);
        consumer.addTable(ObjectKeyApplication.ACCOUNTS.getId());
        consumer.setChunkListener(chunk -> {
            for (ChangeReader reader = new ChangeReader(chunk); reader.readNextChange(); ) {
                changes.add(reader.getType() + " "
                        + ObjectKeyApplication.ACCOUNTS.getKeyLayout().decodeKey(0, 0, 0, reader.getValue())[0]);
            }
        });
        consumer.restartProcess(false, false, 1 << 20);
        cluster.runFor(1000);
        action.run();
        cluster.runFor(1000);
        consumer.storePage();
        consumer.stopProcess();
        return changes;
    }

    private String findRemoteHome() {
        return IntStream.range(0, 100)
                .mapToObj(index -> "home" + index)
                .filter(home -> findShardId(home) != findShardId(FIRST_TEXT))
                .findFirst()
                .orElseThrow();
    }

    private int findShardId(String home) {
        return cluster.getDirectory().findShardId(EMAIL.hashPartition(PartitionKind.computePartitionId(home)));
    }

    private static Step createStep(Operation operation, String id) {
        return new Step(operation, id, "name", 1);
    }

    private void assertCollision(String home, Step... steps) {
        assertEquals(Result.reject(Rejection.COLLISION), callScript(home, steps));
    }

    private List<Long> runSteps(String home, Step... steps) {
        return callScript(home, steps).getValue().values();
    }

    /** Returns after the borrowed rows have returned. */
    private Result<Values> callScript(String home, Step... steps) {
        Requests requests = cluster.getRequests();
        Result<Values> result = requests.submitCall(
                        RUN, new Script(home, List.of(steps)), requests.createRequestId(RUN))
                .get()
                .result();
        cluster.runFor(100);
        return result;
    }
}
