import io.hotshard.client.*;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import sample.DeviceApplication;

/** Keeps 2,000 calls of "ping" in flight, and prints the counts of results and errors each second. The argument is the cluster file. */
public final class DeviceLoad {
    public static void main(String[] arguments) throws Exception {
        AtomicLong resultCount = new AtomicLong();
        AtomicLong errorCount = new AtomicLong();
        Semaphore permits = new Semaphore(2000);
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
                System.out.println(resultCount.getAndSet(0) + " " + errorCount.getAndSet(0));
            }
        });
        try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0])))) {
            for (int index = 0; ; index++) {
                permits.acquire();
                byte[] address = ByteBuffer.allocate(4).putInt(index % 10_000).array();
                client.callAsync(DeviceApplication.PING, new DeviceApplication.Ping(address)).whenComplete((_, thrown) -> {
                    (thrown == null ? resultCount : errorCount).incrementAndGet();
                    permits.release();
                });
            }
        }
    }
}
