import static sample.NoteApplication.*;

import io.hotshard.client.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** Usage: NoteConsumer CLUSTER_FILE CURSOR. Prints the pages of notes as JSON Lines. */
public final class NoteConsumer {
    public static void main(String[] arguments) throws Exception {
        HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])));
        ChangeFeed feed = client.openChangeFeed(List.of(COUNTERS, NOTES), ChangeFeedOptions.DEFAULT.withCursor(arguments[1]));
        while (true) {
            ChangePage page = feed.readPage(Duration.ofMillis(300));
            for (Change change : page.changes()) {
                if (change.table() == NOTES) {
                    System.out.printf("{\"type\":\"%s\",\"table\":\"notes\",\"commitId\":%d,\"key\":{\"accountId\":%s,\"name\":\"%s\",\"tag\":\"%s\"},\"row\":{\"count\":%d}}%n",
                            change.type(), change.commitId(), change.key().get(0), change.key().get(1), Base64.getEncoder().encodeToString((byte[]) change.key().get(2)),
                            change.row() instanceof Note note ? note.count() : 0);
                }
            }
            System.out.println("{\"type\":\"CURSOR\",\"cursor\":\"" + page.cursor() + "\"}");
        }
    }
}
