import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.server.admin.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ForkJoinPool;
import java.util.spi.ToolProvider;

/**
 * Fills a cluster, kills it while loans are open, and archives its directory. The release then continues from those
 * files and takes a backup, and its answers become the archive's expected.json.
 */
abstract class Fixture extends CallRecorder {
    static final int FAN_COUNT = 40;

    /** Scheduled calls with this delay are pending when the nodes are killed. */
    static final long SCHEDULED_DELAY_MS = 8_000;

    private static final long INITIAL_BALANCE_CENTS = 1_000_000;
    private static final Duration FAULT_DURATION = Duration.ofSeconds(30);
    private static final Duration DISK_DELAY = Duration.ofMillis(60);

    final Inventory inventory = new Inventory();

    /** The sum of all balances, once the loans have settled and the scheduled calls have run. */
    long totalCents;

    Fixture(ReleaseCluster cluster) {
        super(cluster);
    }

    /** Adds the application's own data, and ends by scheduling calls. */
    abstract void writeApplicationData() throws Exception;

    /** Records scheduledReads, and the application's own reads and writes. */
    abstract void recordApplicationCalls() throws Exception;

    final void writeArchive(Path archive) throws Exception {
        cluster.startNodes();
        fundWallets();
        writeApplicationData();
        killWithOpenLoans();
        Path copy = cluster.directory.resolveSibling(cluster.directory.getFileName() + "-copy");
        Path draft = cluster.directory.resolveSibling(archive.getFileName());
        runTool("jar", "--create", "--no-manifest", "--file", draft, "-C", cluster.directory, ".");
        runTool("jar", "--extract", "--file", draft, "--dir", copy);

        cluster.startNodes();
        if (!ReleaseCluster.IS_FIRST_RELEASE) {
            cluster.runBackupCommand("backup", copy.resolve("backup"));
            runTool("jar", "--update", "--no-manifest", "--file", draft, "-C", copy, "backup");
        }
        Thread.sleep(SCHEDULED_DELAY_MS);
        checkInventory(copy);
        recordBalances();
        recordApplicationCalls();
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            transferFunds("writes", fanId, (fanId + 1) % FAN_COUNT, fanId + 1);
        }
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            recordCall("readsAfterWrites", "getWallet", "{'fanId': %d}", fanId);
        }
        ReleaseCluster.MAPPER.writeValue(copy.resolve("expected.json").toFile(), expected);
        runTool("jar", "--update", "--no-manifest", "--file", draft, "-C", copy, "expected.json");
        Files.write(archive, Files.readAllBytes(draft));
        System.out.println(archive + " holds, on node 0, " + inventory.getCounts());
    }

    final void depositFunds(long fanId, long amountCents) throws IOException {
        recordCall("retries", "depositFunds", "{'fanId': %d, 'amountCents': %d}", fanId, amountCents);
        totalCents += amountCents;
    }

    final void isolatePartition(String partition) throws IOException {
        long hash = Isolation.hashPartition(partition);
        cluster.admin.runCommand(
                new Command.Isolate(partition), state -> state.isPartitionPlaced(hash), Duration.ofMinutes(1));
        expected.put("isolatedPartition", partition);
        recordShardId(partition);
    }

    static void runTool(String name, Object... arguments) throws IOException {
        String[] words = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
        if (ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words) != 0) {
            throw new IOException(name + " " + String.join(" ", words) + " failed");
        }
    }

    private void transferFunds(String listName, long fromFanId, long toFanId, long amountCents) throws IOException {
        String format = "{'fromFanId': %d, 'toFanId': %d, 'amountCents': %d}";
        recordCall(listName, "transferFunds", format, fromFanId, toFanId, amountCents);
    }

    private void fundWallets() throws IOException {
        // A retry of this rejection would succeed if it were executed again.
        transferFunds("retries", 0, 1, 5);
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            depositFunds(fanId, INITIAL_BALANCE_CENTS);
        }
        // More results than one generation of this fan's shard holds.
        for (int index = 0; index < 1_500; index++) {
            depositFunds(0, 1);
        }
        for (int index = 0; index < 800; index++) {
            int fromFanId = index % FAN_COUNT;
            transferFunds("retries", fromFanId, (fromFanId + 1 + index / FAN_COUNT) % FAN_COUNT, 1 + index % 97);
        }
    }

    /** Leaves one loan that its borrower has not used, and one whose new value is only in the borrower's outbox. */
    private void killWithOpenLoans() throws Exception {
        long stalledFanId = findFanOnShard(0, 2);
        long senderFanId = findFanOnShard(1, 2);
        long unusedFanId = findFanOnShard(2, 2);
        long recipientFanId = findFanOnShard(2, unusedFanId + 1);
        Location stalledShard = cluster.admin.locatePartition("fan:" + stalledFanId);
        for (int nodeId : stalledShard.replicaNodeIds()) {
            cluster.admin.slowDisk(nodeId, DISK_DELAY, FAULT_DURATION);
        }
        // This call is never answered, so it is not recorded.
        ForkJoinPool.commonPool().submit(() -> {
            transferFunds("retries", stalledFanId, unusedFanId, 50_000);
            return null;
        });
        Thread.sleep(DISK_DELAY.dividedBy(3));
        cluster.admin.stallExecutor(stalledShard.leaderNodeId(), stalledShard.shardId(), FAULT_DURATION);
        transferFunds("retries", senderFanId, recipientFanId, 70_000);
        cluster.killNodes();
    }

    private long findFanOnShard(int shardId, long firstFanId) throws IOException {
        long fanId = firstFanId;
        while (cluster.admin.locatePartition("fan:" + fanId).shardId() != shardId) {
            fanId++;
        }
        return fanId;
    }

    private void checkInventory(Path copy) throws IOException {
        for (ShardRecord shard : cluster.admin.getClusterState().getShardsOnNode(0)) {
            inventory.addReplica(copy.resolve("node-0/data/shard-" + shard.shardId()));
        }
        inventory.requireCount("checkpoints", 4);
        inventory.requireCount("tailBatches", 100);
        inventory.requireCount("spilledResultFiles", 1);
        inventory.requireCount("loans", 2);
        inventory.requireCount("outboxRows", 1);
        inventory.requireCount("scheduledCalls", 2);
        inventory.requireCount("moveRows", 2);
    }

    private void recordBalances() throws IOException {
        long sumCents = 0;
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            JsonNode wallet = recordCall("reads", "getWallet", "{'fanId': %d}", fanId);
            sumCents += wallet.required("balanceCents").asLong();
            recordShardId("fan:" + fanId);
        }
        if (sumCents != totalCents) {
            throw new IllegalStateException("the wallets hold sumCents=" + sumCents + ", not totalCents=" + totalCents);
        }
    }

    private void recordShardId(String partition) throws IOException {
        expected.withObjectProperty("shardIds")
                .put(partition, cluster.admin.locatePartition(partition).shardId());
    }
}
