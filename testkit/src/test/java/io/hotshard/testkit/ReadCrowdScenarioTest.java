package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Result;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.testkit.CrowdApplication.Count;
import io.hotshard.testkit.CrowdApplication.Request;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many clients read one event's order count through relays, while it rises. No result may miss an earlier order. */
final class ReadCrowdScenarioTest {
    private static final long EVENT_ID = 45;
    private static final Request READ = new Request(EVENT_ID, 0);
    private static final int NODE_COUNT = 6;
    private static final int PURCHASES_PER_SECOND = 1_000;
    private static final long TIMEOUT_NS = 10_000 * EventQueue.MS;
    private static final long WATCH_INTERVAL_NS = 100 * EventQueue.MS;

    private final CrowdApplication application = new CrowdApplication(this::countExecution);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> violations = new ArrayList<>();
    private SimulatedCluster cluster;
    private SimulatedShard shard;
    private long executionCount;
    private long purchaseCount;
    private long readCount;
    private long maxAcknowledgedCount;

    @BeforeEach
    void startSale() {
        cluster = new SimulatedCluster(
                1,
                application,
                new ClusterOptions(NODE_COUNT, 1, 3, 1, 0.5, 0.5, CrowdScenario.createShardOptions())
                        .withRelayThreshold(RelayRouter.DEFAULT_FRAMES_PER_SECOND));
        cluster.waitUntilHealthy(10_000);
        shard = cluster.getShard(0);
        SimulatedClient buyer = createClient();
        repeatAction(
                PURCHASES_PER_SECOND,
                () -> buyer.submitCall(
                        application.purchase,
                        new Request(EVENT_ID, random.nextInt(1_000)),
                        null,
                        TIMEOUT_NS,
                        createCallback(_ -> purchaseCount++)));
    }

    @AfterEach
    void checkResults() {
        cluster.close();
        assertEquals(List.of(), violations.stream().limit(3).toList());
    }

    @Test
    void executesNoMoreReadsForTenTimesTheReaders() {
        startReaders(32);
        long fewReaderCount = countExecutedReads();
        startReaders(288);
        long manyReaderCount = countExecutedReads();

        assertTrue(readCount > 25_000, "readCount=" + readCount);
        assertTrue(manyReaderCount < 1.5 * fewReaderCount, manyReaderCount + " executions after " + fewReaderCount);
    }

    @Test
    void returnsNoStaleCountThroughRelayWhoseRepliesAreDelayed() {
        int relayNodeId = cluster.getDirectory().getRelayNodeIds(0).getFirst();
        SlowNetwork slowLinks = new SlowNetwork(cluster, 20, 1_000);
        cluster.getNetwork()
                .setFrameFilter((senderNodeId, receiverNodeId, frame) ->
                        receiverNodeId != relayNodeId || slowLinks.admitFrame(senderNodeId, receiverNodeId, frame));
        startReaders(48);
        cluster.runFor(1_000);

        assertTrue(shard.findLeader().getNode().getRelay().getRelayNodeIds().contains(relayNodeId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsReadsAndWatchesCurrentAcrossLeaderFailure(boolean pauses) {
        List<Watch> watches = startReaders(48).stream().map(this::startWatch).toList();
        cluster.runFor(500);
        SimulatedNode leader = shard.findLeader().getNode();
        if (pauses) {
            leader.pauseProcess();
        } else {
            leader.crashProcess(false);
        }
        cluster.runFor(1_000);

        assertCurrent(watches);
    }

    @Test
    void executesNoMoreReadsWhileAllWatchersReconnect() {
        List<SimulatedClient> clients =
                Stream.generate(this::createClient).limit(10).toList();
        List<Watch> watches = new ArrayList<>();
        repeatAction(100, () -> {
            watches.subList(0, Math.max(0, watches.size() - 50_000)).forEach(Watch::close);
            watches.subList(0, Math.max(0, watches.size() - 50_000)).clear();
            for (int index = 0; index < 1_000; index++) {
                watches.add(startWatch(clients.get(index % clients.size())));
            }
        });

        long executedCount = countExecutedReads();

        assertTrue(executedCount <= 11 * clients.size() + 10, "executedCount=" + executedCount);
        assertCurrent(watches.subList(0, 10_000));
    }

    /** Returns the reads that the leader executes in one second, after the clients have settled. */
    private long countExecutedReads() {
        cluster.runFor(500);
        executionCount = 0;
        purchaseCount = 0;
        readCount = 0;
        cluster.runFor(1_000);
        assertEquals(PURCHASES_PER_SECOND, (double) purchaseCount, PURCHASES_PER_SECOND / 50.0);
        return executionCount - purchaseCount;
    }

    private void assertCurrent(List<Watch> watches) {
        long minStartNs = cluster.getEvents().getMonotonicNs() - 2 * WATCH_INTERVAL_NS;
        watches.forEach(watch -> assertTrue(watch.getLastPollStartNs() > minStartNs));
    }

    private List<SimulatedClient> startReaders(int clientCount) {
        List<SimulatedClient> clients =
                Stream.generate(this::createClient).limit(clientCount).toList();
        clients.forEach(client -> repeatAction(100, () -> {
            long minCount = maxAcknowledgedCount;
            client.submitCall(application.countOrders, READ, null, TIMEOUT_NS, createCallback(count -> {
                readCount++;
                checkCount(count, minCount);
            }));
        }));
        return clients;
    }

    private Watch startWatch(SimulatedClient client) {
        return client.watchFunction(application.countOrders, READ, WATCH_INTERVAL_NS, new WatchListener<>() {
            private long minCount = maxAcknowledgedCount;

            @Override
            public void handleResult(Result<Count> result) {
                checkCount(result.getValue(), minCount);
                minCount = maxAcknowledgedCount;
            }
        });
    }

    private CallCallback<Result<Count>> createCallback(Consumer<Count> listener) {
        return new CallCallback<>() {
            @Override
            public void handleResult(Result<Count> result) {
                maxAcknowledgedCount =
                        Math.max(maxAcknowledgedCount, result.getValue().value());
                listener.accept(result.getValue());
            }

            @Override
            public void handleError(CallException error) {
                violations.add(error.toString());
            }
        };
    }

    private void checkCount(Count count, long minCount) {
        if (count.value() < minCount) {
            violations.add("a read got " + count + ", although it began after orderCount=" + minCount);
        }
    }

    private void repeatAction(int actionsPerSecond, Runnable action) {
        long intervalNs = 1_000 * EventQueue.MS / actionsPerSecond;
        cluster.getEvents().schedule(random.nextLong(intervalNs / 2, intervalNs * 3 / 2), () -> {
            action.run();
            repeatAction(actionsPerSecond, action);
        });
    }

    private SimulatedClient createClient() {
        return new SimulatedClient(cluster, cluster.getNetwork().addEndpoint(), ClientOptions.DEFAULT, random.split());
    }

    private void countExecution() {
        executionCount++;
    }
}
