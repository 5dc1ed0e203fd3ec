import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import java.nio.file.Path;
import java.util.Random;
import sample.QuoteApplication;

/**
 * Sends 28,000 calls per second. Each hot event gets a seventh of them, and 1,000 other events share the rest.
 *
 * <p>Arguments: CONFIG_DIRECTORY HOT_EVENT_COUNT
 */
public final class TourLoad {
    private static final int CALLS_PER_SECOND = 28_000;
    private static final int DURATION_US = 14;

    public static void main(String[] arguments) throws Exception {
        HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0], "client.json")));
        int hotEventCount = Integer.parseInt(arguments[1]);
        Random random = new Random();
        System.out.println("started");
        long startNs = System.nanoTime();
        for (long callCount = 0; ; Thread.sleep(2)) {
            for (; callCount < (System.nanoTime() - startNs) / 1e9 * CALLS_PER_SECOND; callCount++) {
                int eventIndex = random.nextInt(7);
                long eventId = eventIndex < hotEventCount ? eventIndex : 100 + random.nextInt(1000);
                client.callAsync(QuoteApplication.CREATE_QUOTE, new QuoteApplication.QuoteRequest(eventId, DURATION_US));
            }
        }
    }
}
