package io.hotshard.bench.check;

import static io.hotshard.ticketing.Functions.CREATE_EVENT;
import static io.hotshard.ticketing.Functions.DEPOSIT_FUNDS;
import static io.hotshard.ticketing.Functions.GET_WALLET;
import static io.hotshard.ticketing.Functions.PURCHASE_SEATS;
import static io.hotshard.ticketing.Functions.REFUND_ORDER;
import static io.hotshard.ticketing.Functions.TRANSFER_FUNDS;

import io.hotshard.api.HotshardException;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.check.ProgressVerdict.ShardCalls;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.Directory;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.WalletRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * Times the purchases of many fans for one event while the operator pauses nodes of other shards. Opposing transfers
 * run beside them. Seats and funds always suffice, so any result but OK is an abort.
 */
final class ProgressRun {
    private static final int FAN_COUNT = 128;
    private static final int TRANSFER_FAN_COUNT = 4;
    private static final int TRANSFER_WORKER_COUNT = 16;
    private static final int MAX_CANDIDATE_COUNT = 100_000;
    private static final long BALANCE_CENTS = 1_000;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    private final HotshardClient client;
    private final Directory directory;
    private final Set<Integer> pausedNodeIds;
    private final long firstFanId = GroupIds.generateGroupId(new SplittableRandom());
    private final long eventId;
    private final Map<Integer, LongSummaryStatistics> latenciesMsByShardId = new TreeMap<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    ProgressRun(HotshardClient client, Set<Integer> pausedNodeIds) {
        this.client = client;
        this.pausedNodeIds = pausedNodeIds;
        directory = client.getDirectory();
        eventId = selectEventId();
    }

    void createRows() {
        List<SectionSpec> sections = List.of(new SectionSpec("floor", 1, FAN_COUNT, 1));
        requireOk(CREATE_EVENT, new CreateEventRequest(eventId, sections, null, null, null));
        Tasks.runConcurrently(
                FAN_COUNT + TRANSFER_FAN_COUNT,
                index -> requireOk(DEPOSIT_FUNDS, new DepositRequest(firstFanId + index, BALANCE_CENTS)));
    }

    ProgressVerdict runLoad(BooleanSupplier isLoadOver) {
        Tasks.runConcurrently(FAN_COUNT + TRANSFER_WORKER_COUNT, index -> {
            try {
                while (!isLoadOver.getAsBoolean()) {
                    if (index < FAN_COUNT) {
                        purchaseAndRefund(firstFanId + index);
                    } else {
                        transferBothWays(index);
                    }
                }
            } catch (HotshardException | IllegalStateException e) {
                failures.add("a call did not return OK: " + e.getMessage());
            }
        });
        if (failures.isEmpty()) {
            Tasks.runConcurrently(FAN_COUNT + TRANSFER_FAN_COUNT, index -> checkBalance(firstFanId + index));
        }
        List<ShardCalls> shards = latenciesMsByShardId.entrySet().stream()
                .map(entry -> new ShardCalls(
                        entry.getKey(),
                        losesMajority(entry.getKey()),
                        entry.getValue().getCount(),
                        entry.getValue().getMax()))
                .toList();
        return new ProgressVerdict(shards, List.copyOf(failures));
    }

    private void purchaseAndRefund(long fanId) {
        long startNs = System.nanoTime();
        Purchase purchase = requireOk(PURCHASE_SEATS, SeatRequest.ofQuantity(eventId, fanId, 1));
        requireOk(REFUND_ORDER, new OrderRequest(eventId, purchase.orderId()));
        long latencyMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
        synchronized (latenciesMsByShardId) {
            latenciesMsByShardId
                    .computeIfAbsent(
                            directory.findShardId(Tables.FAN.hashPartition(fanId)), _ -> new LongSummaryStatistics())
                    .accept(latencyMs);
        }
    }

    private void transferBothWays(int workerIndex) {
        long fanId = firstFanId + FAN_COUNT + workerIndex % TRANSFER_FAN_COUNT;
        long otherFanId = firstFanId + FAN_COUNT + (workerIndex + 1) % TRANSFER_FAN_COUNT;
        requireOk(TRANSFER_FUNDS, new TransferFundsRequest(fanId, otherFanId, 1));
        requireOk(TRANSFER_FUNDS, new TransferFundsRequest(otherFanId, fanId, 1));
    }

    private void checkBalance(long fanId) {
        long balanceCents = requireOk(GET_WALLET, new WalletRequest(fanId)).balanceCents();
        if (balanceCents != BALANCE_CENTS) {
            failures.add("fanId=" + fanId + " has balanceCents=" + balanceCents + ", expected " + BALANCE_CENTS);
        }
    }

    private <A extends Record, V extends Record> V requireOk(TransactionFunction<A, V> function, A arguments) {
        Result<V> result = client.call(function, arguments, null, CALL_TIMEOUT);
        if (!result.isOk()) {
            throw new IllegalStateException(function + " returned " + result.getStatus() + " for " + arguments);
        }
        return result.getValue();
    }

    /** Returns a new event whose shard has no replica on a paused node. */
    private long selectEventId() {
        return LongStream.range(firstFanId, firstFanId + MAX_CANDIDATE_COUNT)
                .filter(id -> Collections.disjoint(
                        pausedNodeIds,
                        directory.getReplicaNodeIds(directory.findShardId(Tables.EVENT.hashPartition(id)))))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("every shard has a replica on --paused-nodes=" + pausedNodeIds));
    }

    private boolean losesMajority(int shardId) {
        List<Integer> nodeIds = directory.getReplicaNodeIds(shardId);
        return 2 * nodeIds.stream().filter(pausedNodeIds::contains).count() >= nodeIds.size();
    }
}
