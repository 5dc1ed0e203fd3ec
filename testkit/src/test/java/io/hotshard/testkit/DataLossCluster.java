package io.hotshard.testkit;

import static io.hotshard.testkit.PaymentApplication.MERCHANTS;
import static io.hotshard.testkit.PaymentApplication.PARTITION;
import static io.hotshard.testkit.PaymentApplication.PAYERS;
import static io.hotshard.testkit.PaymentApplication.RECORD_PAYMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.engine.history.HistoryStatus;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.PaymentApplication.Merchant;
import io.hotshard.testkit.PaymentApplication.Payer;
import io.hotshard.testkit.PaymentApplication.Payment;
import io.hotshard.testkit.PaymentApplication.Receipt;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A simulated cluster of {@link PaymentApplication} whose shards can lose committed entries. */
final class DataLossCluster implements AutoCloseable {
    /** A copy of one replica's files. */
    record Backup(ReplicaHost host, Map<String, byte[]> files) {
        static Backup copyReplica(ReplicaHost host) {
            return new Backup(host, host.getFiles().copyFiles());
        }
    }

    /** shardId lacks history on which dependentShardId depends. */
    record Conflict(int shardId, int dependentShardId) {}

    private static final int TIMEOUT_MS = 30_000;

    final SimulatedCluster cluster;
    final ScriptedNetwork network;
    private final List<Supplier<CallOutcome<Receipt>>> calls = new ArrayList<>();

    DataLossCluster(long seed, ClusterOptions options) {
        cluster = new SimulatedCluster(seed, new PaymentApplication(), options);
        cluster.getRequests().ignorePositions();
        network = new ScriptedNetwork(cluster);
        cluster.getNetwork().setFrameFilter(network);
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    /** Starts a payment by the payerIndex-th payer of payerShardId. The supplier waits for its outcome. */
    Supplier<CallOutcome<Receipt>> submitPayment(int merchantShardId, int payerShardId, int payerIndex) {
        Payment payment = new Payment(findPartitionId(merchantShardId, 0), findPartitionId(payerShardId, payerIndex));
        Requests requests = cluster.getRequests();
        calls.add(requests.submitCall(RECORD_PAYMENT, payment, requests.createRequestId(RECORD_PAYMENT)));
        return calls.getLast();
    }

    /** Makes a payment, and waits until its loan has ended. */
    void completePayment(int merchantShardId, int payerShardId, int payerIndex) {
        submitPayment(merchantShardId, payerShardId, payerIndex).get().requireResult();
        waitUntilIdle();
    }

    List<ReplicaHost> getHosts(int shardId) {
        return cluster.getShards().get(shardId).getHosts();
    }

    List<Backup> copyShard(int shardId) {
        return getHosts(shardId).stream().map(Backup::copyReplica).toList();
    }

    /** Restarts the replicas of backups from those files. Their nodes' other replicas keep running. */
    void restoreReplicas(List<Backup> backups) {
        for (Backup backup : backups) {
            backup.host().closeReplica();
            backup.host().getFiles().restoreFiles(backup.files());
            backup.host().openReplica();
        }
    }

    /** Leaves survivor as its shard's only data, and forces an election as the recover command does. */
    void recoverFromSurvivor(Backup survivor) {
        List<Backup> replicas = new ArrayList<>(List.of(survivor));
        getHosts(survivor.host().getShardId()).stream()
                .filter(host -> host != survivor.host())
                .forEach(host -> replicas.add(new Backup(host, Map.of())));
        restoreReplicas(replicas);
        replicas.subList(0, replicas.size() / 2 + 1)
                .forEach(replica -> replica.host().deliverInput(ShardReplica::forceVerification));
    }

    /** Does what the recover command does to a shard that has a leader. */
    void acceptDataLoss(int shardId) {
        getLeader(shardId).deliverInput(ShardReplica::acceptDataLoss);
    }

    /** Restarts the shard's leader with its files intact. */
    void restartLeader(int shardId) {
        restoreReplicas(List.of(Backup.copyReplica(getLeader(shardId))));
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    /** Waits until every shard has a leader that has compared histories with its peers, and returns the result. */
    List<Conflict> collectConflicts() {
        waitUntil(() -> streamShardIds().allMatch(shardId -> findLeader(shardId).isPresent())
                && streamShardIds().allMatch(this::hasComparedHistories));
        return streamShardIds()
                .boxed()
                .flatMap(shardId -> getHistoryStatus(shardId).conflictingShardIds().stream()
                        .map(dependentShardId -> new Conflict(shardId, dependentShardId)))
                .toList();
    }

    HistoryStatus getHistoryStatus(int shardId) {
        return getLeader(shardId).findStatus().history();
    }

    /** Returns how many more payments the merchants have counted than the payers. The cluster must be idle. */
    long computeImbalance() {
        Requests requests = cluster.getRequests();
        return requests.exportTable(MERCHANTS).stream()
                        .mapToLong(Merchant::paymentCount)
                        .sum()
                - requests.exportTable(PAYERS).stream()
                        .mapToLong(Payer::paymentCount)
                        .sum();
    }

    /** Checks that all calls and loans end, that no row has another's value, and that no ID was issued twice. */
    void checkInvariants() {
        List<Receipt> receipts = calls.stream()
                .map(Supplier::get)
                .filter(outcome -> outcome.error() == null)
                .map(outcome -> outcome.requireResult().getValue())
                .toList();
        waitUntilIdle();
        cluster.getShards().forEach(SimulatedShard::checkEqualRows);
        for (Payer payer : cluster.getRequests().exportTable(PAYERS)) {
            assertEquals(payer.payerId(), payer.payerIdCopy(), "the payerId for which the row's value was written");
        }
        Set<String> issuedIds = new HashSet<>();
        listIssuedIds(receipts).forEach(id -> assertTrue(issuedIds.add(id), () -> id + " was issued twice"));
    }

    void waitUntilIdle() {
        cluster.waitUntilIdle(TIMEOUT_MS);
    }

    void waitUntil(BooleanSupplier condition) {
        cluster.getEvents().runUntil(condition, TIMEOUT_MS, () -> "the condition is false:" + cluster.describeShards());
    }

    IntStream streamShardIds() {
        return IntStream.range(0, cluster.getOptions().shardCount());
    }

    /** Returns the serving replica with the highest term, and waits if none serves. */
    ReplicaHost getLeader(int shardId) {
        waitUntil(() -> findLeader(shardId).isPresent());
        return findLeader(shardId).orElseThrow();
    }

    @Override
    public void close() {
        cluster.close();
    }

    /** A peer that has a conflict with shardId does not answer it. */
    private boolean hasComparedHistories(int shardId) {
        return getHistoryStatus(shardId).uncheckedShardIds().stream()
                .allMatch(peerShardId ->
                        getHistoryStatus(peerShardId).conflictingShardIds().contains(shardId));
    }

    private List<String> listIssuedIds(List<Receipt> receipts) {
        List<String> ids = new ArrayList<>();
        for (Receipt receipt : receipts) {
            ids.add("transactionId=" + receipt.transactionId() + " of merchantId=" + receipt.merchantId());
            ids.add("callId=" + receipt.scheduledCall().callId());
        }
        for (PeerFrame frame : network.findSentSegments(Grant.class)) {
            for (LinkMessage message : frame.messages()) {
                if (message instanceof Grant grant) {
                    ids.add("loanId=" + grant.loanId() + " of shardId=" + frame.senderShardId());
                }
            }
        }
        return ids;
    }

    private Optional<ReplicaHost> findLeader(int shardId) {
        return getHosts(shardId).stream()
                .filter(host -> host.findReplica() != null && host.findReplica().isServing())
                .max(Comparator.comparingLong(
                        host -> host.findStatus().replica().term()));
    }

    long findPartitionId(int shardId, int index) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .skip(index)
                .findFirst()
                .orElseThrow();
    }
}
