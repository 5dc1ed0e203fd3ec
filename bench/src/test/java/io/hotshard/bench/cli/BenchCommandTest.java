package io.hotshard.bench.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.ErrorCode;
import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.run.Benchmark;
import io.hotshard.bench.run.Coordinator;
import io.hotshard.bench.run.GeneratorAgent;
import io.hotshard.bench.run.StateDirectory;
import io.hotshard.bench.workload.Json;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.CallException;
import io.hotshard.client.net.Addresses;
import io.hotshard.protocol.Directory;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.PastSales;
import io.hotshard.ticketing.PastSalesRequest;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TransferFundsRequest;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs the bench command against three node processes. Its audit checks durability, uniqueness and retries. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class BenchCommandTest {
    private static final int NODE_COUNT = 3;
    private static final int SEAT_COUNT = 8_000;
    /** A load that two cores can carry. No test asserts on speed, so the generator may be late. */
    private static final String SMALL_RUN = "--fans 5000 --events 20 --rate 2000 --background-rate 1000 --connections 4"
            + " --set background.connections=2 --set warmUpSeconds=0 --set maxSendLagMs=60000"
            + " --set client.timeoutMs=60000 --set retrySampleSize=1000000 --seed 1 --seats " + SEAT_COUNT;

    private static final String ON_SALE = "onsale --duration 5 --set restartAfterLoad=false";

    private static LocalCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) throws IOException {
        cluster = LocalCluster.startCluster(
                clusterDirectory,
                LocalClusterOptions.DEFAULT
                        .withNodeCount(NODE_COUNT)
                        .withBasePort(LoopbackPorts.findFreeBasePort(NODE_COUNT))
                        .withSetting(Setting.WARM_UP_MS, 0));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** After an earlier test's fault, leadership returns to each shard's preferred node. */
    @BeforeEach
    void waitUntilLeadersAreSpread() throws IOException {
        cluster.getAdminClient()
                .waitForStatus(
                        status -> status.healthy()
                                && status.shards().stream()
                                                .map(shard -> shard.leaderNodeId())
                                                .distinct()
                                                .count()
                                        > 1,
                        Duration.ofMinutes(1));
    }

    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "--fault kill --fault-target hot_leader --queue 1000",
                "--fault kill --fault-target wallet_leader",
                "--fault partition --set fault.pauseMs=1000 --set client.hotCallsUseHttp=true",
                "--fault pause --fault-target hot_follower --set fault.pauseMs=1000",
                "--fault pause --fault-target hot_leader --set fault.pauseMs=1000",
                "--fault partition --set fault.pauseMs=1000 --queue 1000",
                "--fault slow_disk --set fault.pauseMs=1000 --queue 1000"
            })
    void onSaleKeepsEveryOrderThroughFault(String faultOptions) throws IOException {
        JsonNode report = checkOnSaleThroughFault(faultOptions);

        // Two thirds of the wallets are on other shards.
        assertTrue(
                report.at("/hotEvent/crossShardFraction").asDouble() > 0.5,
                report.get("fault").toString());
    }

    /**
     * The hot shard does not wait for lenders that start later, so local wallets can get any share of the backlog's
     * seats. RestartScenarioTest bounds that period in simulated time. Afterwards, all wallets must get their share.
     */
    @Test
    void onSaleKeepsEveryOrderThroughRestartOfAllNodes() throws IOException {
        checkOnSaleThroughFault("--fault kill --fault-target all_nodes");

        JsonNode nextSale = runBench(0, ON_SALE).get("hotEvent");
        assertTrue(nextSale.get("crossShardFraction").asDouble() > 0.6, nextSale.toString());
    }

    @Test
    void tourOpensEventsInWavesAndReportsEachOfThem() throws IOException {
        JsonNode report = runBench(0, "tour --duration 5 --dates 6 --set hot.events.waveStartFractions=[0,0.2,0.4]");

        JsonNode events = report.get("hotEvents");
        assertEquals(List.of("0", "1", "2", "1", "1", "2"), events.findValuesAsText("openingSecond"));
        assertEquals(0, events.at("/2/paidP99MsBySecond/1").asInt(), "the latency before the opening");
        for (JsonNode groups : List.of(events, report.get("walletShards"))) {
            assertEquals(
                    report.at("/hotEvent/paidOrderCount").asLong(),
                    groups.findValues("paidOrderCount").stream()
                            .mapToLong(JsonNode::asLong)
                            .sum());
        }
    }

    @Test
    void reportsAgeOfWatchedResults() throws IOException {
        String watchers =
                "[{'function':'getAvailability','count':500},{'function':'getSeatMap','count':50,'sectionCount':2}]";

        JsonNode report = runBench(0, "churn --duration 2 --set watchers=" + watchers.replace('\'', '"'));

        long sentCount = report.findValues("counts").stream()
                .flatMap(JsonNode::valueStream)
                .mapToLong(JsonNode::asLong)
                .sum();
        assertTrue(report.at("/audit/callCount").asLong() > sentCount, "the audit has no watched result");
        JsonNode ages = report.get("watchAgesMs");

        assertTrue(ages.at("/getAvailability/p50").asDouble() > 0, ages.toString());
        assertTrue(ages.at("/getSeatMap/p50").asDouble() > 0, ages.toString());
    }

    @Test
    void reportsTheLagOfTheChangeFeed() throws IOException {
        JsonNode lag = runBench(0, "churn --duration 1 --changes").get("changeFeedLag");
        assertTrue(lag.get("changeCount").asLong() > 0, lag.toString());
    }

    @Test
    void comparesResultsOfRetriesFromOtherProcesses() throws IOException {
        JsonNode fault = runBench(
                        0,
                        "churn --duration 3 --fault-at 1 --fault partition --set fault.pauseMs=1000 --queue 1000 --retry-processes 2")
                .get("fault");
        assertTrue(fault.get("retriedRequestCount").asLong() > 0, fault.toString());
    }

    @Test
    void mergesTwoGeneratorsAcrossSeparateStepsAndRefusesWrongToken() throws Exception {
        String address = "127.0.0.1:" + LoopbackPorts.findFreeBasePort(1);
        String steps = "churn --duration 2 --state-directory " + directory + " --step ";
        assertEquals(0, executeBench(steps + "load --set warmUpSeconds=1"));
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            Future<Integer> exitCode =
                    executor.submit(() -> executeBench(steps + "run --generators 2 --listen " + address));
            ClusterFile wrongToken = new ClusterFile(
                    "wrong", null, null, cluster.getClusterFile().nodes());
            assertThrows(
                    IOException.class,
                    () -> new GeneratorAgent(wrongToken, 1, System.err)
                            .serveCoordinator(Addresses.parseAddress(address)));
            List<Future<Integer>> exitCodes = new ArrayList<>(List.of(exitCode));
            for (int index = 0; index < 2; index++) {
                exitCodes.add(executor.submit(() -> new CommandLine(new GeneratorCommand())
                        .execute("--cluster", cluster.getClusterFilePath().toString(), "--coordinator", address)));
            }
            for (Future<Integer> future : exitCodes) {
                assertEquals(0, future.get());
            }
        }
        JsonNode report = runBench(0, steps + "audit");

        assertEquals(2, report.at("/configuration/environment/generatorCount").asInt());
        long attemptCount = 0;
        for (JsonNode count : report.at("/functions/0/counts")) {
            attemptCount += count.asLong();
        }
        assertEquals(4_000, (double) attemptCount, 300, "purchase attempts of both generators");
        assertEquals(0, report.at("/audit/hotSoldSeatCount").asInt(), "every order is refunded");
    }

    @Test
    void generatorsAuditTourAndFindChargeThatNoneOfThemMade() throws Exception {
        int generatorCount = 3;
        ClusterFile clusterFile = cluster.getClusterFile();
        InetSocketAddress address = Addresses.parseAddress("127.0.0.1:" + LoopbackPorts.findFreeBasePort(1));
        PrintStream log = System.err;
        WorkloadOptions options = new WorkloadOptions();
        new CommandLine(options).parseArgs((SMALL_RUN + " --duration 2 --dates 6").split(" "));
        RunPlan plan = options.createPlan(options.createWorkload("tour"));
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int index = 0; index < generatorCount; index++) {
                var _ = executor.submit(() -> {
                    new GeneratorAgent(clusterFile, 1, System.err).serveCoordinator(address);
                    return null;
                });
            }
            try (Coordinator coordinator = new Coordinator(address, generatorCount, clusterFile.token(), log);
                    HotshardClient client = HotshardClient.connect(clusterFile)) {
                Benchmark benchmark = new Benchmark(clusterFile, null, coordinator, 0, System.err);
                benchmark.loadData(plan);
                try (RunResult result = benchmark.runWorkload(plan)) {
                    boolean isCharged = client.call(
                                    Functions.TRANSFER_FUNDS, new TransferFundsRequest(plan.firstId(), 1, 1))
                            .isOk();

                    Report report = benchmark.auditRun(plan, result);

                    assertTrue(isCharged);
                    assertEquals(0, result.history.getCallCount(), "the calls at the coordinator");
                    assertEquals(
                            1, report.violations().size(), report.violations().toString());
                    assertTrue(
                            report.violations().getFirst().startsWith("WRONG_BALANCE (count=1)"),
                            report.violations().toString());
                    assertEquals(plan.workload().fans().count(), report.audit().walletCount());
                    assertTrue(
                            report.audit().orderCount() >= report.hotEvent().paidOrderCount(),
                            report.audit().toString());
                }
            }
        }
    }

    @Test
    void loadsHistoryAndAuditsRunPartitionsAndHistorySample() throws IOException {
        String steps = "churn --duration 1 --history-size 3MB --state-directory " + directory + " --step ";
        assertEquals(0, executeBench(steps + "load"));
        assertEquals(0, executeBench(steps + "run"));
        assertEquals(0, executeBench(steps + "audit"));

        RunPlan plan = new StateDirectory(directory).readPlan();
        PastSales sales = plan.workload().history().createSales();
        ClusterFile file = cluster.getClusterFile();
        try (HotshardClient client =
                HotshardClient.connect(new ClusterFile(file.token(), null, file.caCertificate(), file.nodes()))) {
            CallException refusal = assertThrows(
                    CallException.class,
                    () -> client.call(Functions.LOAD_PAST_FANS, new PastSalesRequest(sales, 0, 1)));
            assertEquals(ErrorCode.PERMISSION_DENIED, refusal.getErrorCode());
            assertTrue(client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(plan.firstId(), 1))
                    .isOk());
            for (int eventIndex = 0; eventIndex < sales.eventCount(); eventIndex++) {
                Order order = sales.createEventOrders(eventIndex).getLast();
                assertTrue(client.call(Functions.REFUND_ORDER, new OrderRequest(order.eventId(), order.orderId()))
                        .isOk());
            }
        }
        JsonNode violations = runBench(1, steps + "audit").get("violations");
        assertEquals(2, violations.size(), violations.toString());
        assertTrue(violations.get(0).asText().startsWith("WRONG_BALANCE (count=1)"), violations.toString());
        assertTrue(violations.get(1).asText().startsWith("WRONG_HISTORY"), violations.toString());
    }

    @Test
    void exitsWithFailureWhenWalletChangesOutsideRun() throws IOException {
        String steps = "churn --duration 1 --state-directory " + directory + " --step ";
        assertEquals(0, executeBench(steps + "load"));
        assertEquals(0, executeBench(steps + "run"));
        try (HotshardClient client = HotshardClient.connect(cluster.getClusterFile())) {
            long fanId = new StateDirectory(directory).readPlan().firstId();
            assertTrue(client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1))
                    .isOk());
        }
        JsonNode violations = runBench(1, steps + "audit").get("violations");
        assertEquals(1, violations.size(), violations.toString());
        assertTrue(violations.get(0).asText().startsWith("WRONG_BALANCE (count=1)"), violations.toString());
    }

    /** Derives the fraction from the stored orders, independently of the generator's counts. */
    private static double computeCrossShardFraction(long eventId) {
        try (HotshardClient client = HotshardClient.connect(cluster.getClusterFile())) {
            List<Order> orders = new ArrayList<>();
            client.exportPartitions(Tables.ORDERS, LongStream.of(eventId), orders::add);
            Directory placement = client.getDirectory();
            int hotShardId = placement.findShardId(Tables.EVENT.hashPartition(eventId));
            long crossShardCount = orders.stream()
                    .filter(order -> placement.findShardId(Tables.FAN.hashPartition(order.payerFanId())) != hotShardId)
                    .count();
            return (double) crossShardCount / orders.size();
        }
    }

    private JsonNode checkOnSaleThroughFault(String faultOptions) throws IOException {
        JsonNode report = runBench(0, ON_SALE + " --fault-at 1.5 " + faultOptions);

        JsonNode fault = report.get("fault");
        assertTrue(report.at("/timeline/0/paidOrders").asLong() > 0, "no order was paid before the fault");
        assertTrue(
                fault.get("lastPaidOrderAtMs").asLong() > fault.get("faultAtMs").asLong() + 500,
                "no seat was sold after the fault: " + fault);
        assertEquals(SEAT_COUNT, report.at("/audit/hotSoldSeatCount").asInt());
        double crossShardFraction = report.at("/hotEvent/crossShardFraction").asDouble();
        assertEquals(computeCrossShardFraction(report.at("/hotEvent/eventId").asLong()), crossShardFraction);
        assertTrue(fault.get("crossShardFractionBeforeFault").asDouble() > 0.6, fault.toString());
        assertTrue(fault.get("crossShardOrderCountAfterFault").asLong() > 0, fault.toString());
        assertTrue(
                report.at("/audit/retryCount").asLong()
                        >= report.at("/audit/orderCount").asLong(),
                "not every order was retried: " + report.get("audit"));
        return report;
    }

    private JsonNode runBench(int expectedExitCode, String arguments) throws IOException {
        Path reportFile = directory.resolve("report.json");
        assertEquals(expectedExitCode, executeBench(arguments + " --output " + reportFile), "exit code");
        JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
        assertEquals(expectedExitCode == 0, report.get("valid").asBoolean());
        return report;
    }

    private static int executeBench(String arguments) {
        String commandLine = SMALL_RUN + " --cluster " + cluster.getClusterFilePath() + " " + arguments;
        return new CommandLine(new BenchCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(commandLine.split(" "));
    }
}
