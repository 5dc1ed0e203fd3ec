package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard with free disks writes rows that it borrows from one whose disks are nearly full. */
final class FullOwnerDiskTest {
    private static final int KIB = 1024;
    private static final int CALL_COUNT = 1000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithFrequentCheckpoints();

    @BeforeEach
    void limitDisks() {
        scenario.getHosts(OWNER)
                .forEach(
                        host -> host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + 300 * KIB));
    }

    @Test
    void refusesInsertionsAndKeepsServingReads() {
        DirectCall lastCall = null;
        for (int key = 0; key < CALL_COUNT; key++) {
            lastCall = scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(OWNER, key, 1), KIB);
            scenario.cluster.runFor(20);
        }

        assertTrue(lastCall.isAnswered(), scenario.cluster::describeShards);
        assertEquals(ErrorCode.OVERLOADED, lastCall.awaitError().code());
        assertEquals(
                1,
                scenario.sendCall(READ, OWNER, scenario.getCounterId(OWNER, 0)).awaitCount());
    }

    /** Overwrites grow only the log, and nothing frees it while other files take all free space. */
    @Test
    void keepsItsLastSpaceFromOverwrites() {
        List<CounterId> row = scenario.getCounterIds(OWNER, 0, 1);
        scenario.sendPaddedCall(INCREMENT, HOME, row, KIB).awaitResult();
        scenario.cluster.runFor(1000);
        long term = scenario.cluster.getShard(OWNER).getTerm();
        scenario.getHosts(OWNER)
                .forEach(
                        host -> host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + 2 * KIB));
        scenario.cluster.runFor(1000);

        for (int count = 0; count < 200; count++) {
            scenario.sendPaddedCall(INCREMENT, HOME, row, KIB);
            scenario.cluster.runFor(5);
        }

        assertEquals(term, scenario.cluster.getShard(OWNER).getTerm(), scenario.cluster::describeShards);
        assertEquals(
                0,
                scenario.sendCall(READ, OWNER, scenario.getCounterId(OWNER, 1)).awaitCount());
        // The waiting acquires must not keep the grant of a healthy shard's row from arriving.
        CounterId healthyRow = scenario.getCounterId(HOME, 0);
        scenario.sendCall(READ, OWNER, healthyRow);
        scenario.cluster.runFor(100);
        assertEquals(1, scenario.sendCall(INCREMENT, HOME, healthyRow).awaitCount());
        scenario.getHosts(OWNER).forEach(host -> host.getFiles().setCapacityBytes(Long.MAX_VALUE));
        scenario.cluster.runFor(2000);
        scenario.sendPaddedCall(INCREMENT, HOME, row, KIB).awaitResult();
    }
}
