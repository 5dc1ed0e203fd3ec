import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Prints the changes of the table counters, whose ID is 1. */
public final class CounterConsumer {
    public record Counter(@PartitionId long id, long count) {}

    public static void main(String[] arguments) throws Exception {
        Table<Counter> counters = Table.define(1, "counters", PartitionKind.define("user"), Counter.class);
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])));
                ChangeFeed feed = client.openChangeFeed(List.of(counters), ChangeFeedOptions.DEFAULT)) {
            while (true) {
                feed.readPage(Duration.ofSeconds(1)).changes().forEach(change -> System.out.println("CHANGE " + change));
                System.out.println("CURSOR");
            }
        }
    }
}
