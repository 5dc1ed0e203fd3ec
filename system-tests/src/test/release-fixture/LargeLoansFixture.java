import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.server.admin.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Archives a cluster on which a1e7bf5d cannot start with its default heap: 460 MB of acknowledged rows are only in their
 * borrower's outbox, and scheduled calls of a third shard borrow them all. ReleasedLargeLoansTest opens it. The release
 * needs a heap of 3 GB to get that far reliably.
 */
public final class LargeLoansFixture {
    private static final int GROUP_COUNT = 120;
    private static final String REQUEST = "{'homeId': %d, 'ownerId': %d, 'groupIndex': %d}";

    private final ReleaseCluster cluster;

    private LargeLoansFixture(ReleaseCluster cluster) {
        this.cluster = cluster;
    }

    public static void main(String[] arguments) throws Exception {
        Path workDirectory = Path.of(arguments[2]);
        Path jar = DeployedFixture.buildJar(
                "Documents",
                Files.readString(Path.of("system-tests/src/test/release-fixture/Documents.java")),
                workDirectory.resolve("documents-jar"));
        try (ReleaseCluster cluster = new ReleaseCluster(
                arguments[0],
                Integer.parseInt(arguments[1]),
                workDirectory.resolve("large-loans"),
                "--application=" + jar,
                "--set=logSegmentBytes=" + (16 << 20),
                "--set=minCheckpointIntervalBytes=" + (1 << 30),
                "--set=rowMemoryBytes=" + (6L << 30),
                // The owner's leader must not be replaced while it is paused.
                "--set=electionTimeoutMs=40000")) {
            new LargeLoansFixture(cluster).writeArchive(Path.of(arguments[3], "large-loans.zip"));
        }
    }

    private void writeArchive(Path archive) throws Exception {
        cluster.startNodes();
        // All calls go to node 0, so that is not the one to pause.
        long borrowerId = findUserOnNode(0);
        long ownerId = findUserOnNode(1);
        long auditorId = findUserOnNode(2);
        Location borrower = cluster.admin.locatePartition("user:" + borrowerId);
        cluster.callFunction("countGroup", REQUEST, borrowerId, ownerId, 0);

        try (ExecutorService executor = Executors.newFixedThreadPool(GROUP_COUNT)) {
            cluster.signalNode(1, "STOP");
            List<Future<?>> calls = new ArrayList<>();
            for (int index = 0; index < GROUP_COUNT; index++) {
                int groupIndex = index;
                calls.add(executor.submit(
                        () -> {
 cluster.callWithRetries("storeGroup", REQUEST, borrowerId, ownerId, groupIndex);
 return null;
}));
            }
            Thread.sleep(2_500);
            // The owner grants all rows, and is paused again before the first returns.
            cluster.admin.stallExecutor(0, borrower.shardId(), Duration.ofMillis(1_000));
            cluster.signalNode(1, "CONT");
            Thread.sleep(700);
            cluster.signalNode(1, "STOP");
            for (Future<?> call : calls) {
                call.get();
            }
        }
        cluster.callFunction("scheduleTallies", REQUEST, auditorId, ownerId, GROUP_COUNT);
        cluster.killNodes();

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Path file = cluster.directory.resolve("node-" + nodeId + "/node.json");
            ObjectNode config = (ObjectNode) ReleaseCluster.MAPPER.readTree(file.toFile());
            config.findParent("electionTimeoutMs").remove("electionTimeoutMs");
            ReleaseCluster.MAPPER.writeValue(file.toFile(), config);
        }
        ObjectNode expected = ReleaseCluster.MAPPER.createObjectNode();
        for (int groupIndex = 0; groupIndex < GROUP_COUNT; groupIndex++) {
            addRead(expected, "reads", "countGroup", ownerId, ownerId, groupIndex, 64);
        }
        addRead(expected, "scheduledReads", "getTally", auditorId, ownerId, 0, 64 * GROUP_COUNT);
        ReleaseCluster.MAPPER.writeValue(cluster.directory.resolve("expected.json").toFile(), expected);
        Path draft = cluster.directory.resolveSibling(archive.getFileName());
        Fixture.runTool("jar", "--create", "--no-manifest", "--file", draft, "-C", cluster.directory, ".");

        Inventory inventory = new Inventory();
        for (int shardId = 0; shardId < 3; shardId++) {
            inventory.addReplica(cluster.directory.resolve("node-0/data/shard-" + shardId));
        }
        inventory.requireCount("outboxRows", 64 * GROUP_COUNT);
        inventory.requireCount("scheduledCalls", GROUP_COUNT);
        Files.write(archive, Files.readAllBytes(draft));
        System.out.println(archive + " holds, on node 0, " + inventory.getCounts());
    }

    private static void addRead(
            ObjectNode expected, String listName, String function, long homeId, long ownerId, int groupIndex, int documentCount) {
        ObjectNode call = expected.withArrayProperty(listName).addObject().put("function", function);
        call.putObject("arguments").put("homeId", homeId).put("ownerId", ownerId).put("groupIndex", groupIndex);
        call.putObject("response").put("status", "OK").put("documentCount", documentCount);
    }

    /** Returns a user whose shard nodeId leads. */
    private long findUserOnNode(int nodeId) throws IOException {
        for (long userId = 0; userId < 100; userId++) {
            if (cluster.admin.locatePartition("user:" + userId).leaderNodeId() == nodeId) {
                return userId;
            }
        }
        throw new IOException("nodeId=" + nodeId + " leads no shard");
    }
}
