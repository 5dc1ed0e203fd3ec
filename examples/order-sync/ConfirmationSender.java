import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Posts the due confirmations to a mail service. An outage of that service does not delay the orders' copy. */
record ConfirmationSender(String jdbcUrl, URI mailUrl) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    void sendForever() {
        try (Connection database = DatabaseConnections.openConnection(jdbcUrl);
                PreparedStatement selectDue = database.prepareStatement(
                        "SELECT * FROM confirmations WHERE is_due ORDER BY random() LIMIT 1000");
                PreparedStatement markSent = database.prepareStatement(
                        "UPDATE confirmations SET is_due = false WHERE event_id = ? AND order_id = ?");
                HttpClient http = HttpClient.newHttpClient()) {
            while (true) {
                // The random order keeps confirmations that the service always refuses from blocking the others.
                try (ResultSet row = selectDue.executeQuery()) {
                    while (row.next()) {
                        if (trySendConfirmation(http, row)) {
                            markSent.setLong(1, row.getLong("event_id"));
                            markSent.setLong(2, row.getLong("order_id"));
                            markSent.executeUpdate();
                        }
                    }
                }
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (SQLException | InterruptedException | RuntimeException e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    /** A crash before the row is marked repeats the request. The service recognizes that by its Idempotency-Key. */
    private boolean trySendConfirmation(HttpClient http, ResultSet row) throws SQLException, InterruptedException {
        String key = "order-" + row.getLong("event_id") + "-" + row.getLong("order_id");
        String body = "{\"fanId\":\"%s\",\"totalCents\":%s}".formatted(row.getLong("fan_id"), row.getLong("total_cents"));
        HttpRequest request = HttpRequest.newBuilder(mailUrl)
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        // HttpRequest's own timeout would not cover the response's body.
        Future<HttpResponse<Void>> response = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        try {
            int statusCode = response.get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).statusCode();
            if (statusCode / 100 != 2) {
                throw new IOException("statusCode=" + statusCode);
            }
            return true;
        } catch (IOException | ExecutionException | TimeoutException e) {
            response.cancel(true);
            System.err.println("The confirmation " + key + " will be sent again: " + e);
            Thread.sleep(POLL_INTERVAL);
            return false;
        }
    }
}
