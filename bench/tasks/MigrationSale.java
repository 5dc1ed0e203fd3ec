import com.example.seats.NumberedSeats;
import com.example.seats.NumberedSeats.Fan;
import com.example.seats.NumberedSeats.FanKey;
import com.example.seats.NumberedSeats.Purchase;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SectionSpec;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds every imported fan by e-mail address, while some of them buy one event's seats. migration.sh runs it.
 * Usage: MigrationSale CLUSTER_FILE FAN_COUNT
 */
final class MigrationSale {
    private static final long EVENT_ID = 1;
    private static final int SEATS_PER_ROW = 50;
    private static final int MAX_SEAT_COUNT = 60_000;
    private static final int MAX_PENDING_CALLS = 2000;

    public static void main(String[] arguments) throws Exception {
        int fanCount = Integer.parseInt(arguments[1]);
        int buyerInterval = Math.ceilDiv(fanCount, MAX_SEAT_COUNT);
        Set<Integer> soldSeats = ConcurrentHashMap.newKeySet();
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            SectionSpec section = new SectionSpec("floor", MAX_SEAT_COUNT / SEATS_PER_ROW, SEATS_PER_ROW, 5000);
            client.call(Functions.CREATE_EVENT, new CreateEventRequest(EVENT_ID, List.of(section)))
                    .getValue();
            long startNs = System.nanoTime();
            Queue<CompletableFuture<Void>> pendingCalls = new ArrayDeque<>();
            for (int fanId = 0; fanId < fanCount; fanId++) {
                Fan fan = new Fan("fan" + fanId + "@example.com", fanId, "Fan " + fanId);
                if (fanId % buyerInterval == 0) {
                    pendingCalls.add(client.callAsync(NumberedSeats.BUY_SEATS, new Purchase(EVENT_ID, fan.email(), 1))
                            .thenAccept(result -> requireEqual(true, soldSeats.add(result.getValue().seats()[0]))));
                }
                pendingCalls.add(client.callAsync(NumberedSeats.FIND_FAN, new FanKey(fan.email()))
                        .thenAccept(result -> requireEqual(fan, result.getValue())));
                while (pendingCalls.size() > (fanId == fanCount - 1 ? 0 : MAX_PENDING_CALLS)) {
                    pendingCalls.remove().join();
                }
            }
            requireEqual(
                    soldSeats.size(),
                    client.call(Functions.GET_AVAILABILITY, new EventRequest(EVENT_ID))
                            .getValue()
                            .soldCount());
            System.out.printf(
                    "Found %,d fans and sold %,d seats in %.1f s%n",
                    fanCount, soldSeats.size(), (System.nanoTime() - startNs) / 1e9);
        }
    }

    private static void requireEqual(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("expected=" + expected + ", actual=" + actual);
        }
    }
}
