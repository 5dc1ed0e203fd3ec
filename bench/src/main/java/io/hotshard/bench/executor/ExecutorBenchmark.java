package io.hotshard.bench.executor;

import io.hotshard.storage.Prefaulter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;

/**
 * Measures what one call costs a hot shard's leader, a follower and the owners of its borrowed rows. A replica's cost
 * is all the work of its shard thread, replication and checkpoints included, but no socket's. scripts/benchmark-executor
 * runs it.
 */
public final class ExecutorBenchmark {
    /** All figures are per result. diskNs is the CPU time of the leader's disk threads. */
    record Costs(
            long leaderNs,
            long followerNs,
            long ownerNs,
            long diskNs,
            long leaderBytes,
            long followerBytes,
            long ownerBytes,
            long logBytes,
            long ownerLogBytes) {}

    /** Builds alternate in slices this short, because a shared host's speed changes within seconds. */
    private static final int SLICE_COUNT = 25;

    private static final int FAN_COUNT = 2_000_000;
    private static final String SHOP_PREFIX = "shop-";

    private ExecutorBenchmark() {}

    /** Takes the name of a mix, an empty directory, the number of attempts to measure and the pipes of a TokenRing. */
    public static void main(String[] arguments) throws IOException {
        CallMix mix = createMix(arguments[0]);
        Prefaulter.startPrefaulting(
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())::execute);
        try (LockstepThread leaderThread = new LockstepThread()) {
            System.out.println(measureCosts(
                    mix,
                    Integer.parseInt(arguments[2]),
                    Path.of(arguments[1]),
                    leaderThread::runAction,
                    new TokenRing(arguments[3], arguments[4])::runExclusively));
        }
    }

    /** Runs half as many attempts first, so that the code is compiled, and audits the rows afterwards. */
    static Costs measureCosts(
            CallMix mix, int attemptCount, Path dataDirectory, Executor leaderThread, Executor sliceRunner)
            throws IOException {
        try (InProcessCluster cluster =
                new InProcessCluster(mix.getCatalog(), mix.getKind().shardCount, dataDirectory, leaderThread)) {
            InProcessClients clients = new InProcessClients(cluster);
            InProcessNode leader = cluster.getLeader();
            InProcessNode follower = cluster.getFollower();
            mix.loadRows(clients, attemptCount + attemptCount / 2);
            sendAttempts(mix, clients, attemptCount / 2);

            cluster.resetCosts();
            long initialResultCount = clients.getResultCount();
            long initialLogBytes = getLogBytes(leader);
            long initialOwnerLogBytes = sumOverOwners(cluster, ExecutorBenchmark::getLogBytes);
            // The empty slices make all processes finish loading before the first, and start auditing after the last.
            for (int slice = -1; slice <= SLICE_COUNT; slice++) {
                int sliceAttemptCount = slice < 0 || slice == SLICE_COUNT ? 0 : attemptCount / SLICE_COUNT;
                sliceRunner.execute(() -> sendAttempts(mix, clients, sliceAttemptCount));
            }
            long resultCount = clients.getResultCount() - initialResultCount;
            Costs costs = new Costs(
                    leader.getShardThreadCost().getCpuNs() / resultCount,
                    follower.getShardThreadCost().getCpuNs() / resultCount,
                    sumOverOwners(cluster, owner -> owner.getShardThreadCost().getCpuNs()) / resultCount,
                    leader.getDiskThreadCost().getCpuNs() / resultCount,
                    leader.getShardThreadCost().getAllocatedBytes() / resultCount,
                    follower.getShardThreadCost().getAllocatedBytes() / resultCount,
                    sumOverOwners(cluster, owner -> owner.getShardThreadCost().getAllocatedBytes()) / resultCount,
                    (getLogBytes(leader) - initialLogBytes) / resultCount,
                    (sumOverOwners(cluster, ExecutorBenchmark::getLogBytes) - initialOwnerLogBytes) / resultCount);

            clients.runUntilIdle();
            mix.auditRows(clients);
            CallMix.requireEqual(
                    "followerDigest",
                    leader.getReplica().computeRowDigest(),
                    follower.getReplica().computeRowDigest());
            CallMix.requireEqual("bytesLoggedByFollower", 0, getLogBytes(follower));
            return costs;
        }
    }

    private static CallMix createMix(String name) throws IOException {
        if (name.equals("full-order") || name.equals("wallet-order")) {
            return new OrderMix(name.equals("full-order"), FAN_COUNT);
        }
        CallMix.Kind kind = CallMix.Kind.valueOf(
                name.replace(SHOP_PREFIX, "").replace('-', '_').toUpperCase(Locale.ROOT));
        return name.startsWith(SHOP_PREFIX) ? new ShopMix(kind, FAN_COUNT) : new TicketingMix(kind, FAN_COUNT);
    }

    private static void sendAttempts(CallMix mix, InProcessClients clients, int attemptCount) {
        for (int attemptNumber = 1; attemptNumber <= attemptCount; attemptNumber++) {
            mix.sendAttempt(clients);
            if (attemptNumber % mix.getKind().attemptsPerMs == 0) {
                clients.runStep();
            }
        }
    }

    private static long sumOverOwners(InProcessCluster cluster, ToLongFunction<InProcessNode> figure) {
        return cluster.getOwners().stream().mapToLong(figure).sum();
    }

    private static long getLogBytes(InProcessNode node) {
        return node.getReplica().getStatus().engine().batchBytes();
    }
}
