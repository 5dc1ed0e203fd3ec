package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.protocol.ShardRange;
import org.junit.jupiter.api.Test;

/** The source of a move keeps the deleted rows in its result store, whose backlog would refuse its other writes. */
final class RangeImageBacklogTest {
    private static final int ROW_COUNT = 400;
    private static final int ROW_BYTES = 60_000;

    /** Delays each disk task by up to 40 ms. */
    private static final int DISK_SLOWDOWN = 200;

    @Test
    void refusesNoWriteWhileItStoresTheImageOnSlowDisks() {
        try (Scenario scenario = Scenario.startWithResultMemory(8 << 20)) {
            writeRows(scenario);
            ReplicaHost source = handOffRange(scenario);
            source.setDiskSlowdown(DISK_SLOWDOWN);

            scenario.waitUntil(() -> {
                assertNull(source.findStatus().writeRefusal());
                return source.findStatus().rowCount() < ROW_COUNT / 10;
            });
        }
    }

    @Test
    void deletesMovedRowsIfDisksHaveNoSpaceForTheImage() {
        try (Scenario scenario = Scenario.startWithResultMemory(8 << 20)) {
            writeRows(scenario);
            for (ReplicaHost host : scenario.getHosts(HOME)) {
                host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + ROW_COUNT * ROW_BYTES / 2);
            }
            ReplicaHost source = handOffRange(scenario);

            scenario.waitUntil(() -> source.findStatus().rowCount() < ROW_COUNT / 10
                    && source.findStatus().writeRefusal() == null);
        }
    }

    private static void writeRows(Scenario scenario) {
        for (int key = 0; key < ROW_COUNT; key++) {
            scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, key, 1), ROW_BYTES)
                    .awaitResult();
        }
    }

    /** Returns the source's leader, which has yet to delete the rows. */
    private static ReplicaHost handOffRange(Scenario scenario) {
        ReplicaHost source = scenario.getLeader(HOME);
        ShardRange range = source.findStatus().ranges().owned().getFirst().withShardId(THIRD);
        source.deliverInput(replica -> replica.startMove(range));
        scenario.waitUntil(() -> source.findStatus().ranges().owned().isEmpty());
        return source;
    }
}
