import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.protocol.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import sample.OrderApplication;
import sample.OrderApplication.*;

/** Exits with 3 if the feed delivers a later order without the earlier ones. */
public class Consumer {
    public static void main(String[] arguments) throws Exception {
        OrderApplication application = new OrderApplication();
        @SuppressWarnings("unchecked")
        var createOrder = (TransactionFunction<OrderRequest, Order>) application.getFunctions().getFirst();
        List<String> origins = new ArrayList<>();
        int failureCount = 0;
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])).withPrivilegedToken());
                ChangeFeed feed = client.openChangeFeed(List.of(application.getTables().getFirst()), ChangeFeedOptions.DEFAULT)) {
            feed.readPage(Duration.ofSeconds(1));
            for (List<String> batch : List.of(List.of("first", "", "second"), List.of("last"))) {
                for (String origin : batch) {
                    // The result of the empty origin does not decode either.
                    client.callAsync(createOrder, new OrderRequest(1, 1, origin)).handle((result, error) -> 0).join();
                }
                Thread.sleep(1500);
                for (int pageIndex = 0; pageIndex < 3; pageIndex++) {
                    try {
                        feed.readPage(Duration.ofMillis(300)).changes().forEach(change -> origins.add(((Order) change.row()).origin()));
                    } catch (RuntimeException | AssertionError e) {
                        failureCount++;
                    }
                }
            }
        }
        System.out.println("committed [first, , second, last]; the feed delivered " + origins + " with failureCount=" + failureCount);
        System.exit(origins.contains("last") && !origins.contains("") ? 3 : 0);
    }
}
