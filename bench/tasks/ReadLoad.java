import io.hotshard.api.Call;
import io.hotshard.api.Result;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.SeatMapRequest;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads one event in an open loop, from its first sale on. reads.sh runs it.
 * Usage: ReadLoad CLUSTER_FILE EVENT_ID KIND READS_PER_SECOND CLIENT_COUNT SECONDS
 */
final class ReadLoad {
    private static final int CLIENTS_PER_THREAD = 16;

    private static final LongAdder RESULT_COUNT = new LongAdder();
    private static final LongAdder ERROR_COUNT = new LongAdder();
    private static final LongAdder TOTAL_LATENCY_NS = new LongAdder();

    public static void main(String[] arguments) throws Exception {
        ClusterFile cluster = ClusterFile.readFile(Path.of(arguments[0]));
        long eventId = Long.parseLong(arguments[1]);
        Supplier<Call<?, ?>> readSupplier = selectReads(arguments[2], eventId);
        int clientCount = Integer.parseInt(arguments[4]);
        double readsPerNs = Double.parseDouble(arguments[3]) / clientCount / 1e9;
        int secondCount = Integer.parseInt(arguments[5]);

        EventLoopGroup loops = Transports.createEventLoopGroup(Math.ceilDiv(clientCount, CLIENTS_PER_THREAD), "reader");
        var clients = Stream.generate(() -> HotshardClient.connect(cluster, ClientOptions.DEFAULT, loops))
                .limit(clientCount)
                .toList();
        waitForFirstSale(clients.getFirst(), eventId);
        long startCpuTimeNs = getCpuTimeNs();
        clients.forEach(client -> scheduleReads(client, readSupplier, readsPerNs));
        TimeUnit.SECONDS.sleep(secondCount);
        System.out.printf(
                "Reads: %,d results/s, %,d errors/s, mean latency %.1f ms, %,d ns of CPU for each read%n",
                RESULT_COUNT.sum() / secondCount,
                ERROR_COUNT.sum() / secondCount,
                TOTAL_LATENCY_NS.sum() / 1e6 / RESULT_COUNT.sum(),
                (getCpuTimeNs() - startCpuTimeNs) / (RESULT_COUNT.sum() + ERROR_COUNT.sum()));
        System.exit(0);
    }

    private static Supplier<Call<?, ?>> selectReads(String kind, long eventId) {
        return switch (kind) {
            case "availability" -> () -> new Call<>(Functions.GET_AVAILABILITY, new EventRequest(eventId));
            case "seat-map" -> () -> new Call<>(Functions.GET_SEAT_MAP, new SeatMapRequest(eventId));
            case "distinct-seat-maps" ->
                () -> new Call<>(Functions.GET_SEAT_MAP, new SeatMapRequest(eventId, null, drawNumber(10_000)));
            case "distinct-sections" ->
                () -> new Call<>(Functions.GET_SEAT_MAP, new SeatMapRequest(eventId, null, 48_000 + drawNumber(10_000)));
            case "distinct-orders" ->
                () -> new Call<>(Functions.GET_ORDER, new OrderRequest(eventId, 1 + drawNumber(1_000_000)));
            default -> throw new IllegalArgumentException("kind=" + kind + " is unknown; see reads.sh");
        };
    }

    private static long getCpuTimeNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static int drawNumber(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }

    private static void waitForFirstSale(HotshardClient client, long eventId) throws InterruptedException {
        Result<Availability> result;
        do {
            Thread.sleep(20);
            result = client.call(Functions.GET_AVAILABILITY, new EventRequest(eventId));
        } while (!result.isOk() || result.getValue().soldCount() == 0);
    }

    private static void scheduleReads(HotshardClient client, Supplier<Call<?, ?>> readSupplier, double readsPerNs) {
        long startNs = System.nanoTime();
        long[] submittedCount = {0};
        Runnable submitDueReads = () -> {
            long nowNs = System.nanoTime();
            for (; submittedCount[0] < (nowNs - startNs) * readsPerNs; submittedCount[0]++) {
                submitRead(client, readSupplier.get(), startNs + (long) (submittedCount[0] / readsPerNs));
            }
        };
        client.getEventLoop().scheduleWithFixedDelay(submitDueReads, 0, 1, TimeUnit.MILLISECONDS);
    }

    private static <A extends Record, V extends Record> void submitRead(
            HotshardClient client, Call<A, V> read, long scheduledNs) {
        client.submitCall(read.function(), read.arguments(), null, new CallCallback<>() {
            @Override
            public void handleResult(Result<V> result) {
                RESULT_COUNT.increment();
                TOTAL_LATENCY_NS.add(System.nanoTime() - scheduledNs);
            }

            @Override
            public void handleError(CallException error) {
                ERROR_COUNT.increment();
            }
        });
    }
}
