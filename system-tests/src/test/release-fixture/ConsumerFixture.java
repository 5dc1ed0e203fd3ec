import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** A cluster with an archive, feed cursors and tokens. ReleasedConsumerTest describes consumers.json. */
final class ConsumerFixture extends CallRecorder {
    static final String[] INIT_OPTIONS = {"--set=changeRetentionMs=" + (1L << 40), "--set=maxLogAgeMs=" + (1L << 40)};

    private static final int FAN_COUNT = 40;

    private final ObjectNode consumers = ReleaseCluster.MAPPER.createObjectNode();

    ConsumerFixture(ReleaseCluster cluster) {
        super(cluster);
    }

    void writeArchive(Path archive) throws Exception {
        cluster.startNodes();
        String archiveOption = "--archive=" + cluster.directory.resolve("archive");
        for (String name : List.of("valid", "revoked")) {
            JsonNode token = ReleaseCluster.MAPPER.readTree(
                    cluster.readOutput("token", "create", name, "--scope=read", "--json"));
            consumers.set(name + "Token", token.required("token"));
        }
        cluster.readOutput("token", "revoke", "revoked");
        Process worker = cluster.startCommand("archive", "run", archiveOption);
        try {
            for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
                recordCall("retries", "depositFunds", "{'fanId': %d, 'amountCents': 1000}", fanId);
            }
            waitForArchive();
            consumers.put("earlierTime", Instant.ofEpochMilli(System.currentTimeMillis()).toString());
            consumers.put("earlierWallets", cluster.readOutput("export", "wallets"));
            for (String slice : List.of("0/1", "0/2", "1/2")) {
                List<String> lines = cluster.readOutput("changes", "wallets", "--exit-when-idle", "--slice=" + slice)
                        .lines()
                        .toList();
                consumers.withObjectProperty("cursorsBySlice")
                        .set(slice, ReleaseCluster.MAPPER.readTree(lines.getLast()).required("cursor"));
            }
            consumers.put("snapshotCursor", cluster.readSnapshotCursor("wallets"));
            for (int fanId = 0; fanId < FAN_COUNT / 2; fanId++) {
                String transfer = "{'fromFanId': %d, 'toFanId': %d, 'amountCents': %d}";
                recordCall("retries", "transferFunds", transfer, fanId, fanId + 1, fanId + 1);
            }
            waitForArchive();
            consumers.put("latestWallets", cluster.readOutput("export", "wallets"));
        } finally {
            worker.destroyForcibly().waitFor();
        }
        Files.writeString(cluster.directory.resolve("consumers.json"), consumers.toString());
        archiveIdleCluster(archive, null);
    }

    /** A worker stores a step twice a second, and the test's cuts show whether this sufficed. */
    private static void waitForArchive() throws InterruptedException {
        Thread.sleep(8_000);
    }
}
