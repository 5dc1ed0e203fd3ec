package io.hotshard.server.failure;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.server.TestCluster;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.WalletRequest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Transfers money between wallets of all shards, repeats each request until its outcome is known, and audits. */
final class TransferLoad implements AutoCloseable {
    private static final int FAN_COUNT = 200;
    private static final int SENDER_COUNT = 64;
    private static final long DEPOSIT_CENTS = 1L << 40;

    private final HotshardClient client;
    private final AtomicLongArray expectedBalances = new AtomicLongArray(FAN_COUNT);
    private final List<CompletableFuture<Void>> senders;
    private volatile boolean stopped;

    TransferLoad(ClusterFile cluster) {
        client = HotshardClient.connect(cluster, ClientOptions.DEFAULT.withTimeout(TestCluster.TIMEOUT));
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, DEPOSIT_CENTS))
                    .getValue();
            expectedBalances.set(fanId, DEPOSIT_CENTS);
        }
        senders = IntStream.range(0, SENDER_COUNT)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> sendTransfers(new SplittableRandom(seed)), Thread::startVirtualThread))
                .toList();
    }

    void stopSenders() {
        stopped = true;
        senders.forEach(CompletableFuture::join);
    }

    /** Asserts that the wallets reflect each acknowledged transfer exactly once, and no other. */
    void auditBalances() {
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            long balanceCents = client.call(Functions.GET_WALLET, new WalletRequest(fanId))
                    .getValue()
                    .balanceCents();
            assertEquals(expectedBalances.get(fanId), balanceCents, "the balance of fanId=" + fanId);
        }
    }

    @Override
    public void close() {
        stopped = true;
        client.close();
    }

    private void sendTransfers(SplittableRandom random) {
        while (!stopped) {
            TransferFundsRequest transfer = new TransferFundsRequest(
                    random.nextInt(FAN_COUNT), random.nextInt(FAN_COUNT), random.nextInt(1, 10_000));
            if (executeTransfer(transfer)) {
                expectedBalances.addAndGet((int) transfer.fromFanId(), -transfer.amountCents());
                expectedBalances.addAndGet((int) transfer.toFanId(), transfer.amountCents());
            }
        }
    }

    /** Returns false if the failure was injected into this call's own decoding or function, which is its result. */
    private boolean executeTransfer(TransferFundsRequest transfer) {
        RequestId requestId = RequestId.generate();
        long deadlineNs = System.nanoTime() + 2 * TestCluster.TIMEOUT.toNanos();
        while (true) {
            try {
                client.call(Functions.TRANSFER_FUNDS, transfer, requestId).getValue();
                return true;
            } catch (HotshardException e) {
                ErrorCode code = e.getErrorCode();
                if ((code == ErrorCode.FUNCTION_FAILED || code == ErrorCode.INVALID_ARGUMENT)
                        && String.valueOf(e.getMessage()).contains("transferFunds: ")) {
                    return false;
                } else if (System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
            }
        }
    }
}
