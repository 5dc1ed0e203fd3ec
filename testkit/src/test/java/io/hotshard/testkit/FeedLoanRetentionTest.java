package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.cluster.ChangeRetention;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.SimulatedConsumer.RowChange;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The change feed while a loan outlasts the retention of the entry that granted it. */
final class FeedLoanRetentionTest {
    private static final int RETENTION_MS = 5_000;
    private static final int BUFFER_BYTES = 1 << 20;

    @AutoClose
    private final Scenario scenario =
            Scenario.startWithChangeRetention(new ChangeRetention(RETENTION_MS, Long.MAX_VALUE));

    private final CounterId counter = scenario.getCounterId(OWNER, 0);
    private final CounterId neighbor = new CounterId(Scenario.getNeighborId(counter.partitionId(), 1), 0);

    @Test
    void continuesACurrentCursorAndStillKnowsTheLoan() {
        SimulatedConsumer stoppedConsumer = startConsumer();
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = scenario.network.holdMessages(LoanMessage.Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        readPages(stoppedConsumer, 100);
        stoppedConsumer.stopProcess();
        readUntilLogExpires(consumer);
        stoppedConsumer.restartProcess(false, false, BUFFER_BYTES);
        assertEquals(
                ErrorCode.CURSOR_EXPIRED,
                assertThrows(HotshardException.class, () -> readPages(stoppedConsumer, 5_000))
                        .getErrorCode());

        consumer.restartProcess(false, false, BUFFER_BYTES);
        scenario.sendCall(INCREMENT, OWNER, scenario.getCounterId(OWNER, 1)).awaitResult();
        readPages(consumer, 3_000);
        consumer.restartProcess(false, false, BUFFER_BYTES);
        readPages(consumer, 500);
        assertEquals(List.of(), listCommitIds(consumer, counter));
        returns.releaseFrames();
        readPages(consumer, 1_000);

        List<Long> commitIds = listCommitIds(consumer, counter);
        assertEquals(List.of(commitIds.getFirst(), commitIds.getFirst()), commitIds);
        assertEquals(300, listCommitIds(consumer, neighbor).size());
    }

    @Test
    @ExpectedToFail(value = "Withheld changes expire with the owner's log", withExceptions = HotshardException.class)
    void continuesACurrentCursorWithWithheldChanges() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = scenario.network.holdMessages(LoanMessage.Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.sendCall(INCREMENT, OWNER, scenario.getCounterId(OWNER, 1)).awaitResult();
        readUntilLogExpires(consumer);

        consumer.restartProcess(false, false, BUFFER_BYTES);
        returns.releaseFrames();
        readPages(consumer, 5_000);

        assertEquals(2, listCommitIds(consumer, counter).size());
    }

    /** Writes neighbor 300 times, which causes checkpoints, and outlasts the retention of the files before them. */
    private void readUntilLogExpires(SimulatedConsumer consumer) {
        for (int count = 0; count < 300; count++) {
            scenario.sendPaddedCall(INCREMENT, OWNER, List.of(neighbor), 1024).awaitResult();
            readPages(consumer, 10);
        }
        readPages(consumer, 3 * RETENTION_MS);
    }

    private SimulatedConsumer startConsumer() {
        SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, new SplittableRandom(1), null, false);
        consumer.restartProcess(false, false, BUFFER_BYTES);
        scenario.waitUntil(consumer::storePage);
        return consumer;
    }

    private void readPages(SimulatedConsumer consumer, int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs += 10) {
            scenario.cluster.runFor(10);
            consumer.storePage();
        }
    }

    private static List<Long> listCommitIds(SimulatedConsumer consumer, CounterId row) {
        return consumer.getChangesByHash().getOrDefault(PARTITION.hashPartition(row.partitionId()), List.of()).stream()
                .map(RowChange::commitId)
                .toList();
    }
}
