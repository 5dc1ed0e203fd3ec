package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionId;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Deploys that change a computed home between a request's home record and its execution. */
final class HomeForwardingTest {
    record Visit(long accountId) {}

    record Account(@PartitionId long accountId, int visitCount) {}

    private static final Table<Account> ACCOUNTS = Table.define(1, "accounts", TallyApplication.KIND, Account.class);
    private static final Visit VISIT = new Visit(100);

    /** Each is deployed as soon as a shard has run the selector with its offset. */
    private final Map<Long, Catalog> nextCatalogsByOffset = new HashMap<>();

    private final TransactionFunction<Visit, Account> clientFunction = defineFunction(-1);

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(createCatalog(0, 0));

    private final Requests requests = cluster.cluster.getRequests();
    private final RequestId requestId = requests.createRequestId(clientFunction);

    @Test
    void executesOnceInTheHomeOfTheRunningVersion() {
        Supplier<CallOutcome<Account>> outcome = requests.submitCall(clientFunction, VISIT, requestId);
        nextCatalogsByOffset.put(0L, createCatalog(1, 1));

        Account expectedAccount = new Account(101, 1);
        assertEquals(Result.ok(expectedAccount), outcome.get().result());

        cluster.deployCatalog(createCatalog(2, 0));
        assertEquals(
                Result.ok(expectedAccount),
                requests.submitCall(clientFunction, VISIT, requestId).get().result());
        assertEquals(
                Result.ok(expectedAccount),
                requests.submitCancellation(clientFunction, VISIT, requestId)
                        .get()
                        .result());
        assertEquals(List.of(expectedAccount), requests.exportTable(ACCOUNTS));
    }

    @Test
    void closesNoCycleAfterARollback() {
        callDuringDeployAndRollback();

        CallOutcome<Account> cancellation =
                requests.submitCancellation(clientFunction, VISIT, requestId).get();
        assertTrue(
                cancellation.error() == null || cancellation.error().getOutcome() == Outcome.NOT_APPLIED,
                cancellation::toString);
    }

    @Test
    @ExpectedToFail(value = "a request is forwarded only once", withExceptions = AssertionFailedError.class)
    void executesAfterTwoChangesOfItsHome() {
        assertEquals(
                Result.ok(new Account(100, 1)), callDuringDeployAndRollback().result());
    }

    private CallOutcome<Account> callDuringDeployAndRollback() {
        Supplier<CallOutcome<Account>> outcome = requests.submitCall(clientFunction, VISIT, requestId);
        nextCatalogsByOffset.put(0L, createCatalog(1, 1));
        nextCatalogsByOffset.put(1L, createCatalog(2, 0));
        return outcome.get();
    }

    private Catalog createCatalog(long version, long offset) {
        return new Catalog(
                new RequestIdentityTest.Version(List.of(ACCOUNTS), List.of(defineFunction(offset))),
                version,
                FunctionMonitor.NONE);
    }

    /** The table is not lendable, so the function fails in any partition but its version's home. */
    private TransactionFunction<Visit, Account> defineFunction(long offset) {
        return TransactionFunction.define("countVisit", Visit.class, Account.class)
                .homeIn(TallyApplication.KIND, visit -> {
                    Catalog nextCatalog = nextCatalogsByOffset.remove(offset);
                    if (nextCatalog != null) {
                        cluster.cluster.getEvents().schedule(0, () -> cluster.deployCatalog(nextCatalog));
                    }
                    return visit.accountId() + offset;
                })
                .writes((context, visit) -> {
                    Account old = context.get(ACCOUNTS, visit.accountId() + offset);
                    Account account = new Account(visit.accountId() + offset, old == null ? 1 : old.visitCount() + 1);
                    context.put(ACCOUNTS, account);
                    return Result.ok(account);
                });
    }
}
