package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Result;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.WalletRequest;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Many clients deposit into one wallet and transfer from it, over real sockets and through relays. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class RelayTest {
    private static final int NODE_COUNT = 6;
    private static final int CLIENT_COUNT = 48;
    private static final long HOT_FAN_ID = 0;
    private static final long ROUND_INTERVAL_MS = 50;

    private final List<HotshardClient> clients = new ArrayList<>();
    private int roundCount;

    @Test
    void appliesEveryCallOnceWhileRelayAndLeaderStop(@TempDir Path directory) throws Throwable {
        Map<String, Long> settings = Map.of("relayFramesPerSecond", 400L);
        EventLoopGroup loops = Transports.createEventLoopGroup(1, "client");
        try (TestCluster cluster =
                new TestCluster(directory, NODE_COUNT, 3, Transport.TLS, settings, null).startAllNodes()) {
            while (clients.size() < CLIENT_COUNT) {
                clients.add(HotshardClient.connect(
                        cluster.file, ClientOptions.DEFAULT.withTimeout(TestCluster.TIMEOUT), loops));
            }
            int leaderNodeId = Objects.requireNonNull(
                    cluster.admin.locatePartition("fan:" + HOT_FAN_ID).leaderNodeId());
            int relayNodeId = runRoundsUntil(cluster, leaderNodeId, nodeIds -> !nodeIds.isEmpty())
                    .getFirst();

            runRound(() -> cluster.stopNode(relayNodeId));
            runRoundsUntil(cluster, leaderNodeId, nodeIds -> !nodeIds.isEmpty() && !nodeIds.contains(relayNodeId));
            cluster.startAllNodes();
            runRound(() -> cluster.stopNode(leaderNodeId));

            assertEquals((long) roundCount * (CLIENT_COUNT - 1), readBalance(HOT_FAN_ID));
            for (long fanId = 1; fanId <= roundCount; fanId++) {
                assertEquals(1, readBalance(fanId), "balance of fanId=" + fanId);
            }
        } finally {
            clients.forEach(HotshardClient::close);
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    /** Returns the relays of nodeId after they have met condition and one more round has passed through them. */
    private List<Integer> runRoundsUntil(TestCluster cluster, int nodeId, Predicate<List<Integer>> condition)
            throws Throwable {
        List<Integer> relayNodeIds;
        do {
            relayNodeIds = cluster.admin.getNodeStatus(nodeId).relayNodeIds();
            runRound(() -> Thread.sleep(ROUND_INTERVAL_MS));
        } while (!condition.test(relayNodeIds));
        return relayNodeIds;
    }

    /** Executes action while a deposit of each client is in flight, and then borrows a new fan's wallet. */
    private void runRound(Executable action) throws Throwable {
        List<CompletableFuture<? extends Result<?>>> deposits = new ArrayList<>();
        clients.forEach(
                client -> deposits.add(client.callAsync(Functions.DEPOSIT_FUNDS, new DepositRequest(HOT_FAN_ID, 1))));
        action.execute();
        deposits.forEach(deposit -> assertTrue(deposit.join().isOk()));
        roundCount++;
        assertTrue(clients.getFirst()
                .call(Functions.TRANSFER_FUNDS, new TransferFundsRequest(HOT_FAN_ID, roundCount, 1))
                .isOk());
    }

    private long readBalance(long fanId) {
        return clients.getFirst()
                .call(Functions.GET_WALLET, new WalletRequest(fanId))
                .getValue()
                .balanceCents();
    }
}
