package io.hotshard.server.warmup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.server.node.NodeTls;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class WarmUpTest {
    private static final int ROUND_COUNT = 20;

    /** Each round after the first transfers from the wallet that round 0 funds, and then reads the recipient's. */
    private static class FiniteApplication implements Application {
        @Override
        public List<Table<?>> getTables() {
            return new TicketingApplication().getTables();
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return new TicketingApplication().getFunctions();
        }

        @Override
        public List<Call<?, ?>> createWarmUpCalls(int round) {
            if (round == 0) {
                return List.of(new Call<>(Functions.DEPOSIT_FUNDS, new DepositRequest(0, ROUND_COUNT)));
            }
            Call<?, ?> transfer = new Call<>(
                    Functions.TRANSFER_FUNDS,
                    new TransferFundsRequest(0, round, 1),
                    result -> result.isOk()
                            ? List.of(new Call<>(Functions.GET_WALLET, new WalletRequest(round)))
                            : List.of());
            return round < ROUND_COUNT ? List.of(transfer) : List.of();
        }
    }

    @Test
    void servesAndReportsWarmUpUntilItIsCancelled(@TempDir Path directory) throws IOException {
        Map<String, Long> settings = Map.of("warmUpMs", 600_000L, "warmUpCalls", 100_000_000L);
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, settings)) {
            cluster.startAllNodes().fundWallets();
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
            assertTrue(cluster.admin.getClusterStatus().hasWarmingNode());
            cluster.stopNode(0);
            assertFalse(Files.exists(cluster.getNodeDirectory(0).path().resolve("data/warm-up")));
        }
    }

    @Test
    void warmsUpEachNewVersionOnce(@TempDir Path directory) throws IOException {
        Map<String, Long> settings = Map.of("warmUpMs", TestCluster.TIMEOUT.toMillis());
        NodeConfig config = new TestCluster(directory, 1, Transport.LOOPBACK, settings)
                .getNodeDirectory(0)
                .readConfig();
        List<Long> warmedVersions = new CopyOnWriteArrayList<>();
        WarmUps warmUps = new WarmUps(config, createVersion(0, warmedVersions), null, directory.resolve("scratch"));
        warmUps.startFirst(() -> false);
        for (long version : new long[] {0, 1, 1, 2}) {
            warmUps.followApplication(createVersion(version, warmedVersions));
        }
        warmUps.cancelAndWait();
        assertEquals(List.of(0L, 1L, 2L), warmedVersions);
    }

    @Test
    void startsOnlyAfterReplicasHaveLoaded(@TempDir Path directory) throws Exception {
        Map<String, Long> settings = Map.of("warmUpMs", 600_000L);
        NodeConfig config = new TestCluster(directory, 1, Transport.LOOPBACK, settings)
                .getNodeDirectory(0)
                .readConfig();
        List<Long> warmedVersions = new CopyOnWriteArrayList<>();
        WarmUp warmUp = new WarmUp(config, createVersion(0, warmedVersions), null);
        CountDownLatch remainingChecks = new CountDownLatch(3);
        warmUp.startInBackground(directory.resolve("scratch"), () -> {
            remainingChecks.countDown();
            return remainingChecks.getCount() > 0;
        });
        assertTrue(remainingChecks.await(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        warmUp.cancelAndWait();
        assertEquals(List.of(0L), warmedVersions);
    }

    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void startsRelaysInRelayedLayout(@TempDir Path directory) throws IOException {
        Application application = new TicketingApplication();
        try (ScratchCluster cluster = new ScratchCluster(
                directory.resolve("scratch"), new Catalog(application), ScratchCluster.Layout.RELAYED, 1, null)) {
            cluster.startNodes();
            try (WarmUpClients clients = new WarmUpClients(cluster.getClusterFile(), application::createWarmUpCalls)) {
                assertFalse(cluster.isRelaying());
                clients.submitRounds(1, 0).join();
                while (!cluster.isRelaying()) {
                    assertFalse(Thread.interrupted(), "the test timed out before a relay started");
                    clients.submitRounds(8, 0).join();
                }
            }
        }
    }

    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void isolatesPartitionInReplicatedLayout(@TempDir Path directory) throws Exception {
        try (ScratchCluster cluster = new ScratchCluster(
                directory.resolve("scratch"),
                new Catalog(new TicketingApplication()),
                ScratchCluster.Layout.createReplicated(3),
                1,
                null)) {
            cluster.startNodes();
            while (!cluster.hasIsolatedPartition()) {
                var _ = cluster.startIsolation();
                Thread.sleep(200);
            }
        }
    }

    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void replacesStoppedNodeWithArbiterInRelayedLayout(@TempDir Path directory) throws Exception {
        try (ScratchCluster cluster = new ScratchCluster(
                directory.resolve("scratch"),
                new Catalog(new TicketingApplication()),
                ScratchCluster.Layout.RELAYED,
                1,
                null)) {
            cluster.startNodes();
            try (WarmUpClients clients =
                    new WarmUpClients(cluster.getClusterFile(), new TicketingApplication()::createWarmUpCalls)) {
                clients.submitRounds(1, 0).join();
            }
            cluster.stopNextNode();
            while (!cluster.hasArbiter()) {
                Thread.sleep(200);
            }
            cluster.startStoppedNode();
            while (cluster.hasArbiter()) {
                Thread.sleep(200);
            }
        }
    }

    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void stopsNoNodeForArbiterWhileRestartedNodeIsUnverified(@TempDir Path directory) throws Exception {
        Application application = new TicketingApplication();
        Catalog catalog = new Catalog(application);
        NodeConfig config = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of())
                .getNodeDirectory(0)
                .readConfig();
        WarmUp warmUp = new WarmUp(config, new LoadedApplication(application, catalog), null);
        try (ScratchCluster cluster =
                new ScratchCluster(directory.resolve("scratch"), catalog, ScratchCluster.Layout.RELAYED, 1, null)) {
            cluster.startNodes();
            try (WarmUpClients clients = new WarmUpClients(cluster.getClusterFile(), application::createWarmUpCalls)) {
                waitUntilVerified(cluster);
                cluster.stopNextNode();
                // No leader can register the restarted node's process during the partition.
                cluster.listInjectedFaults().forEach(faults -> faults.startPartition(TimeUnit.HOURS.toMillis(1)));
                cluster.startStoppedNode();
                assertFalse(warmUp.replaceNodeWithArbiter(cluster, clients));

                cluster.listInjectedFaults().forEach(faults -> faults.startPartition(0));
                while (!warmUp.replaceNodeWithArbiter(cluster, clients)) {
                    waitUntilVerified(cluster);
                }
                assertTrue(clients.getResultCount() > 0);
            }
        }
    }

    private static void waitUntilVerified(ScratchCluster cluster) throws InterruptedException {
        while (!cluster.areAllReplicasVerified()) {
            Thread.sleep(200);
        }
    }

    /** Returns an application that has no warm-up calls, and adds its version to warmedVersions when asked for them. */
    private static LoadedApplication createVersion(long version, List<Long> warmedVersions) {
        Application application = new FiniteApplication() {
            @Override
            public List<Call<?, ?>> createWarmUpCalls(int round) {
                warmedVersions.add(version);
                return List.of();
            }
        };
        return new LoadedApplication(application, new Catalog(application, version, FunctionMonitor.NONE));
    }

    @Test
    void runsRoundsAndFollowUpsOverTlsAndDeletesItsFiles(@TempDir Path directory) throws IOException {
        Map<String, Long> settings = Map.of("warmUpMs", TestCluster.TIMEOUT.toMillis());
        NodeDirectory node = new TestCluster(directory, 1, Transport.TLS, settings).getNodeDirectory(0);
        Path scratchDirectory = directory.resolve("scratch");
        Application application = new FiniteApplication();
        WarmUp warmUp = new WarmUp(
                node.readConfig(),
                new LoadedApplication(application, new Catalog(application)),
                NodeTls.loadCertificates(node));
        assertTrue(warmUp.isPending());
        assertEquals(1 + 2L * (ROUND_COUNT - 1), warmUp.runOnScratchCluster(scratchDirectory));
        assertTrue(warmUp.getHttpResponseCount() > 0);
        assertTrue(warmUp.getBackupRowCount() > 0);
        assertFalse(warmUp.isPending());
        assertFalse(Files.exists(scratchDirectory));
    }
}
