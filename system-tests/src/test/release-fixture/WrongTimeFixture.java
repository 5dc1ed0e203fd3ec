import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.Isolation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Leaves clusters whose time and expiry floor are decades ahead, so that the release refuses every new request. A shard
 * of the release starts at the configuration's creationTimeMs, so editing that has the effect of a wrong clock.
 */
final class WrongTimeFixture extends CallRecorder {
    /** Exceeds the retention by 25 years. */
    private static final long CLOCK_ERROR_MS = Duration.ofDays(60 * 365).toMillis();

    private static final int FAN_COUNT = 12;

    WrongTimeFixture(ReleaseCluster cluster) {
        super(cluster);
        expected.putArray("retries");
        expected.putArray("reads");
    }

    /** The clock of init was ahead. */
    void writeInitArchive(Path archive) throws Exception {
        shiftCreationTime(CLOCK_ERROR_MS);
        cluster.startNodes();
        requireRefusals();
        archiveIdleCluster(archive, null);
    }

    /** Every shard has received a range from a shard whose time was ahead, and has then deleted its results. */
    void writeMoveArchive(Path archive) throws Exception {
        cluster.startNodes();
        // More results than one generation holds, so that some are in files.
        for (int index = 0; index < 6_000; index++) {
            ObjectNode call = depositOneCent(index % FAN_COUNT);
            if (index % 101 == 0) {
                expected.withArrayProperty("retries").add(call);
            }
        }
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            ObjectNode read = cluster.callFunction("getWallet", "{'fanId': %d}", fanId);
            expected.withArrayProperty("reads").add(read.without("requestId"));
        }
        cluster.killNodes();
        shiftCreationTime(CLOCK_ERROR_MS);
        cluster.startNodes();
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            String partition = "fan:" + fanId;
            runCommand(new Command.Isolate(partition), partition);
            runCommand(new Command.EndIsolation(partition), partition);
        }
        cluster.killNodes();
        shiftCreationTime(-CLOCK_ERROR_MS);
        cluster.startNodes();
        requireRefusals();
        archiveIdleCluster(archive, null);
    }

    /** b781a51f restores earlierArchive, which {@link #writeMoveArchive} wrote, and lowers its floors automatically. */
    void writeLoweredArchive(Path earlierArchive, Path archive) throws Exception {
        Path earlier = Files.createTempDirectory(cluster.directory.getParent(), "earlier");
        Fixture.runTool("jar", "--extract", "--file", earlierArchive, "--dir", earlier);
        expected.setAll((ObjectNode) ReleaseCluster.MAPPER.readTree(earlier.resolve("expected.json").toFile()));
        cluster.startNodes();
        cluster.runBackupCommand("restore", earlier.resolve("backup"));
        archiveIdleCluster(archive, null);
    }

    private ObjectNode depositOneCent(int fanId) throws IOException {
        return cluster.callFunction("depositFunds", "{'fanId': %d, 'amountCents': 1}", fanId);
    }

    private void runCommand(Command command, String partition) throws IOException {
        long hash = Isolation.hashPartition(partition);
        cluster.admin.runCommand(command, state -> state.isPartitionPlaced(hash), Duration.ofMinutes(1));
    }

    private void shiftCreationTime(long offsetMs) throws IOException {
        for (ClusterFile.Node node : cluster.file.nodes()) {
            File file = cluster.directory.resolve("node-" + node.id() + "/node.json").toFile();
            JsonNode content = ReleaseCluster.MAPPER.readTree(file);
            ObjectNode config = content.withObjectProperty("cluster");
            config.put("creationTimeMs", config.required("creationTimeMs").asLong() + offsetMs);
            ReleaseCluster.MAPPER.writeValue(file, content);
        }
    }

    private void requireRefusals() {
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            try {
                throw new IllegalStateException("the release has executed " + depositOneCent(fanId));
            } catch (IOException e) {
                if (!e.getMessage().contains("expiry floor")) {
                    throw new IllegalStateException("the request for fanId=" + fanId + " has not expired", e);
                }
            }
        }
    }
}
