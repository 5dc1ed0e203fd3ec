package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TransferOrderRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/order-sync as its documentation does, against a real PostgreSQL. */
final class OrderSyncExampleTest {
    private static final long EVENT_ID = 1;
    private static final int ROUND_COUNT = 3;
    private static final Path EXAMPLE = Path.of("../examples/order-sync");

    @TempDir
    private Path directory;

    /** PostgreSQL's own user can need to own it. */
    @TempDir
    private Path databaseDirectory;

    private final Set<String> acceptedKeys = ConcurrentHashMap.newKeySet();
    private final AtomicInteger mailRequestCount = new AtomicInteger();
    private final AtomicInteger repeatedMailCount = new AtomicInteger();
    private final AtomicBoolean stallsNextResponse = new AtomicBoolean();

    @Test
    void copiesAndConfirmsEachOrderOnceThroughKills() throws Exception {
        HttpServer mail = startMailService();
        try (CommandProcesses processes = new CommandProcesses(directory, Map.of("LC_ALL", "C"));
                TestCluster cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.PLAINTEXT, Map.of())
                        .startAllNodes();
                HotshardClient client = cluster.connectClient()) {
            String jdbcUrl = PostgresqlServer.startServer(processes, databaseDirectory);
            List<String> arguments = listArguments(jdbcUrl, mail);
            createEvent(cluster, client);
            long earlierOrderId = purchaseSeat(client, 0);
            storeCursorBeforeTransfers(client, jdbcUrl, earlierOrderId);
            Child consumer = processes.startJava(arguments);
            waitForCopy(client, jdbcUrl);
            Set<String> expectedKeys = new HashSet<>();

            for (int round = 0; round < ROUND_COUNT; round++) {
                for (long fanId = 0; fanId < TestCluster.FAN_COUNT; fanId++) {
                    expectedKeys.add("order-" + EVENT_ID + "-" + purchaseSeat(client, fanId));
                }
                int leaderNodeId = waitForLeader(cluster);
                cluster.stopNode(leaderNodeId);
                int acceptedCount = acceptedKeys.size();
                expectedKeys.add("order-" + EVENT_ID + "-" + purchaseSeat(client, round));
                waitUntil("the consumer sends a confirmation", () -> acceptedKeys.size() > acceptedCount);
                consumer.killProcess();
                expectedKeys.add("order-" + EVENT_ID + "-" + purchaseSeat(client, round));
                consumer = processes.startJava(arguments);
                cluster.startNode(leaderNodeId);
                cluster.waitForStatus(ClusterStatus::healthy);
            }
            client.call(Functions.REFUND_ORDER, new OrderRequest(EVENT_ID, earlierOrderId))
                    .getValue();

            waitForConfirmations(client, jdbcUrl);
            assertEquals(expectedKeys, acceptedKeys);
            assertTrue(repeatedMailCount.get() <= ROUND_COUNT, "only a kill repeats a request: " + repeatedMailCount);
        } finally {
            mail.stop(0);
        }
    }

    @Test
    void copiesEarlierOrderFromFirstSnapshotWithoutConfirmingIt() throws Exception {
        HttpServer mail = startMailService();
        try (CommandProcesses processes = new CommandProcesses(directory, Map.of("LC_ALL", "C"));
                TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, Transport.PLAINTEXT, Map.of())
                        .startAllNodes();
                HotshardClient client = cluster.connectClient()) {
            String jdbcUrl = PostgresqlServer.startServer(processes, databaseDirectory);
            createEvent(cluster, client);
            long earlierOrderId = purchaseSeat(client, 0);

            processes.startJava(listArguments(jdbcUrl, mail));
            waitForCopy(client, jdbcUrl);
            client.call(Functions.TRANSFER_ORDER, new TransferOrderRequest(EVENT_ID, earlierOrderId, 0, 1))
                    .getValue();
            long laterOrderId = purchaseSeat(client, 1);

            waitForConfirmations(client, jdbcUrl);
            assertEquals(Set.of("order-" + EVENT_ID + "-" + laterOrderId), acceptedKeys);
        } finally {
            mail.stop(0);
        }
    }

    @Test
    void confirmsOrderThatItsSnapshotShowsAsRefunded() throws Exception {
        HttpServer mail = startMailService();
        try (CommandProcesses processes = new CommandProcesses(directory, Map.of("LC_ALL", "C"));
                TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, Transport.PLAINTEXT, Map.of())
                        .startAllNodes();
                HotshardClient client = cluster.connectClient()) {
            String jdbcUrl = PostgresqlServer.startServer(processes, databaseDirectory);
            // The state after a crash between the first start's export and its first cursor.
            createState(jdbcUrl, "has_earlier_orders = true");
            createEvent(cluster, client);
            long orderId = purchaseSeat(client, 0);
            client.call(Functions.REFUND_ORDER, new OrderRequest(EVENT_ID, orderId))
                    .getValue();

            processes.startJava(listArguments(jdbcUrl, mail));

            waitForConfirmations(client, jdbcUrl);
            assertEquals(Set.of("order-" + EVENT_ID + "-" + orderId), acceptedKeys);
        } finally {
            mail.stop(0);
        }
    }

    @Test
    void boundsItsWaitsForAMailResponseAndForACrashedSession() throws Exception {
        HttpServer mail = startMailService();
        stallsNextResponse.set(true);
        try (CommandProcesses processes = new CommandProcesses(directory, Map.of("LC_ALL", "C"));
                TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, Transport.PLAINTEXT, Map.of())
                        .startAllNodes();
                HotshardClient client = cluster.connectClient()) {
            String jdbcUrl = PostgresqlServer.startServer(processes, databaseDirectory);
            createState(
                    jdbcUrl,
                    "has_earlier_orders = true;"
                            + " ALTER TABLE orders ADD keepalive text DEFAULT current_setting('tcp_keepalives_idle')");
            createEvent(cluster, client);
            long orderId = purchaseSeat(client, 0);

            processes.startJava(listArguments(jdbcUrl, mail));

            waitForConfirmations(client, jdbcUrl);
            assertEquals(Set.of("order-" + EVENT_ID + "-" + orderId), acceptedKeys);
            assertEquals(Set.of("5"), queryRows(jdbcUrl, "SELECT keepalive FROM orders"));
        } finally {
            mail.stop(0);
        }
    }

    private List<String> listArguments(String jdbcUrl, HttpServer mail) {
        return List.of(
                EXAMPLE.resolve("OrderSync.java").toString(),
                directory.resolve("cluster/cluster.json").toString(),
                EXAMPLE.resolve("schema.sql").toString(),
                jdbcUrl,
                "http://127.0.0.1:" + mail.getAddress().getPort());
    }

    private static void createEvent(TestCluster cluster, HotshardClient client) throws Exception {
        cluster.fundWallets();
        client.call(
                        Functions.CREATE_EVENT,
                        new CreateEventRequest(EVENT_ID, List.of(new SectionSpec("floor", 20, 20, 1))))
                .getValue();
    }

    private static void createState(String jdbcUrl, String assignment) throws Exception {
        try (Connection database = DriverManager.getConnection(jdbcUrl);
                Statement statement = database.createStatement()) {
            statement.execute(Files.readString(EXAMPLE.resolve("schema.sql")));
            statement.execute("UPDATE feed_state SET " + assignment);
        }
    }

    private static void waitForConfirmations(HotshardClient client, String jdbcUrl) throws Exception {
        waitForCopy(client, jdbcUrl);
        waitUntil(
                "no confirmation is due",
                () -> queryRows(jdbcUrl, "SELECT order_id FROM confirmations WHERE is_due")
                        .isEmpty());
    }

    /** As during a long first snapshot, the consumer's first change of the order then shows it with its buyer. */
    private static void storeCursorBeforeTransfers(HotshardClient client, String jdbcUrl, long orderId)
            throws Exception {
        client.call(Functions.TRANSFER_ORDER, new TransferOrderRequest(EVENT_ID, orderId, 0, 1))
                .getValue();
        try (ChangeFeed feed = client.openChangeFeed(List.of(Tables.ORDERS), ChangeFeedOptions.DEFAULT)) {
            createState(jdbcUrl, "cursor = '" + feed.readPage(Duration.ZERO).cursor() + "'");
        }
        client.call(Functions.TRANSFER_ORDER, new TransferOrderRequest(EVENT_ID, orderId, 1, 0))
                .getValue();
    }

    private static int waitForLeader(TestCluster cluster) throws Exception {
        AtomicReference<Integer> nodeId = new AtomicReference<>();
        waitUntil("the event's shard has a leader", () -> {
            nodeId.set(cluster.admin.locatePartition("event:" + EVENT_ID).leaderNodeId());
            return nodeId.get() != null;
        });
        return nodeId.get();
    }

    /** It refuses every seventh request. */
    private HttpServer startMailService() throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    if (stallsNextResponse.getAndSet(false)) {
                        exchange.getRequestBody().readAllBytes();
                        exchange.sendResponseHeaders(200, 1);
                        exchange.getResponseBody().flush();
                        return;
                    }
                    boolean isRefused = mailRequestCount.incrementAndGet() % 7 == 0;
                    if (!isRefused
                            && !acceptedKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"))) {
                        repeatedMailCount.incrementAndGet();
                    }
                    exchange.getRequestBody().readAllBytes();
                    exchange.sendResponseHeaders(isRefused ? 503 : 204, -1);
                    exchange.close();
                });
        server.start();
        return server;
    }

    private static void waitForCopy(HotshardClient client, String jdbcUrl) throws Exception {
        Set<String> expectedRows = ConcurrentHashMap.newKeySet();
        client.exportTable(
                Tables.ORDERS,
                (Order order) -> expectedRows.add(order.orderId() + " " + order.ownerFanId() + " " + order.totalCents()
                        + " " + order.refunded()));
        waitUntil(
                "the table exists",
                () -> !queryRows(jdbcUrl, "SELECT tablename FROM pg_tables WHERE tablename = 'orders'")
                        .isEmpty());
        waitUntil(
                "PostgreSQL has the orders " + expectedRows,
                () -> queryRows(
                                jdbcUrl,
                                "SELECT concat_ws(' ', order_id, owner_fan_id, total_cents, refunded::text) FROM orders")
                        .equals(expectedRows));
    }

    private static Set<String> queryRows(String jdbcUrl, String sql) throws SQLException {
        try (Connection database = DriverManager.getConnection(jdbcUrl);
                Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            Set<String> values = new HashSet<>();
            while (rows.next()) {
                values.add(rows.getString(1));
            }
            return values;
        }
    }

    private static long purchaseSeat(HotshardClient client, long fanId) {
        return client.call(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(EVENT_ID, fanId, 1))
                .getValue()
                .orderId();
    }
}
