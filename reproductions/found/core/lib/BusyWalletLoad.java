import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.Directory;
import io.hotshard.ticketing.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * Keeps transfers to one wallet pending on each shard. Prints "started" after 5 s, and the longest latency after 20 s.
 *
 * <p>Arguments: CONFIG_DIRECTORY
 */
public final class BusyWalletLoad {
    private static final int CONCURRENT_CALLS_PER_SHARD = 10;
    private static final AtomicLong MAX_LATENCY_MS = new AtomicLong();
    private static final LongAdder SUCCESS_COUNT = new LongAdder();
    private static final LongAdder ERROR_COUNT = new LongAdder();

    public static void main(String[] arguments) throws Exception {
        HotshardClient client = HotshardClient.connect(ClusterFile.readFile(Path.of(arguments[0], "client.json")));
        Directory directory = client.getDirectory();
        TreeMap<Integer, Long> fanIdsByShardId = new TreeMap<>();
        for (long fanId = 1; fanIdsByShardId.size() < directory.getShardCount(); fanId++) {
            fanIdsByShardId.putIfAbsent(directory.findShardId(Tables.FAN.hashPartition(fanId)), fanId);
        }
        fanIdsByShardId.values().forEach(fanId -> client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1_000_000_000)));
        long busyFanId = fanIdsByShardId.pollFirstEntry().getValue();
        for (long fanId : fanIdsByShardId.values()) {
            for (int index = 0; index < CONCURRENT_CALLS_PER_SHARD; index++) {
                repeatTransfer(client, new TransferFundsRequest(fanId, busyFanId, 1));
            }
        }
        Thread.sleep(5_000);
        MAX_LATENCY_MS.set(0);
        System.out.println("started");
        Thread.sleep(15_000);
        System.out.printf("{\"maxLatencyMs\": %s, \"successCount\": %s, \"errorCount\": %s}%n", MAX_LATENCY_MS, SUCCESS_COUNT, ERROR_COUNT);
        System.exit(0);
    }

    private static void repeatTransfer(HotshardClient client, TransferFundsRequest request) {
        long startNs = System.nanoTime();
        client.callAsync(Functions.TRANSFER_FUNDS, request).whenComplete((result, error) -> {
            (error == null ? SUCCESS_COUNT : ERROR_COUNT).increment();
            MAX_LATENCY_MS.accumulateAndGet((System.nanoTime() - startNs) / 1_000_000, Math::max);
            repeatTransfer(client, request);
        });
    }
}
