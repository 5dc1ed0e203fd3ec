package io.hotshard.testkit.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.testkit.application.Bank.Account;
import io.hotshard.testkit.application.Bank.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TestClusterTest {
    private static final int ACCOUNT_COUNT = 10;
    private static final Duration DELAY = Duration.ofDays(30);

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(new Bank());

    @BeforeEach
    void openAccounts() {
        cluster.callConcurrently(
                Bank.OPEN,
                LongStream.range(0, ACCOUNT_COUNT)
                        .mapToObj(accountId -> new Account(accountId, 100))
                        .toList());
    }

    @Test
    void cancelsOnlyRequestWithoutResult() {
        RequestId executedId = cluster.createRequestId();
        RequestId unusedId = cluster.createRequestId();
        Transfer transfer = new Transfer(0, 1, 5, 0);
        Result<Account> result = cluster.call(Bank.TRANSFER, transfer, executedId);

        assertEquals(Optional.of(result), cluster.cancelRequest(Bank.TRANSFER, transfer, executedId));
        assertEquals(Optional.empty(), cluster.cancelRequest(Bank.TRANSFER, transfer, unusedId));
        HotshardException error =
                assertThrows(HotshardException.class, () -> cluster.call(Bank.TRANSFER, transfer, unusedId));
        assertEquals(ErrorCode.REQUEST_CANCELLED, error.getErrorCode());
    }

    @Test
    void expiresRequestIdsAfterTheirRetention() {
        RequestId usedId = cluster.createRequestId();
        RequestId unusedId = cluster.createRequestId();
        Transfer transfer = new Transfer(0, 1, 5, 0);
        Result<Account> result = cluster.call(Bank.TRANSFER, transfer, usedId);
        cluster.advanceTime(Duration.ofHours(23));
        assertEquals(result, cluster.call(Bank.TRANSFER, transfer, usedId));

        cluster.advanceTime(Duration.ofHours(2));
        for (RequestId requestId : List.of(usedId, unusedId)) {
            HotshardException error =
                    assertThrows(HotshardException.class, () -> cluster.call(Bank.TRANSFER, transfer, requestId));
            assertEquals(ErrorCode.REQUEST_EXPIRED, error.getErrorCode());
        }
    }

    @Test
    void borrowsRowsFromOtherShardsAndIgnoresDiscardedExecutions() {
        Bank.TRANSFER_EXECUTION_COUNT.set(0);
        cluster.callConcurrently(
                Bank.TRANSFER,
                LongStream.range(1, ACCOUNT_COUNT)
                        .mapToObj(accountId -> new Transfer(0, accountId, accountId, 0))
                        .toList());
        assertTrue(
                Bank.TRANSFER_EXECUTION_COUNT.get() > ACCOUNT_COUNT, "executionCount=" + Bank.TRANSFER_EXECUTION_COUNT);
        assertEquals(List.of(55L, 101L, 102L, 103L, 104L, 105L, 106L, 107L, 108L, 109L), readBalances());
    }

    @Test
    void runsScheduledCallExactlyAtItsTime() {
        cluster.call(Bank.SCHEDULE, new Transfer(0, 1, 5, DELAY.toMillis()));
        cluster.advanceTime(DELAY.minusMillis(1));
        assertEquals(100, readBalances().getFirst());
        cluster.advanceTime(Duration.ofMillis(1));
        assertEquals(95, readBalances().getFirst());
        assertEquals(
                new Account(0, 94),
                cluster.call(Bank.TRANSFER, new Transfer(0, 1, 1, 0)).getValue());
    }

    @Test
    void appliesRepeatedRequestOnce() {
        RequestId requestId = cluster.createRequestId();
        Transfer transfer = new Transfer(0, 1, 5, 0);
        assertEquals(
                cluster.call(Bank.TRANSFER, transfer, requestId), cluster.call(Bank.TRANSFER, transfer, requestId));
        assertEquals(95, readBalances().getFirst());
    }

    @Test
    void throwsErrorWithStackTraceOfFunction() {
        HotshardException error = assertThrows(
                HotshardException.class, () -> cluster.call(Bank.TRANSFER, new Transfer(0, ACCOUNT_COUNT, 5, 0)));
        assertEquals(ErrorCode.FUNCTION_FAILED, error.getErrorCode());
        assertEquals("addAmount", error.getCause().getStackTrace()[0].getMethodName());
        assertTrue(cluster.call(Bank.TRANSFER, new Transfer(0, 1, 5, 0)).isOk());
    }

    @Test
    void reportsFailureOfScheduledCall() {
        cluster.call(Bank.SCHEDULE, new Transfer(0, ACCOUNT_COUNT, 5, DELAY.toMillis()));
        AssertionError error = assertThrows(AssertionError.class, () -> cluster.advanceTime(DELAY));
        assertInstanceOf(NullPointerException.class, error.getCause());
    }

    private List<Long> readBalances() {
        return cluster.readTable(Bank.ACCOUNTS).stream().map(Account::balance).toList();
    }
}
