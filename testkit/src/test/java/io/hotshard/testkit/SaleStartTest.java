package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.controller.Command;
import io.hotshard.testkit.CrowdApplication.Request;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SaleStartTest {
    private static final long EVENT_ID = 42;
    private static final int PURCHASE_COUNT = 200;

    private final CrowdApplication application = new CrowdApplication(() -> {});

    /** The durations are simulated, and so count round trips. */
    @Test
    void opensLinksToOwnersBeforeFirstPurchases() {
        try (ControlledCluster test = new ControlledCluster(application, 32, 0)) {
            long hash = CrowdApplication.EVENT.hashPartition(EVENT_ID);
            assertNull(test.runCommand(0, new Command.Isolate("event:" + EVENT_ID)));
            test.waitForState(state -> state.isPartitionPlaced(hash), ControlledCluster.TIMEOUT_MS);
            test.events.runFor(5_000);

            long firstDurationNs = measurePurchasesNs(test);
            test.events.runFor(1_000);
            long laterDurationNs = measurePurchasesNs(test);

            assertTrue(
                    firstDurationNs <= laterDurationNs * 3 / 2,
                    "firstDurationNs=" + firstDurationNs + ", laterDurationNs=" + laterDurationNs);
        }
    }

    private long measurePurchasesNs(ControlledCluster test) {
        long startNs = test.events.getMonotonicNs();
        Requests requests = test.cluster.getRequests();
        LongStream.range(0, PURCHASE_COUNT)
                .mapToObj(fanId -> requests.submitCall(
                        application.purchase,
                        new Request(EVENT_ID, fanId),
                        requests.createRequestId(application.purchase)))
                .toList()
                .forEach(outcome -> TicketingScenario.requireOk(outcome.get()));
        return test.events.getMonotonicNs() - startNs;
    }
}
