import app.ProbeApplication;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CountDownLatch;

/**
 * Opens watches of one read, closes them, and prints the longest latency of the calls that follow, in milliseconds. The arguments are the
 * cluster file, the number of watches, and how many of the newest stay open.
 */
public final class WatchClient {
    public static void main(String[] arguments) throws Exception {
        int watchCount = Integer.parseInt(arguments[1]);
        int retainedCount = Integer.parseInt(arguments[2]);
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            var request = new ProbeApplication.Request(1, "");
            client.call(ProbeApplication.GET_VALUE, request);
            CountDownLatch firstResults = new CountDownLatch(watchCount);
            List<Watch> watches = new ArrayList<>();
            for (int index = 0; index < watchCount; index++) {
                watches.add(client.watchFunction(ProbeApplication.GET_VALUE, request, Duration.ofSeconds(1), _ -> firstResults.countDown()));
            }
            firstResults.await();
            Thread.sleep(300);
            watches.subList(0, watchCount - retainedCount).forEach(Watch::close);
            long maxLatencyMs = 0;
            for (int index = 0; index < 10; index++) {
                long startNs = System.nanoTime();
                try {
                    client.call(ProbeApplication.STORE_VALUE, new ProbeApplication.Request(2, "text"));
                } catch (CallException e) {
                    System.err.println(e.getErrorCode() + " " + e.getOutcome() + " " + e.getMessage());
                }
                maxLatencyMs = Math.max(maxLatencyMs, (System.nanoTime() - startNs) / 1_000_000);
            }
            System.out.println(maxLatencyMs);
        }
    }
}
