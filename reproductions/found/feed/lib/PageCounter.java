import static sample.CounterApplication.*;

import io.hotshard.client.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Usage: PageCounter CLUSTER_FILE CURSOR. Reads to the present, and keeps no page. */
public final class PageCounter {
    public static void main(String[] arguments) throws Exception {
        long changeCount = 0, maxPageChangeCount = 0;
        HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])));
        try (ChangeFeed feed = client.openChangeFeed(List.of(COUNTERS, RECEIPTS), ChangeFeedOptions.DEFAULT.withCursor(arguments[1]).withExitWhenIdle())) {
            while (!feed.hasEnded()) {
                ChangePage page = feed.readPage(Duration.ofSeconds(1));
                changeCount += page.changes().size();
                maxPageChangeCount = Math.max(maxPageChangeCount, page.changes().size());
            }
            System.out.println("changeCount=" + changeCount + " maxPageChangeCount=" + maxPageChangeCount);
        } catch (Throwable failure) {
            System.out.println("changeCount=" + changeCount + " failure=" + failure + " cause=" + failure.getCause());
            Runtime.getRuntime().halt(1);
        }
        Runtime.getRuntime().halt(0);
    }
}
