package com.example.flashsale;

import static com.example.flashsale.Accounts.ACCOUNTS;
import static com.example.flashsale.Accounts.ADD_CREDIT;
import static com.example.flashsale.Items.CREATE_ITEM;
import static com.example.flashsale.Items.ITEMS;
import static com.example.flashsale.Reservations.CHECK_OUT;
import static com.example.flashsale.Reservations.RESERVE_ITEM;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.flashsale.Accounts.Account;
import com.example.flashsale.Accounts.Credit;
import com.example.flashsale.Items.Item;
import com.example.flashsale.Items.NewItem;
import com.example.flashsale.Reservations.ReservationKey;
import com.example.flashsale.Reservations.ReserveRequest;
import io.hotshard.api.Result;
import io.hotshard.testkit.application.TestCluster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FlashSaleTest {
    private static final long ITEM_ID = 1;
    private static final long SHOPPER_ID = 7;

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(new FlashSale());

    @BeforeEach
    void createItem() {
        cluster.call(CREATE_ITEM, new NewItem(ITEM_ID, 500, 10));
    }

    @Test
    void reservesNoMoreThanTheStock() {
        List<ReserveRequest> requests = LongStream.range(0, 1000)
                .mapToObj(shopperId -> new ReserveRequest(ITEM_ID, shopperId, 1))
                .toList();
        List<Result<ReservationKey>> results = cluster.callConcurrently(RESERVE_ITEM, requests);
        assertEquals(10, results.stream().filter(Result::isOk).count());
    }

    @Test
    void debitsAccountAtCheckout() {
        ReservationKey key = reserveItems(2);
        assertEquals(Rejection.INSUFFICIENT_CREDIT, cluster.call(CHECK_OUT, key).getRejection());

        cluster.call(ADD_CREDIT, new Credit(SHOPPER_ID, 1200));
        assertEquals(1000, cluster.call(CHECK_OUT, key).getValue().totalCents());
        cluster.advanceTime(Reservations.TIMEOUT);
        assertEquals(List.of(new Account(SHOPPER_ID, 200)), cluster.readTable(ACCOUNTS));
        assertEquals(List.of(new Item(ITEM_ID, 500, 8, 2)), cluster.readTable(ITEMS));
    }

    @Test
    void returnsStockWhenReservationExpires() {
        ReservationKey key = reserveItems(10);
        cluster.advanceTime(Reservations.TIMEOUT);
        assertEquals(10, cluster.readTable(ITEMS).getFirst().availableCount());
        assertEquals(Rejection.RESERVATION_NOT_FOUND, cluster.call(CHECK_OUT, key).getRejection());
    }

    @Test
    void countsBeyondTheRangeOfOneQuantity() {
        Item item = new Item(ITEM_ID, 500, 10, 10)
                .addAvailable(Integer.MAX_VALUE)
                .addSold(Integer.MAX_VALUE);
        assertEquals(10L + Integer.MAX_VALUE, item.availableCount());
        assertEquals(10L + Integer.MAX_VALUE, item.soldCount());
    }

    private ReservationKey reserveItems(int quantity) {
        return cluster.call(RESERVE_ITEM, new ReserveRequest(ITEM_ID, SHOPPER_ID, quantity))
                .getValue();
    }
}
