package io.hotshard.engine.heap;

import static io.hotshard.engine.heap.HeapPool.BATCHES;
import static io.hotshard.engine.heap.HeapPool.EXPORTS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HeapBudgetTest {
    private static final int UNIT_BYTES = 100_000;

    private final HeapBudget budget = new HeapBudget(HeapBudget.DEFAULT_BYTES);
    private final long limitBytes = budget.getLimitBytes(BATCHES);

    @Test
    void boundsTheSumOfAllAccounts() {
        List<HeapAccount> accounts =
                Stream.generate(() -> budget.openAccount(BATCHES)).limit(12).toList();
        accounts.forEach(HeapBudgetTest::fillAccount);
        long usedBytes = accounts.stream().mapToLong(HeapAccount::getUsedBytes).sum();
        assertEquals(usedBytes, budget.getUsedBytes(BATCHES));
        assertTrue(usedBytes > limitBytes / 2 && usedBytes <= limitBytes + 12 * UNIT_BYTES, "usedBytes=" + usedBytes);
    }

    @Test
    void keepsReservationAndOtherPoolsWhileOneAccountExceedsTheLimit() {
        HeapAccount stalled = budget.openAccount(BATCHES);
        HeapAccount other = budget.openAccount(BATCHES);
        stalled.addBytes(10 * limitBytes);
        assertFalse(stalled.hasCapacity());
        assertEquals(limitBytes / 4.0, (double) fillAccount(other), UNIT_BYTES);
        assertEquals(
                budget.getLimitBytes(EXPORTS) / 2.0, (double) fillAccount(budget.openAccount(EXPORTS)), UNIT_BYTES);
    }

    @Test
    void admitsOneUnitToAnEmptyAccountWithoutAnyHeap() {
        HeapAccount account = new HeapBudget(0).openAccount(BATCHES);
        assertEquals(UNIT_BYTES, fillAccount(account));
        account.addBytes(-UNIT_BYTES);
        assertTrue(account.hasCapacity());
    }

    @Test
    void releasesBytesAndReservationsOfClosedAccounts() {
        HeapAccounts accounts = new HeapAccounts(budget);
        HeapAccount closed = accounts.openAccount(BATCHES);
        fillAccount(closed);
        accounts.closeAccounts();
        closed.addBytes(UNIT_BYTES);
        closed.close();
        assertEquals(0, budget.getUsedBytes(BATCHES));
        assertEquals(limitBytes / 2, budget.openAccount(BATCHES).getReservedBytes());
    }

    private static long fillAccount(HeapAccount account) {
        while (account.hasCapacity()) {
            account.addBytes(UNIT_BYTES);
        }
        return account.getUsedBytes();
    }
}
