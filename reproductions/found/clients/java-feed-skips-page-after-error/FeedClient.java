import static app.ProfileApplication.*;

import io.hotshard.client.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** Writes 20 profiles, and reads their changes in a loop that survives failures. Prints the result. The argument is the cluster file. */
public final class FeedClient {
    static final int PROFILE_COUNT = 20;

    public static void main(String[] arguments) throws Exception {
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])));
                ChangeFeed feed = client.openChangeFeed(List.of(PROFILES), ChangeFeedOptions.DEFAULT)) {
            for (int index = 0; index < PROFILE_COUNT; index++) {
                client.call(SAVE_PROFILE, new Deposit("name" + index, index == PROFILE_COUNT / 2 ? -1 : index));
            }
            Thread.sleep(2000);
            int changeCount = 0;
            int failureCount = 0;
            boolean isFailing = false;
            for (int attempt = 0; attempt < 5; attempt++) {
                try {
                    changeCount += feed.readPage(Duration.ofSeconds(1)).changes().size();
                    isFailing = false;
                } catch (Throwable failure) {
                    failureCount++;
                    isFailing = true;
                }
            }
            System.out.printf("{\"missingCount\": %d, \"failureCount\": %d, \"isFailing\": %b}%n", PROFILE_COUNT - changeCount, failureCount, isFailing);
        }
    }
}
