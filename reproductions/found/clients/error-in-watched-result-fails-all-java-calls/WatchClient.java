import static app.ProfileApplication.*;

import io.hotshard.api.*;
import io.hotshard.client.*;
import io.hotshard.client.core.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes one profile for 5 s, while it reads another. The arguments are the cluster file, and "watch" or "call". */
public final class WatchClient {
    public static void main(String[] arguments) throws Exception {
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            client.call(SAVE_PROFILE, new Deposit("debtor", -1));
            AtomicInteger readErrorCount = new AtomicInteger();
            if (arguments[1].equals("watch")) {
                client.watchFunction(GET_PROFILE, new ProfileKey("debtor"), Duration.ofMillis(100), new WatchListener<>() {
                    @Override
                    public void handleResult(Result<Profile> result) {}

                    @Override
                    public void handleError(CallException error) {
                        readErrorCount.incrementAndGet();
                    }
                });
            }
            int callCount = 0;
            List<String> errors = new ArrayList<>();
            for (long endNs = System.nanoTime() + 5_000_000_000L; System.nanoTime() < endNs; callCount++) {
                if (arguments[1].equals("call")) {
                    client.callAsync(GET_PROFILE, new ProfileKey("debtor")).exceptionally(_ -> {
                        readErrorCount.incrementAndGet();
                        return null;
                    });
                }
                try {
                    client.call(SAVE_PROFILE, new Deposit("other", callCount));
                } catch (CallException e) {
                    errors.add(e.getErrorCode() + " " + e.getOutcome() + " " + e.getMessage());
                }
            }
            System.out.println(errors.size() + " of " + callCount + " unrelated writes failed: " + new TreeSet<>(errors) + "; readErrorCount=" + readErrorCount);
        }
    }
}
