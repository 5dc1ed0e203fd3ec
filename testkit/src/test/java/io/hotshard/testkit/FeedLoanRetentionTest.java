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
import io.hotshard.cluster.ShardOptions;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.SimulatedConsumer.RowChange;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        // During an overdue loan, only the limit on bytes expires files.
        setRetention(new ChangeRetention(RETENTION_MS, 1));
        SimulatedConsumer stoppedConsumer = startConsumer();
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = scenario.network.holdMessages(LoanMessage.Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        readPages(stoppedConsumer, 100);
        stoppedConsumer.stopProcess();
        readUntilLogExpires(consumer);
        assertExpired(stoppedConsumer);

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
    void continuesACurrentCursorWithWithheldChanges() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdChanges();
        readUntilLogExpires(consumer);

        assertRestartDeliversWithheldChanges(consumer, returns);
    }

    @Test
    void deliversWithheldChangesThatARunningConsumerHasDiscarded() {
        SimulatedConsumer consumer = startConsumer();
        consumer.restartProcess(false, false, 1024);
        HeldFrames returns = withholdChanges();
        scenario.sendPaddedCall(INCREMENT, OWNER, List.of(scenario.getCounterId(OWNER, 2)), 8 * 1024)
                .awaitResult();
        readUntilLogExpires(consumer);

        returns.releaseFrames();
        scenario.waitUntil(() -> consumer.storePage() && consumer.getPartialPageCount() > 0);

        assertEquals(3, listCommitIds(consumer, counter).size());
    }

    @ParameterizedTest(name = "pausesAfterOpening={0}")
    @ValueSource(booleans = {false, true})
    void retainsWithheldChangesIfTheOwnerStopsBeforeItPinsThem(boolean pausesAfterOpening) {
        long retentionMs = 40_000;
        setRetention(new ChangeRetention(retentionMs, Long.MAX_VALUE));
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdChanges();
        writeNeighbor(() -> {});
        readPages(consumer, 1_000);

        scenario.getHosts(OWNER).forEach(ReplicaHost::closeReplica);
        scenario.cluster.runFor(2 * retentionMs);
        scenario.getHosts(OWNER).forEach(ReplicaHost::openReplica);
        if (pausesAfterOpening) {
            // Like a long load of rows, this delays the samples.
            scenario.cluster.runFor(500);
            scenario.getHosts(OWNER).forEach(host -> host.getNode().pauseProcess());
            scenario.cluster.runFor(retentionMs);
            scenario.getHosts(OWNER).forEach(host -> host.getNode().resumeProcess());
        }
        readPages(consumer, 3 * RETENTION_MS);

        assertRestartDeliversWithheldChanges(consumer, returns);
    }

    private void assertRestartDeliversWithheldChanges(SimulatedConsumer consumer, HeldFrames returns) {
        consumer.restartProcess(false, false, BUFFER_BYTES);
        readPages(consumer, 500);
        assertEquals(List.of(), listCommitIds(consumer, counter));
        returns.releaseFrames();
        readPages(consumer, 5_000);

        assertEquals(2, listCommitIds(consumer, counter).size());
    }

    @Test
    void retainsWithheldChangesAfterTheirRelease() {
        assertRetainsWithheldChanges(false);
    }

    @Test
    void retainsWithheldChangesAcrossRestartsOfTheOwner() {
        assertRetainsWithheldChanges(true);
    }

    private void assertRetainsWithheldChanges(boolean restartsOwner) {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdChanges();
        readUntilLogExpires(consumer);
        consumer.stopProcess();
        if (restartsOwner) {
            restartOwner();
            scenario.cluster.runFor(2 * RETENTION_MS);
        }

        returns.releaseFrames();
        scenario.cluster.runFor(RETENTION_MS / 2);
        if (restartsOwner) {
            restartOwner();
        }
        consumer.restartProcess(false, false, BUFFER_BYTES);
        readPages(consumer, 5_000);

        assertEquals(2, listCommitIds(consumer, counter).size());
    }

    @Test
    void expiresWithheldChangesOneRetentionAfterTheirRelease() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdChanges();
        readUntilLogExpires(consumer);
        consumer.stopProcess();

        returns.releaseFrames();
        scenario.cluster.runFor(2 * RETENTION_MS);

        assertExpired(consumer);
    }

    @Test
    void expiresTheChangesThatPrecedeAnOverdueLoan() {
        SimulatedConsumer consumer = startConsumer();
        consumer.stopProcess();
        setRetention(new ChangeRetention(100_000, Long.MAX_VALUE));
        writeNeighbor(() -> {});
        scenario.cluster.runFor(70_000);

        withholdChanges();
        scenario.cluster.runFor(40_000);

        assertExpired(consumer);
    }

    private HeldFrames withholdChanges() {
        HeldFrames returns = scenario.network.holdMessages(LoanMessage.Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.sendCall(INCREMENT, OWNER, scenario.getCounterId(OWNER, 1)).awaitResult();
        return returns;
    }

    private void restartOwner() {
        scenario.getHosts(OWNER).forEach(ReplicaHost::closeReplica);
        scenario.getHosts(OWNER).forEach(ReplicaHost::openReplica);
    }

    private void setRetention(ChangeRetention retention) {
        ShardOptions options = scenario.cluster.getOptions().shardOptions().withChangeRetention(retention);
        scenario.getHosts(OWNER).forEach(host -> host.deliverInput(replica -> replica.updateOptions(options)));
    }

    private void assertExpired(SimulatedConsumer consumer) {
        consumer.restartProcess(false, false, BUFFER_BYTES);
        assertEquals(
                ErrorCode.CURSOR_EXPIRED,
                assertThrows(HotshardException.class, () -> readPages(consumer, 5_000))
                        .getErrorCode());
    }

    /** Causes checkpoints, and outlasts the retention of the files before them. */
    private void readUntilLogExpires(SimulatedConsumer consumer) {
        writeNeighbor(() -> readPages(consumer, 10));
        readPages(consumer, 3 * RETENTION_MS);
    }

    private void writeNeighbor(Runnable afterWrite) {
        for (int count = 0; count < 300; count++) {
            scenario.sendPaddedCall(INCREMENT, OWNER, List.of(neighbor), 1024).awaitResult();
            afterWrite.run();
        }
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
