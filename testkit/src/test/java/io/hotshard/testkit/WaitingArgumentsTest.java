package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CatalogUpdateTest.Version;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that waits keeps neither the objects of its arguments nor its version of the application. */
final class WaitingArgumentsTest {
    record Wallet(@PartitionId long id, long chargedCents) {}

    record Bill(long homeId, long walletId, long[] cents) {}

    record Upload(long homeId, byte[] content) {}

    private static final int TIMEOUT_MS = 30_000;
    private static final long HEAP_BYTES = 20 << 20;
    private static final long WALLET_ID = 1;
    private static final PartitionKind KIND = PartitionKind.define("account");
    private static final Table<Wallet> WALLETS = Table.defineLendable(1, "wallets", KIND, Wallet.class);

    private final List<WeakReference<Bill>> decodedBills = new ArrayList<>();
    private final TransactionFunction<Bill, Empty> pay = definePayment(20);
    private final TransactionFunction<Bill, Empty> payLater = TransactionFunction.define(
                    "payLater", Bill.class, Empty.class)
            .homeIn(KIND, Bill::homeId)
            .writes((context, bill) -> {
                context.schedule(context.getTimeMs(), pay, bill);
                return Result.ok();
            });

    /** Static, because a selector that captures a value has a computed home. */
    private static int selectedUploadCount;

    private int executedUploadCount;
    private int maxDecodedUploadCount;
    /** Its selector runs whenever it has been decoded. */
    private final TransactionFunction<Upload, Empty> upload = TransactionFunction.define(
                    "upload", Upload.class, Empty.class)
            .homeIn(KIND, arguments -> {
                countSelectedUpload();
                return arguments.homeId();
            })
            .alsoAccesses(KIND, Upload::homeId)
            .writes((_, _) -> {
                maxDecodedUploadCount = Math.max(maxDecodedUploadCount, selectedUploadCount - executedUploadCount++);
                return Result.ok();
            });

    private final TransactionFunction<Upload, Empty> uploadLater = TransactionFunction.define(
                    "uploadLater", Upload.class, Empty.class)
            .homeIn(KIND, Upload::homeId)
            .writes((context, arguments) -> {
                context.schedule(context.getTimeMs() / 10_000 * 10_000 + 10_000, upload, arguments);
                return Result.ok();
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Version(List.of(WALLETS), List.of(pay, payLater, upload, uploadLater)),
            new ClusterOptions(
                            4,
                            2,
                            3,
                            1,
                            1,
                            1,
                            ClusterOptions.createUnreplicated(1).shardOptions())
                    .withHeapBytes(HEAP_BYTES));

    private final Requests requests = cluster.getRequests();
    private final long homeId = LongStream.range(0, 100)
            .filter(id -> getShard(id) != getShard(WALLET_ID))
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsChangesOfArgumentsWithTheirExecution(boolean isScheduled) {
        // The later calls borrow their predicted rows before their first execution.
        int callCount = 300;
        for (int count = 0; count < callCount; count++) {
            requests.executeRequest(isScheduled ? payLater : pay, new Bill(homeId, WALLET_ID, new long[] {1000}));
        }
        assertChargedCents(callCount * 1200L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void executesParkedCallUnderDeployedVersion(boolean isScheduled) {
        HeldFrames grants = holdGrants();
        Supplier<CallOutcome<Empty>> call = submitCall(isScheduled ? payLater : pay, 1);
        waitUntil(() -> countParkedCalls() == 1);
        Version version = new Version(List.of(WALLETS), List.of(definePayment(50)));
        cluster.getShards().stream()
                .flatMap(shard -> shard.getHosts().stream())
                .forEach(host -> host.deliverInput(
                        replica -> replica.updateCatalog(new Catalog(version, 1, FunctionMonitor.NONE))));
        grants.releaseFrames();
        assertEquals(Result.ok(), call.get().requireResult());
        assertChargedCents(1500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsNoDecodedArgumentsWhileParked(boolean isScheduled) {
        holdGrants();
        int callCount = 10;
        for (int count = 0; count < callCount; count++) {
            var _ = submitCall(isScheduled ? payLater : pay, 1000);
        }
        waitUntil(() -> countParkedCalls() == callCount);
        System.gc();
        assertEquals(callCount, decodedBills.size());
        assertEquals(
                0, decodedBills.stream().filter(bill -> !bill.refersTo(null)).count());
    }

    @Test
    void parksNoMoreThanNodeBudget() {
        holdGrants();
        int amountCount = 5_000;
        for (int count = 0; count < 150; count++) {
            var _ = submitCall(pay, amountCount);
        }
        cluster.runFor(500);
        long parkedBytes = (long) countParkedCalls() * Long.BYTES * amountCount;
        long limitBytes =
                getShard(homeId).findLeader().getNode().getHeapBudget().getLimitBytes(HeapPool.WAITING_CALLS);
        assertTrue(parkedBytes > limitBytes / 4 && parkedBytes <= limitBytes, "parkedBytes=" + parkedBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decodesFewLargeCallsAheadOfTheirExecution(boolean isScheduled) {
        int callCount = 30;
        TransactionFunction<Upload, Empty> function = isScheduled ? uploadLater : upload;
        getShard(homeId).findLeader().deliverInput(replica -> replica.stallExecutor(500));
        for (int count = 0; count < callCount; count++) {
            var _ = requests.submitCall(
                    function, new Upload(homeId, new byte[100_000]), requests.createRequestId(function));
        }
        cluster.runFor(isScheduled ? 1_000 : 400);
        assertEquals(0, executedUploadCount);
        selectedUploadCount = 0;
        waitUntil(() -> executedUploadCount == callCount);
        assertTrue(maxDecodedUploadCount <= 10, "maxDecodedUploadCount=" + maxDecodedUploadCount);
    }

    /** The function adds the tax to its argument in place. */
    private TransactionFunction<Bill, Empty> definePayment(int taxPercent) {
        return TransactionFunction.define("pay", Bill.class, Empty.class)
                .homeIn(KIND, Bill::homeId)
                .writes((context, bill) -> {
                    decodedBills.add(new WeakReference<>(bill));
                    bill.cents()[0] += bill.cents()[0] * taxPercent / 100;
                    Wallet wallet = context.get(WALLETS, bill.walletId());
                    long chargedCents = wallet == null ? 0 : wallet.chargedCents();
                    context.put(WALLETS, new Wallet(bill.walletId(), chargedCents + bill.cents()[0]));
                    return Result.ok();
                });
    }

    private Supplier<CallOutcome<Empty>> submitCall(TransactionFunction<Bill, Empty> function, int amountCount) {
        long[] cents = new long[amountCount];
        Arrays.fill(cents, 1000);
        return requests.submitCall(function, new Bill(homeId, WALLET_ID, cents), requests.createRequestId(function));
    }

    private HeldFrames holdGrants() {
        ScriptedNetwork network = new ScriptedNetwork(cluster);
        cluster.getNetwork().setFrameFilter(network);
        return network.holdMessages(Grant.class);
    }

    private void assertChargedCents(long expectedCents) {
        cluster.runFor(3_000);
        assertEquals(List.of(new Wallet(WALLET_ID, expectedCents)), requests.exportTable(WALLETS));
    }

    private int countParkedCalls() {
        return getShard(homeId).findLeader().findStatus().engine().parkedCallCount();
    }

    private void waitUntil(BooleanSupplier condition) {
        cluster.getEvents().runUntil(condition, TIMEOUT_MS, () -> "the condition is false");
    }

    private SimulatedShard getShard(long partitionId) {
        return cluster.getShards().get(cluster.getDirectory().findShardId(KIND.hashPartition(partitionId)));
    }

    private static void countSelectedUpload() {
        selectedUploadCount++;
    }
}
