package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.MemoryFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a restart of all nodes, one replica replays its log on a file system that another program keeps full. */
final class FullDiskReplayTest {
    @AutoClose
    private final Scenario scenario = Scenario.startWithResultMemory(64 * 1024);

    /** The results of the larger writeCount exceed the memory, which stops the replay. */
    @ParameterizedTest(name = "writeCount={0}, hostIndex={1}")
    @CsvSource({"250, 0", "250, 2", "2000, 0", "2000, 2"})
    void servesAndResumesOnceSpaceIsFree(int writeCount, int hostIndex) {
        DirectCall firstRequest = createIncrement();
        firstRequest.sendTo(scenario.getLeader(HOME)).awaitCount();
        for (int count = 1; count < writeCount; count++) {
            createIncrement().sendTo(scenario.getLeader(HOME)).awaitCount();
        }
        scenario.cluster.runFor(1_000);
        ReplicaHost host = scenario.getHosts(HOME).get(hostIndex);
        MemoryFileSystem files = host.getFiles();
        files.setCapacityBytes(0);
        files.failCreationsWhileFull();

        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.runFor(20_000);

        assertEquals(2, host.getOpenCount(), scenario.cluster::describeShards);
        assertTrue(scenario.isServing(HOME), scenario.cluster::describeShards);
        assertEquals(
                writeCount + 1,
                createIncrement().sendTo(scenario.getLeader(HOME)).awaitCount());

        files.setCapacityBytes(Long.MAX_VALUE);
        scenario.cluster.runFor(60_000);
        assertEquals(1, firstRequest.sendTo(scenario.getLeader(HOME)).awaitCount());
        scenario.checkConvergence();
    }

    private DirectCall createIncrement() {
        return scenario.createCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0));
    }
}
