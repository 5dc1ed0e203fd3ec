import io.hotshard.client.Change;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.ChangePage;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.Tables;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/** Keeps the orders in PostgreSQL current, and queues one confirmation for each new one. It exits after any error. */
public final class OrderSync {
    private static final long ADVISORY_LOCK_KEY = 0x6f7264657273L;
    private static final int EXPORT_BATCH_SIZE = 1000;
    private static final Duration LOCK_RETRY_INTERVAL = Duration.ofMillis(200);

    private final Connection database;
    private final PreparedStatement putOrder;
    private final PreparedStatement addConfirmation;
    private String cursor;
    private boolean hasEarlierOrders;
    private long earlierOrderCount;

    private OrderSync(Connection database, String schema) throws SQLException, InterruptedException {
        this.database = database;
        try (Statement statement = database.createStatement()) {
            // A second process waits here. So does a restarted one, until its predecessor's last commit has ended.
            for (int attemptCount = 0; !tryLock(statement); attemptCount++) {
                if (attemptCount == 0) {
                    System.err.println("Waiting for another session's advisory lock " + ADVISORY_LOCK_KEY + ".");
                }
                Thread.sleep(LOCK_RETRY_INTERVAL);
            }
            statement.execute(schema);
            ResultSet state = statement.executeQuery("SELECT cursor, has_earlier_orders FROM feed_state");
            state.next();
            cursor = state.getString("cursor");
            hasEarlierOrders = state.getBoolean("has_earlier_orders");
        }
        database.setAutoCommit(false);
        putOrder = database.prepareStatement("""
                INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT (event_id, order_id) DO UPDATE
                SET owner_fan_id = excluded.owner_fan_id, total_cents = excluded.total_cents, refunded = excluded.refunded""");
        addConfirmation =
                database.prepareStatement("INSERT INTO confirmations VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING");
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 4) {
            System.err.println("Usage: OrderSync.java CLUSTER_FILE SCHEMA_FILE JDBC_URL MAIL_URL");
            System.exit(2);
        }
        String jdbcUrl = arguments[2];
        try (Connection database = DatabaseConnections.openConnection(jdbcUrl);
                HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            OrderSync sync = new OrderSync(database, Files.readString(Path.of(arguments[1])));
            Thread.ofPlatform().daemon().start(new ConfirmationSender(jdbcUrl, URI.create(arguments[3]))::sendForever);
            if (!sync.hasEarlierOrders) {
                sync.storeEarlierOrders(client);
            }
            System.out.println("Confirming new orders.");
            sync.followFeed(client);
        }
    }

    private static boolean tryLock(Statement statement) throws SQLException {
        ResultSet result = statement.executeQuery("SELECT pg_try_advisory_lock(" + ADVISORY_LOCK_KEY + ")");
        return result.next() && result.getBoolean(1);
    }

    /** Marks the orders from before the first start as confirmed. A change does not tell a purchase from a later update. */
    private void storeEarlierOrders(HotshardClient client) throws SQLException {
        client.exportTable(Tables.ORDERS, (Order order) -> {
            try {
                addConfirmation(order, false);
                if (++earlierOrderCount % EXPORT_BATCH_SIZE == 0) {
                    addConfirmation.executeBatch();
                }
            } catch (SQLException e) {
                throw new IllegalStateException("cannot store orderId=" + order.orderId(), e);
            }
        });
        executeUpdate("UPDATE feed_state SET has_earlier_orders = true");
        database.commit();
    }

    private void followFeed(HotshardClient client) throws SQLException {
        ChangeFeedOptions options =
                ChangeFeedOptions.DEFAULT.withSnapshot().withReset().withCursor(cursor);
        try (ChangeFeed feed = client.openChangeFeed(List.of(Tables.ORDERS), options)) {
            while (true) {
                storePage(feed.readPage(Duration.ofSeconds(1)));
            }
        }
    }

    /** The changes and the cursor commit together, so each change is applied exactly once. */
    private void storePage(ChangePage page) throws SQLException {
        for (Change change : page.changes()) {
            switch (change.type()) {
                case SNAPSHOT, PUT -> addOrder(change, (Order) change.row());
                case DELETE ->
                    executeUpdate(
                            "DELETE FROM orders WHERE event_id = ? AND order_id = ?",
                            change.key().toArray());
                case RESET ->
                    executeUpdate(
                            "DELETE FROM orders WHERE partition_hash BETWEEN ? AND ?",
                            change.firstHash(),
                            change.lastHash());
            }
        }
        executeUpdate("UPDATE feed_state SET cursor = ?", page.cursor());
        database.commit();
    }

    private void addOrder(Change change, Order order) throws SQLException {
        setParameters(
                putOrder,
                order.eventId(),
                order.orderId(),
                change.partitionHash(),
                order.ownerFanId(),
                order.totalCents(),
                order.refunded());
        putOrder.addBatch();
        // A snapshot can first show an order after its refund. It was paid all the same.
        addConfirmation(order, true);
    }

    /** Has no effect if the order already has a confirmation. */
    private void addConfirmation(Order order, boolean isDue) throws SQLException {
        setParameters(addConfirmation, order.eventId(), order.orderId(), order.payerFanId(), order.totalCents(), isDue);
        addConfirmation.addBatch();
    }

    /** Runs sql after the batched statements, which preserves the order of the changes. */
    private void executeUpdate(String sql, Object... parameters) throws SQLException {
        putOrder.executeBatch();
        addConfirmation.executeBatch();
        try (PreparedStatement statement = database.prepareStatement(sql)) {
            setParameters(statement, parameters);
            statement.executeUpdate();
        }
    }

    private static void setParameters(PreparedStatement statement, Object... parameters) throws SQLException {
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
    }
}
