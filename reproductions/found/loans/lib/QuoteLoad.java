import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;
import java.util.concurrent.atomic.LongAdder;
import sample.QuoteApplication;

/**
 * Sends 5,000 calls per second to event:1. Each input line sets their durationUs, and prints the rates since the previous line.
 *
 * <p>Arguments: CONFIG_DIRECTORY
 */
public final class QuoteLoad {
    private static final int CALLS_PER_SECOND = 5000;
    private static final LongAdder SUCCESS_COUNT = new LongAdder();
    private static final LongAdder ERROR_COUNT = new LongAdder();
    private static volatile long durationUs;

    public static void main(String[] arguments) throws Exception {
        HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0], "client.json")));
        Scanner input = new Scanner(System.in);
        durationUs = input.nextLong();
        Thread.ofPlatform().daemon().start(() -> sendCalls(client));
        for (long startNs = System.nanoTime(); input.hasNextLong(); startNs = System.nanoTime()) {
            durationUs = input.nextLong();
            double elapsedS = (System.nanoTime() - startNs) / 1e9;
            System.out.printf("results/s=%.0f errors/s=%.0f%n", SUCCESS_COUNT.sumThenReset() / elapsedS, ERROR_COUNT.sumThenReset() / elapsedS);
        }
        System.exit(0);
    }

    private static void sendCalls(HotshardClient client) {
        long startNs = System.nanoTime();
        for (long callCount = 0; ; java.util.concurrent.locks.LockSupport.parkNanos(2_000_000)) {
            for (; callCount < (System.nanoTime() - startNs) / 1e9 * CALLS_PER_SECOND; callCount++) {
                client.callAsync(QuoteApplication.CREATE_QUOTE, new QuoteApplication.QuoteRequest(1, durationUs), null, Duration.ofSeconds(3))
                        .whenComplete((_, error) -> (error == null ? SUCCESS_COUNT : ERROR_COUNT).increment());
            }
        }
    }
}
