package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.RowMemoryBudget;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class GrowingRowsTest {
    private static final int SHARD_ID = 1;
    private static final int ROW_COUNT = 50_000;
    private static final int ROWS_PER_CALL = 50;
    private static final long ROW_MEMORY_BYTES = 60L << 20;
    private static final long TOLERATED_GAP_BYTES = 8L << 20;

    @Test
    void acceptsRowsThatGrowInRandomOrderWithinBoundedMemory() {
        try (Scenario scenario = Scenario.startWithRowMemory(ROW_MEMORY_BYTES)) {
            for (ReplicaHost host : scenario.getHosts(SHARD_ID)) {
                host.deliverInput(replica -> replica.joinMemoryBudget(new RowMemoryBudget(ROW_MEMORY_BYTES)));
            }
            List<CounterId> counterIds = new ArrayList<>(scenario.getCounterIds(SHARD_ID, 1, ROW_COUNT));
            writeRows(scenario, counterIds, 980);
            Collections.shuffle(counterIds, new SplittableRandom(1));

            // The remaining rows keep nearly all slabs of the old size class in use.
            writeRows(scenario, counterIds.subList(0, ROW_COUNT * 9 / 10), 1_100);
            scenario.cluster.runFor(1_000);

            for (ReplicaHost host : scenario.getHosts(SHARD_ID)) {
                long residentBytes = host.findReplica().getResidentRowBytes();
                assertTrue(
                        residentBytes <= 1.2 * ROW_MEMORY_BYTES + TOLERATED_GAP_BYTES,
                        host + " has residentBytes=" + residentBytes);
            }
            scenario.checkConvergence();
        }
    }

    private static void writeRows(Scenario scenario, List<CounterId> counterIds, int paddingLength) {
        for (int index = 0; index < counterIds.size(); index += ROWS_PER_CALL) {
            scenario.sendPaddedCall(
                            INCREMENT, SHARD_ID, counterIds.subList(index, index + ROWS_PER_CALL), paddingLength)
                    .awaitResult();
        }
    }
}
