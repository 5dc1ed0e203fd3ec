package io.hotshard.server.feed;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.ChangeType;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.PartitionId;
import io.hotshard.api.RequestId;
import io.hotshard.api.Table;
import io.hotshard.cli.CommandRunner;
import io.hotshard.client.Change;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.ChangePage;
import io.hotshard.client.EncodedChangeFeed;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.UnreadableShard;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.protocol.json.ChangeJsonWriter;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.TableResolver;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Tables;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The change feed through the Java client and over HTTP. */
@Timeout(180)
final class ChangeFeedTest {
    private static final ChangeFeedOptions FINITE = ChangeFeedOptions.DEFAULT.withExitWhenIdle();
    private static final ObjectMapper MAPPER = new ObjectMapper();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private HotshardClient client;

    private final HttpClient http = HttpClient.newHttpClient();

    @AfterEach
    void closeStreams() {
        http.shutdownNow();
    }

    @Test
    void deliversSnapshotAndLaterChangesAfterSnapshotCursor() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, Map.of(), null);
        cluster.fundWallets();
        List<String> lines = requestChanges("'tables': ['wallets'], 'snapshotCursorOnly': true")
                .body()
                .toList();
        assertEquals(1, lines.size(), lines.toString());
        depositFunds(100);

        ChangePage page = readWallets(FINITE.withCursor(
                MAPPER.readTree(lines.getFirst()).required("cursor").asText()));

        assertEquals(
                1,
                page.changes().stream()
                        .filter(change -> change.type() == ChangeType.PUT)
                        .count());
        assertTrue(page.changes().stream()
                        .filter(change -> change.type() == ChangeType.SNAPSHOT)
                        .count()
                >= TestCluster.FAN_COUNT);
        assertRefusal(400, "excludes", "'tables': ['wallets'], 'snapshotCursorOnly': true, 'snapshot': true");
    }

    @Test
    void continuesSlicesOfASnapshotFromTheirCursorsWithoutANode() throws IOException {
        startCluster(3, Transport.TLS, Map.of(), null);
        cluster.fundWallets();
        List<ChangePage> snapshots = IntStream.range(0, 2)
                .mapToObj(index -> readWallets(FINITE.withSnapshot().withSlice(index, 2)))
                .toList();
        assertEquals(
                LongStream.range(0, TestCluster.FAN_COUNT).boxed().toList(),
                snapshots.stream()
                        .flatMap(page -> page.changes().stream())
                        .filter(change -> change.type() == ChangeType.SNAPSHOT)
                        .map(change -> change.key().getFirst())
                        .sorted()
                        .toList());

        cluster.stopNode(1);
        depositFunds(100);

        assertEquals(
                List.of(ChangeType.PUT),
                snapshots.stream()
                        .flatMap(
                                page -> readWallets(FINITE.withSnapshot().withCursor(page.cursor())).changes().stream())
                        .filter(change -> change.key().equals(List.of(100L)))
                        .map(Change::type)
                        .toList());
    }

    @Test
    void endsTheStreamOfANodeThatCanReadNoShard() throws IOException, InterruptedException {
        startCluster(3, Transport.PLAINTEXT, Map.of(), null);
        Stream<String> lines = requestChanges("'tables':['wallets']").body();

        cluster.stopNode(1);
        cluster.stopNode(2);

        JsonNode lastLine = MAPPER.readTree(lines.limit(120).toList().getLast());
        assertEquals("UNAVAILABLE", lastLine.path("error").asText(), lastLine.toString());
    }

    @Test
    void asksOtherNodesWhetherAShardServes() throws IOException {
        startCluster(3, Transport.PLAINTEXT, Map.of(), null);
        ServingShardMonitor monitor = new ServingShardMonitor(0, cluster.admin);
        int absentShardId = cluster.admin.getClusterState().getShards().size();
        List<Integer> nodeIds = List.of(0, 1, 2);

        cluster.stopNode(2);
        cluster.waitForStatus(_ -> monitor.isServing(new UnreadableShard(0, nodeIds, true))
                && !monitor.isServing(new UnreadableShard(absentShardId, nodeIds, false))
                // Only the stopped replica has the next changes.
                && !monitor.isServing(new UnreadableShard(0, List.of(2), false)));

        // Node 0 cannot tell this from a partition by a firewall that rejects connections.
        cluster.stopNode(1);
        cluster.waitForStatus(_ -> monitor.isServing(new UnreadableShard(absentShardId, nodeIds, true)));
    }

    @Test
    void probesHalfOfTheHostsOnlyForWithheldChanges() throws IOException {
        startCluster(4, Transport.PLAINTEXT, Map.of(), null);
        List<Integer> nodeIds = cluster.admin.getClusterState().getShard(0).getDataNodeIds();
        int ownNodeId = nodeIds.getFirst();
        UnreadableShard shard =
                new UnreadableShard(cluster.admin.getClusterState().getShards().size(), nodeIds, true);

        cluster.stopNode(nodeIds.get(1));
        cluster.stopNode(nodeIds.get(2));
        assertTrue(new ServingShardMonitor(ownNodeId, cluster.admin, _ -> true)
                .surveyPeers()
                .test(shard));

        Predicate<UnreadableShard> isServing = new ServingShardMonitor(ownNodeId, cluster.admin).surveyPeers();
        assertFalse(isServing.test(shard));
        assertTrue(isServing.test(new UnreadableShard(shard.shardId(), nodeIds, false)));
    }

    @Test
    void assumesThatACutOffMinorityServesWhileNoChangeIsWithheld() throws IOException {
        assertTrue(isServingBeyondPartition(false));
    }

    @Test
    @ExpectedToFail("Those hosts can also be down, and withheld changes can expire if the stream then ends")
    void assumesThatACutOffMinorityServesWhileChangesAreWithheld() throws IOException {
        assertTrue(isServingBeyondPartition(true));
    }

    private boolean isServingBeyondPartition(boolean hasWithheldChanges) throws IOException {
        startCluster(5, Transport.PLAINTEXT, Map.of(), null);
        List<Integer> nodeIds = cluster.admin.getClusterState().getShard(0).getDataNodeIds();
        cluster.stopNode(nodeIds.get(1));
        cluster.stopNode(nodeIds.get(2));
        cluster.waitForStatus(status -> status.shards().getFirst().leaderNodeId() == null);

        return new ServingShardMonitor(nodeIds.getFirst(), cluster.admin)
                .surveyPeers()
                .test(new UnreadableShard(0, nodeIds, hasWithheldChanges));
    }

    @Test
    void findsNoServingShardWithoutALeader() throws IOException {
        startCluster(3, Transport.PLAINTEXT, Map.of(), null);
        cluster.stopNode(1);
        cluster.stopNode(2);

        cluster.waitForStatus(_ -> assertDoesNotThrow(() -> cluster.admin.fetchReachability(0))
                .servingShardIds()
                .isEmpty());
    }

    @Test
    void turnsOffTheBufferingOfAProxy() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, Map.of(), null);

        assertEquals(
                List.of("no"), requestChanges("'tables':['wallets']").headers().allValues("x-accel-buffering"));
    }

    @Test
    void refusesATableForGoodOnlyIfItHasMissedNoDeploy() throws IOException, InterruptedException {
        startCluster(3, Transport.LOOPBACK, Map.of(), null);
        cluster.stopNode(1);
        cluster.stopNode(2);

        assertRefusal(503, "UNAVAILABLE", "'tables':['unknown']");
    }

    public record UndecodableWallet(@PartitionId long fanId, long balanceCents) {
        public UndecodableWallet {
            if (balanceCents > 0) {
                throw new NoClassDefFoundError("balanceCents=" + balanceCents);
            }
        }
    }

    @Test
    void returnsNoFurtherCursorAfterAnErrorInAPage() throws IOException {
        startCluster(1, Transport.LOOPBACK, Map.of(), null);
        Table<UndecodableWallet> wallets =
                Table.defineLendable(Tables.WALLETS.getId(), "wallets", Tables.FAN, UndecodableWallet.class);
        try (ChangeFeed feed = client.openChangeFeed(List.of(wallets), ChangeFeedOptions.DEFAULT)) {
            depositFunds(1);

            Error error = assertThrows(NoClassDefFoundError.class, () -> feed.readPage(TestCluster.TIMEOUT));

            assertEquals(
                    error,
                    assertThrows(IllegalStateException.class, () -> feed.readPage(Duration.ZERO))
                            .getCause());
        }
    }

    @Test
    void closingTheClientEndsAWaitingRead() throws IOException {
        startCluster(1, Transport.LOOPBACK, Map.of(), null);
        ChangeFeed feed = client.openChangeFeed(List.of(Tables.WALLETS), ChangeFeedOptions.DEFAULT);
        assertEquals(List.of(), feed.readPage(Duration.ZERO).changes());
        CompletableFuture<ChangePage> page = CompletableFuture.supplyAsync(() -> feed.readPage(Duration.ofDays(1)));

        client.close();

        assertInstanceOf(
                HotshardException.class,
                assertThrows(CompletionException.class, page::join).getCause());
    }

    @Test
    void readsCompactedChangesAfterARestart() throws IOException {
        startCluster(1, Transport.LOOPBACK, createSmallLogSettings(3_600_000), null);
        String cursor = readWallets(FINITE).cursor();
        int fanCount = depositUntilCompaction();
        cluster.stopNode(0);
        cluster.startAllNodes();

        assertEquals(
                fanCount,
                readWallets(FINITE.withCursor(cursor)).changes().stream()
                        .map(Change::key)
                        .distinct()
                        .count());
    }

    @Test
    void refusesAnExpiredCursorUnlessItMayReset() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, createSmallLogSettings(0), null);
        String fields = "'tables':['wallets'],'exitWhenIdle':true,'cursor':'"
                + readWallets(FINITE).cursor() + "'";
        int fanCount = depositUntilCompaction();

        assertRefusal(410, "CURSOR_EXPIRED", fields);
        List<String> lines = requestChanges(fields + ",'reset':true").body().toList();
        assertEquals(
                "{\"type\":\"RESET\",\"firstHash\":\"" + Long.MIN_VALUE + "\",\"lastHash\":\"" + Long.MAX_VALUE + "\"}",
                lines.getFirst());
        assertEquals(
                fanCount,
                lines.stream().filter(line -> line.contains("SNAPSHOT")).count());
    }

    @Test
    void namesTheCauseOfAnInvalidRequest() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, Map.of(), null);
        String cursor = readWallets(FINITE).cursor();

        // More refusals than a node has streams show that each releases its permit.
        for (int round = 0; round < 2; round++) {
            assertRefusal(400, "tables is empty", "'tables':[]");
            assertRefusal(400, "is not one of", "'tables':['unknown']");
            assertRefusal(400, "is not I/N", "'tables':['wallets'],'slice':'2/2'");
            assertRefusal(
                    400, "not a complete cursor", "'tables':['wallets'],'cursor':'" + cursor.substring(0, 40) + "'");
            assertRefusal(400, "another slice", "'tables':['wallets'],'slice':'0/2','cursor':'" + cursor + "'");
            assertRefusal(400, "a feed of their own", "'tables':['orders'],'cursor':'" + cursor + "'");
        }
        client.close();
        cluster.close();
        startCluster(1, Transport.LOOPBACK, Map.of(), null);
        assertRefusal(409, "the cursor is of clusterId", "'tables':['wallets'],'cursor':'" + cursor + "'");
    }

    @Test
    void writesTheFieldsThatADeployAppends() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, Map.of(), CounterJar.BASE.buildJar(directory));
        Iterator<String> lines = requestChanges("'tables':['counters']")
                .body()
                .filter(line -> !line.contains("CURSOR"))
                .iterator();
        incrementCounter(1);
        assertEquals(
                "{\"id\":1,\"count\":1,\"color\":\"RED\"}",
                MAPPER.readTree(lines.next()).get("row").toString());

        Path jar = CounterJar.BASE.appendField("long", "limit", "1L << 60").buildJar(directory);
        CommandRunner.runCommand(0, "deploy", "--cluster", getClusterFilePath(), jar.toString());
        incrementCounter(2);

        JsonNode change = MAPPER.readTree(lines.next());
        assertEquals("{\"id\":2}", change.get("key").toString());
        assertEquals(Long.toString(1L << 60), change.at("/row/limit").textValue());
        assertTrue(requestChanges("'tables':['counters'],'snapshot':true,'exitWhenIdle':true")
                .body()
                .anyMatch(line -> line.contains("{\"id\":1,\"count\":1,\"color\":\"RED\",\"limit\":0}")));
    }

    @Test
    void writesTheFieldsThatARollbackHasWithdrawn() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, Map.of(), CounterJar.BASE.buildJar(directory));
        incrementCounter(1);
        Path jar = CounterJar.BASE.appendField("long", "limit", "7L").buildJar(directory);
        CommandRunner.runCommand(0, "deploy", "--cluster", getClusterFilePath(), jar.toString());
        incrementCounter(2);
        CommandRunner.runCommand(0, "deploy", "--cluster", getClusterFilePath(), "--rollback");

        String body = requestChanges("'tables':['counters'],'snapshot':true,'exitWhenIdle':true")
                .body()
                .collect(Collectors.joining("\n"));

        assertTrue(body.contains("{\"id\":1,\"count\":1,\"color\":\"RED\"}"), body);
        assertTrue(body.contains("{\"id\":2,\"count\":1,\"color\":\"RED\",\"limit\":7}"), body);
        assertTrue(body.endsWith("\"isLast\":true}"), body);
    }

    @Test
    void continuesACursorWithATableThatARollbackHasRemoved() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, Map.of(), CounterJar.BASE.buildJar(directory));
        Path jar = addCopiesTable(CounterJar.BASE).buildJar(directory);
        CommandRunner.runCommand(0, "deploy", "--cluster", getClusterFilePath(), jar.toString());
        String fields = "'tables':['counters','copies'],'exitWhenIdle':true";
        String earlyFields = appendLastCursor(fields, requestChanges(fields));
        incrementCounter(1);
        String lateFields = appendLastCursor(fields, requestChanges(fields));
        CommandRunner.runCommand(0, "deploy", "--cluster", getClusterFilePath(), "--rollback");
        incrementCounter(2);

        assertRefusal(400, "table 'copies' is not one of", fields);
        assertRefusal(200, "a rollback has removed table 'copies'", earlyFields);
        assertTrue(requestChanges(lateFields).body().anyMatch(line -> line.contains("{\"id\":2,\"count\":1")));
        String nextFields = appendLastCursor(fields, requestChanges(lateFields));

        CommandRunner.runCommand(0, "deploy", "--cluster", getClusterFilePath(), jar.toString());
        incrementCounter(3);
        for (String continuedFields : List.of(earlyFields, nextFields)) {
            assertTrue(requestChanges(continuedFields).body().anyMatch(line -> line.contains("\"table\":\"copies\"")));
        }
    }

    @Test
    void writesTheAppendedFieldOfATableThatWasRemovedWhileTheFeedLagged() throws IOException, InterruptedException {
        startCluster(1, Transport.LOOPBACK, Map.of(), CounterJar.BASE.buildJar(directory));
        deployJar(addCopiesTable(CounterJar.BASE));
        String cursor = requestCopiesCursor();
        JsonChangeFeed.Declarations initial = TableResolver.loadRunningDeclarations(cluster.file);
        CounterJar appended = CounterJar.BASE.appendField("long", "limit", "7L");
        deployJar(addCopiesTable(appended));
        incrementCounter(1);
        incrementCounter(1);
        deployJar(appended);

        String body = readCopies(cursor, initial, TableResolver.loadRunningDeclarations(cluster.file));

        assertTrue(body.contains("\"limit\":7"), body);
    }

    @ParameterizedTest(name = "declaration={0}")
    @ValueSource(strings = {"2, \"notes\"", "3, \"copies\""})
    void refusesATableWhoseNameOrIdARestoreHasChanged(String declaration) throws IOException, InterruptedException {
        startCluster(
                1, Transport.LOOPBACK, Map.of(), addCopiesTable(CounterJar.BASE).buildJar(directory));
        String cursor = requestCopiesCursor();
        JsonChangeFeed.Declarations initial = TableResolver.loadRunningDeclarations(cluster.file);
        deployJar(addCopiesTable(CounterJar.BASE.appendField("long", "limit", "7L")));
        incrementCounter(1);
        Path restoredJar = addCopiesTable(CounterJar.BASE)
                .replaceCode("2, \"copies\"", declaration)
                .buildJar(directory);
        var restored = new JsonChangeFeed.Declarations(
                TableResolver.loadRunningDeclarations(cluster.file).version(),
                LoadedApplication.loadJar(Files.readAllBytes(restoredJar), 0).catalog());

        HotshardException error = assertThrows(HotshardException.class, () -> readCopies(cursor, initial, restored));

        assertEquals(ErrorCode.HISTORY_LOST, error.getErrorCode());
    }

    private String requestCopiesCursor() throws IOException, InterruptedException {
        return MAPPER.readTree(requestChanges("'tables':['copies'],'exitWhenIdle':true")
                        .body()
                        .toList()
                        .getLast())
                .required("cursor")
                .asText();
    }

    /** Returns the lines of a stream that has started under initial, and has lagged until latest was running. */
    private String readCopies(String cursor, JsonChangeFeed.Declarations initial, JsonChangeFeed.Declarations latest)
            throws IOException, InterruptedException {
        var lines = new ByteArrayOutputStream();
        try (HotshardClient adminClient = HotshardClient.connect(cluster.file.withPrivilegedToken());
                JsonChangeFeed feed = new JsonChangeFeed(
                        adminClient,
                        minVersion -> minVersion == 0 ? initial : latest,
                        List.of("copies"),
                        new ChangeFeedOptions(false, cursor, null, false, true),
                        EncodedChangeFeed.DEFAULT_BUFFER_BYTES,
                        null)) {
            feed.writePages(new ChangeJsonWriter(lines, false), null);
        }
        return lines.toString(StandardCharsets.UTF_8);
    }

    private static CounterJar addCopiesTable(CounterJar jar) {
        return jar.replaceCode(
                        "return List.of(COUNTERS);",
                        "return List.of(COUNTERS, COPIES); }"
                                + " static final Table<Counter> COPIES = Table.defineLendable(2, \"copies\", KIND, Counter.class); static {")
                .insertCode("incrementEnd", "context.put(Counters.COPIES, old);");
    }

    private void deployJar(CounterJar jar) throws IOException {
        CommandRunner.runCommand(
                0,
                "deploy",
                "--cluster",
                getClusterFilePath(),
                "--allow-removals",
                jar.buildJar(directory).toString());
    }

    private static String appendLastCursor(String fields, HttpResponse<Stream<String>> response) throws IOException {
        JsonNode lastLine = MAPPER.readTree(response.body().toList().getLast());
        return fields + ",'cursor':'" + lastLine.required("cursor").asText() + "'";
    }

    private String getClusterFilePath() {
        return cluster.getNodeDirectory(0)
                .path()
                .resolveSibling(ClusterInitializer.CLUSTER_FILE_NAME)
                .toString();
    }

    private void startCluster(int nodeCount, Transport transport, Map<String, Long> settings, Path jar)
            throws IOException {
        cluster = new TestCluster(
                Files.createTempDirectory(directory, "cluster"),
                nodeCount,
                Math.min(nodeCount, 3),
                transport,
                settings,
                jar);
        client = cluster.startAllNodes().connectClient();
    }

    private static Map<String, Long> createSmallLogSettings(long retentionMs) {
        return Map.of(
                "logSegmentBytes", 1L << 16, "minCheckpointIntervalBytes", 1L << 16, "changeRetentionMs", retentionMs);
    }

    /** Returns the number of new wallets, whose first changes are then compacted. */
    private int depositUntilCompaction() throws IOException {
        int fanCount = 500;
        int callCount = 0;
        ShardStatus shard;
        do {
            IntStream.range(callCount, callCount + fanCount)
                    .mapToObj(index -> client.callAsync(
                            Functions.DEPOSIT_FUNDS, new DepositRequest(index < fanCount ? index : 0, 1)))
                    .toList()
                    .forEach(CompletableFuture::join);
            callCount += fanCount;
            assertTrue(callCount < 200_000, "the log is never compacted");
            shard = cluster.admin.getNodeStatus(0).shards().stream()
                    .filter(status -> status.shardId() == 0)
                    .findFirst()
                    .orElseThrow();
        } while (shard.logBytes() >= shard.engine().batchBytes());
        return fanCount;
    }

    private void depositFunds(long fanId) {
        client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1)).getValue();
    }

    private void incrementCounter(long id) throws IOException {
        new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(0),
                        "/v1/functions/increment",
                        Map.of("Idempotency-Key", RequestId.generate().toString()),
                        "{\"homeId\":%d,\"otherId\":%d}".formatted(id, id));
    }

    /** Joins all pages. */
    private ChangePage readWallets(ChangeFeedOptions options) {
        List<Change> changes = new ArrayList<>();
        try (ChangeFeed feed = client.openChangeFeed(List.of(Tables.WALLETS), options)) {
            ChangePage page;
            do {
                page = feed.readPage(TestCluster.TIMEOUT);
                changes.addAll(page.changes());
            } while (!feed.hasEnded());
            return new ChangePage(changes, page.cursor());
        }
    }

    private void assertRefusal(int expectedStatus, String expectedText, String fields)
            throws IOException, InterruptedException {
        HttpResponse<Stream<String>> response = requestChanges(fields);
        assertEquals(expectedStatus, response.statusCode(), fields);
        String body = response.body().collect(Collectors.joining());
        assertTrue(body.contains(expectedText), body);
    }

    private HttpResponse<Stream<String>> requestChanges(String fields) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.file.getNode(0).httpUrl() + AdminPaths.CHANGES))
                .header("Authorization", "Bearer " + cluster.file.adminToken())
                .POST(HttpRequest.BodyPublishers.ofString("{" + fields.replace('\'', '"') + "}"))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofLines());
    }
}
