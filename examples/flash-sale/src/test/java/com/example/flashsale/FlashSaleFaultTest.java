package com.example.flashsale;

import static com.example.flashsale.Accounts.ACCOUNTS;
import static com.example.flashsale.Accounts.ADD_CREDIT;
import static com.example.flashsale.Items.CREATE_ITEM;
import static com.example.flashsale.Items.ITEMS;
import static com.example.flashsale.Reservations.CHECK_OUT;
import static com.example.flashsale.Reservations.RESERVATIONS;
import static com.example.flashsale.Reservations.RESERVE_ITEM;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.flashsale.Accounts.Account;
import com.example.flashsale.Accounts.Credit;
import com.example.flashsale.Items.Item;
import com.example.flashsale.Items.NewItem;
import com.example.flashsale.Reservations.Reservation;
import com.example.flashsale.Reservations.ReserveRequest;
import io.hotshard.api.Call;
import io.hotshard.testkit.application.Database;
import io.hotshard.testkit.application.FaultTest;
import io.hotshard.testkit.application.ResultHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FlashSaleFaultTest {
    private static final long ITEM_ID = 1;
    private static final int STOCK = 150;
    private static final int PRICE_CENTS = 500;
    private static final int SHOPPER_COUNT = 20;
    private static final int CREDIT_CENTS = 4000;

    @Test
    void conservesStockAndCreditUnderFaults() {
        FaultTest.forApplication(new FlashSale())
                .loadData(FlashSaleFaultTest::loadData)
                .generateCalls(random -> new Call<>(
                        RESERVE_ITEM,
                        new ReserveRequest(ITEM_ID, random.nextInt(SHOPPER_COUNT), 1),
                        result -> result.isOk() ? List.of(new Call<>(CHECK_OUT, result.getValue())) : List.of()))
                .checkInvariants(FlashSaleFaultTest::checkInvariants)
                .runSeeds(0, 10);
    }

    private static void loadData(Database database) {
        database.call(CREATE_ITEM, new NewItem(ITEM_ID, PRICE_CENTS, STOCK));
        for (long shopperId = 0; shopperId < SHOPPER_COUNT; shopperId++) {
            database.call(ADD_CREDIT, new Credit(shopperId, CREDIT_CENTS));
        }
    }

    private static void checkInvariants(Database database, ResultHistory history) {
        Item item = database.readTable(ITEMS).getFirst();
        int reservedCount = database.readTable(RESERVATIONS).stream()
                .mapToInt(Reservation::quantity)
                .sum();
        long creditCents = database.readTable(ACCOUNTS).stream()
                .mapToLong(Account::creditCents)
                .sum();
        assertEquals(STOCK, item.availableCount() + reservedCount + item.soldCount(), "stock");
        assertEquals(SHOPPER_COUNT * CREDIT_CENTS, creditCents + item.soldCount() * PRICE_CENTS, "credit");
        assertEquals(history.getValues(CHECK_OUT).size(), item.soldCount(), "acknowledged sales");
    }
}
