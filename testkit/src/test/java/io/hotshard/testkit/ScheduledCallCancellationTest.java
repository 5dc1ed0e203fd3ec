package io.hotshard.testkit;

import static io.hotshard.testkit.TallyApplication.KIND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Cancels scheduled calls with a computed home, which need only a lendable row. */
final class ScheduledCallCancellationTest {
    record AccountKey(long accountId) {}

    record ScheduledCharge(long accountId, ScheduledCall call) {}

    record Charge(@PartitionId long accountId) {}

    private static final Table<Charge> CHARGES = Table.defineLendable(1, "charges", KIND, Charge.class);
    private static final int ACCOUNT_COUNT = 64;
    private static final long DELAY_MS = 20_000;

    private static final class Version {
        final TransactionFunction<AccountKey, ScheduledCharge> schedule;
        final TransactionFunction<ScheduledCharge, Empty> cancel;
        final Catalog catalog;

        /** The home of an account is its ID plus the version. */
        Version(long version) {
            TransactionFunction<AccountKey, Empty> charge = TransactionFunction.define(
                            "charge", AccountKey.class, Empty.class)
                    .homeIn(KIND, key -> key.accountId() + version)
                    .writes((context, key) -> {
                        context.put(CHARGES, new Charge(key.accountId()));
                        return Result.ok();
                    });
            schedule = TransactionFunction.define("schedule", AccountKey.class, ScheduledCharge.class)
                    .homeIn(KIND, key -> key.accountId() + version)
                    .writes((context, key) -> Result.ok(new ScheduledCharge(
                            key.accountId(), context.schedule(context.getTimeMs() + DELAY_MS, charge, key))));
            cancel = TransactionFunction.define("cancel", ScheduledCharge.class, Empty.class)
                    .homeIn(KIND, scheduled -> scheduled.accountId() + version)
                    .writes((context, scheduled) -> {
                        context.cancel(scheduled.call());
                        return Result.ok();
                    });
            catalog = new Catalog(
                    new RequestIdentityTest.Version(List.of(CHARGES), List.of(charge, schedule, cancel)),
                    version,
                    FunctionMonitor.NONE);
        }
    }

    private final Version firstVersion = new Version(0);

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(firstVersion.catalog);

    private final Requests requests = cluster.cluster.getRequests();

    @Test
    @ExpectedToFail(
            value = "cancel does nothing in another home than the call's",
            withExceptions = AssertionFailedError.class)
    void executesNoCallWhoseCancellationHasCommittedInItsNewHome() {
        List<ScheduledCharge> charges = scheduleCharges();
        cluster.deployCatalog(new Version(1).catalog);

        List<Long> cancelledIds = cancelCharges(charges);

        assertEquals(
                0,
                listChargedIdsAfterDueTime().stream()
                        .filter(cancelledIds::contains)
                        .count());
    }

    /** For the new owner, such a call is like one that is pending in an earlier home on the former owner. */
    @Test
    void acceptsRepeatedCancellationAfterARangeMove() {
        List<ScheduledCharge> charges = scheduleCharges();
        cancelCharges(charges);
        ReplicaHost host = cluster.cluster.getShards().getFirst().findLeader();
        ShardRange range = host.findStatus().ranges().owned().getFirst();
        host.deliverInput(replica -> assertTrue(replica.startMove(range.withShardId(1))));
        cluster.cluster.runFor(1000);

        assertEquals(ACCOUNT_COUNT, cancelCharges(charges).size());
        assertEquals(List.of(), listChargedIdsAfterDueTime());
    }

    private List<ScheduledCharge> scheduleCharges() {
        return LongStream.range(0, ACCOUNT_COUNT)
                .mapToObj(accountId -> requests.executeRequest(firstVersion.schedule, new AccountKey(accountId))
                        .requireResult()
                        .getValue())
                .toList();
    }

    /** Returns the IDs of the accounts whose cancellation has committed. */
    private List<Long> cancelCharges(List<ScheduledCharge> charges) {
        List<Long> accountIds = charges.stream()
                .filter(charge ->
                        requests.submitCall(firstVersion.cancel, charge, requests.createRequestId(firstVersion.cancel))
                                        .get()
                                        .error()
                                == null)
                .map(ScheduledCharge::accountId)
                .toList();
        if (cluster.cluster.getEvents().getWallTimeMs()
                >= charges.getFirst().call().timeMs()) {
            throw new IllegalStateException("the cancellations took longer than DELAY_MS=" + DELAY_MS);
        }
        return accountIds;
    }

    private List<Long> listChargedIdsAfterDueTime() {
        cluster.cluster.runFor(2 * DELAY_MS);
        return requests.exportTable(CHARGES).stream().map(Charge::accountId).toList();
    }
}
