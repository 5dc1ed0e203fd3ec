import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A ticketing cluster whose shard 1 was restored from copies, lost transactions and was resumed by recover. */
final class RecoveredFixture extends CallRecorder {
    private static final int FAN_COUNT = 12;
    private static final int EVENT_COUNT = 6;
    private static final String TRANSFER = "{'fromFanId': %d, 'toFanId': %d, 'amountCents': %d}";
    private static final String SEATS = "{'eventId': %d, 'fanId': %d, 'quantity': 1}";

    private final List<JsonNode> orderIds = new ArrayList<>();

    RecoveredFixture(ReleaseCluster cluster) {
        super(cluster);
    }

    void writeArchive(Path archive) throws Exception {
        cluster.startNodes();
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            recordCall("retries", "depositFunds", "{'fanId': %d, 'amountCents': 100000}", fanId);
        }
        String event = """
                {'eventId': %d, 'maxSeatsPerFan': 10, 'sections': [
                  {'name': 'floor', 'rowCount': 2, 'seatsPerRow': 10, 'priceCents': 900}]}""";
        for (int eventId = 0; eventId < EVENT_COUNT; eventId++) {
            recordCall("retries", "createEvent", event, eventId);
        }
        purchaseSeats();
        loseTransfers();
        cluster.startAndRecover();
        purchaseSeats();

        for (int index = 0; index < orderIds.size(); index++) {
            recordCall("reads", "getOrder", "{'eventId': %d, 'orderId': %s}", index % EVENT_COUNT, orderIds.get(index));
        }
        recordWallets("reads");
        archiveIdleCluster(archive, () -> {
            for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
                recordCall("writes", "purchaseSeats", SEATS, fanId % EVENT_COUNT, fanId)
                        .remove("orderId");
                recordCall("writes", "transferFunds", TRANSFER, fanId, (fanId + 1) % FAN_COUNT, fanId + 1);
            }
            recordWallets("readsAfterWrites");
        });
    }

    private void loseTransfers() throws Exception {
        // A read waits for the return of a lent wallet.
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            cluster.callFunction("getWallet", "{'fanId': %d}", fanId);
        }
        cluster.killNodes();
        runOnNodes("cp -r data/shard-1 copy");
        cluster.startNodes();
        for (int index = 0; index < 2 * FAN_COUNT; index++) {
            cluster.callFunction("transferFunds", TRANSFER, index % FAN_COUNT, (index + 1) % FAN_COUNT, index + 1);
        }
        cluster.killNodes();
        runOnNodes("rm -r data/shard-1 && mv copy data/shard-1");
    }

    private void runOnNodes(String script) throws Exception {
        for (var node : cluster.file.nodes()) {
            String nodeDirectory = cluster.directory.resolve("node-" + node.id()).toString();
            ReleaseCluster.runCommand(List.of("env", "--chdir", nodeDirectory, "bash", "-c", script));
        }
    }

    private void purchaseSeats() throws IOException {
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            orderIds.add(recordCall("retries", "purchaseSeats", SEATS, fanId % EVENT_COUNT, fanId)
                    .required("orderId"));
        }
    }

    private void recordWallets(String listName) throws IOException {
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            recordCall(listName, "getWallet", "{'fanId': %d}", fanId);
        }
    }
}
