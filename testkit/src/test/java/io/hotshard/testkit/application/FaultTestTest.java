package io.hotshard.testkit.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Call;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.testkit.application.Bank.Account;
import io.hotshard.testkit.application.Bank.Transfer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class FaultTestTest {
    private static final int ACCOUNT_COUNT = 5;

    private final FaultTest test = FaultTest.forApplication(new Bank())
            .loadData(database -> LongStream.range(0, ACCOUNT_COUNT)
                    .forEach(accountId -> database.call(Bank.OPEN, new Account(accountId, 100))))
            .generateCalls(random -> new Call<>(
                    Bank.TRANSFER, new Transfer(random.nextInt(ACCOUNT_COUNT), random.nextInt(ACCOUNT_COUNT), 1, 0)));

    @Test
    void failsIfAScheduledCallButNotIfAClientsCallIsRefused() {
        Transfer refused = new Transfer(0, 0, Long.MAX_VALUE, 10);
        test.generateCalls(_ -> new Call<>(Bank.TRANSFER, refused)).runSeeds(0, 1);

        test.generateCalls(_ -> new Call<>(Bank.SCHEDULE, refused));
        AssertionError error = assertThrows(AssertionError.class, () -> test.runSeeds(0, 1));
        assertInstanceOf(InvalidArgumentException.class, error.getCause().getCause());
    }

    @Test
    void passesWhenInvariantHolds() {
        test.checkInvariants((database, history) -> {
                    assertFalse(history.getValues(Bank.TRANSFER).isEmpty());
                    assertEquals(
                            500,
                            database.readTable(Bank.ACCOUNTS).stream()
                                    .mapToLong(Account::balance)
                                    .sum());
                })
                .runSeeds(0, 5);
    }

    @Test
    void namesSeedThatViolatesInvariant() {
        test.checkInvariants((database, _) ->
                database.readTable(Bank.ACCOUNTS).forEach(account -> assertEquals(100, account.balance())));
        AssertionError error = assertThrows(AssertionError.class, () -> test.runSeeds(7, 5));
        assertTrue(error.getMessage().startsWith("seed=7 failed"), error.getMessage());
    }

    @Test
    void failsWithExceptionOfFunction() {
        test.generateCalls(_ -> new Call<>(Bank.TRANSFER, new Transfer(0, ACCOUNT_COUNT, 1, 0)));
        AssertionError error = assertThrows(AssertionError.class, () -> test.runSeeds(0, 1));
        assertInstanceOf(NullPointerException.class, error.getCause().getCause());
    }
}
