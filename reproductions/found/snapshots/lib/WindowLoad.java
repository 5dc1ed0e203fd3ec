import static sample.WindowApplication.*;

import io.hotshard.client.*;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Advances random windows until standard input is closed. */
public final class WindowLoad {
    public static void main(String[] arguments) throws Exception {
        HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])));
        java.util.stream.IntStream.range(0, ACCOUNT_COUNT * SLOT_COUNT).parallel().forEach(index -> {
            try { client.call(FILL, new Request(0, index / SLOT_COUNT, Long.MAX_VALUE - index % SLOT_COUNT)); } catch (Exception e) { throw new IllegalStateException(e); }
        });
        AtomicLong callCount = new AtomicLong(), errorCount = new AtomicLong();
        for (int index = 0; index < 64; index++) Thread.startVirtualThread(() -> {
            for (var random = ThreadLocalRandom.current(); ; ) {
                try {
                    client.call(ADVANCE, new Request(random.nextInt(8), random.nextInt(4) == 0 ? random.nextInt(ACCOUNT_COUNT) : ACCOUNT_COUNT + random.nextInt(40), Long.MAX_VALUE - random.nextInt(SLOT_COUNT)));
                    callCount.incrementAndGet();
                    Thread.sleep(20);
                } catch (Exception e) { errorCount.incrementAndGet(); }
            }
        });
        System.out.println("started");
        System.in.read();
        System.out.println("  calls=" + callCount + "\n  errors=" + errorCount);
        Runtime.getRuntime().halt(0);
    }
}
