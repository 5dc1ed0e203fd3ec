import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A cluster that serves the bundled application and has never had a deploy. */
final class TicketingFixture extends Fixture {
    private static final List<Integer> EVENT_IDS = List.of(41, 42);
    private static final String EVENT = "{'eventId': %d}";
    private static final String ORDER = "{'eventId': %d, 'orderId': %s}";
    private static final String SEATS = "{'eventId': %d, 'fanId': %d, 'quantity': %d}";

    private record Order(int eventId, JsonNode orderId, int fanId) {}

    private final List<Order> orders = new ArrayList<>();

    TicketingFixture(ReleaseCluster cluster) {
        super(cluster);
    }

    @Override
    void writeApplicationData() throws IOException {
        String event = """
                {'eventId': %d, 'maxSeatsPerFan': 40, 'holdTimeoutMs': %d, 'sections': [
                  {'name': 'floor', 'rowCount': 5, 'seatsPerRow': 30, 'priceCents': 900},
                  {'name': 'balcón', 'rowCount': 40, 'seatsPerRow': 50, 'priceCents': 400}]}""";
        for (int eventId : EVENT_IDS) {
            recordCall("retries", "createEvent", event, eventId, SCHEDULED_DELAY_MS);
            purchaseSeats(eventId, FAN_COUNT);
        }
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            recordCall("retries", "transferFunds", formatTransfer(7, "'RECIPIENT'"), fanId, (fanId + 7) % FAN_COUNT);
            recordCall("retries", "transferFunds", formatTransfer(7, "'SENDER'"), fanId, (fanId + 11) % FAN_COUNT);
        }
        for (int fanId = 0; fanId < FAN_COUNT; fanId += 4) {
            for (String home : List.of("null", "'SENDER'", "'RECIPIENT'")) {
                recordJavaCall(null, "transferFunds", formatTransfer(9, home), fanId, fanId + 1);
            }
        }
        isolatePartition("event:42");
        purchaseSeats(42, 9 * FAN_COUNT);
        for (int index = 0; index < orders.size(); index += 14) {
            Order refunded = orders.get(index);
            totalCents += recordCall("retries", "refundOrder", ORDER, refunded.eventId(), refunded.orderId())
                    .required("refundedCents")
                    .asLong();
            Order order = orders.get(index + 1);
            String transfer = "{'eventId': %d, 'orderId': %s, 'fromFanId': %d, 'toFanId': %d}";
            recordCall(
                    "retries",
                    "transferOrder",
                    transfer,
                    order.eventId(),
                    order.orderId(),
                    order.fanId(),
                    refunded.fanId());
        }
        for (int eventId : EVENT_IDS) {
            recordCall("retries", "holdSeats", SEATS, eventId, 3, 2).required("holdId");
        }
    }

    @Override
    void recordApplicationCalls() throws IOException {
        for (int eventId : EVENT_IDS) {
            JsonNode availability = recordCall("scheduledReads", "getAvailability", EVENT, eventId);
            if (availability.required("heldCount").asInt() != 0) {
                throw new IllegalStateException("the hold of eventId=" + eventId + " has not expired");
            }
            recordCall("reads", "getSeatMap", EVENT, eventId);
        }
        for (Order order : orders) {
            recordCall("reads", "getOrder", ORDER, order.eventId(), order.orderId());
        }
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            recordCall("reads", "listOrders", "{'fanId': %d}", fanId);
        }
        recordCall(
                "writes",
                "refundOrder",
                ORDER,
                orders.getLast().eventId(),
                orders.getLast().orderId());
        for (int eventId : EVENT_IDS) {
            // Only the fan's earlier orders make the first quantity exceed maxSeatsPerFan.
            for (int quantity : List.of(40, 1, 4)) {
                recordCall("writes", "purchaseSeats", SEATS, eventId, 5, quantity)
                        .remove("orderId");
            }
            recordCall("readsAfterWrites", "getAvailability", EVENT, eventId);
            recordCall("readsAfterWrites", "getSeatMap", EVENT, eventId);
        }
        for (Order order : orders) {
            recordCall("readsAfterWrites", "getOrder", ORDER, order.eventId(), order.orderId());
        }
    }

    /** The argument home exists until release 0.3.0. */
    private static String formatTransfer(int amountCents, String home) {
        String homeField = ReleaseCluster.RELEASE.equals("bff32d59") ? "" : ", 'home': " + home;
        return "{'fromFanId': %d, 'toFanId': %d, 'amountCents': " + amountCents + homeField + "}";
    }

    private void purchaseSeats(int eventId, int orderCount) throws IOException {
        for (int index = 0; index < orderCount; index++) {
            int fanId = index % FAN_COUNT;
            JsonNode purchase = recordCall("retries", "purchaseSeats", SEATS, eventId, fanId, 1 + index % 3);
            orders.add(new Order(eventId, purchase.required("orderId"), fanId));
            totalCents -= purchase.required("totalCents").asLong();
        }
    }
}
