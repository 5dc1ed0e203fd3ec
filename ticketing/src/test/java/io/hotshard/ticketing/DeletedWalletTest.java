package io.hotshard.ticketing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Empty;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Refunds to a payer whose wallet delete-partition has removed. */
class DeletedWalletTest {
    private static final long EVENT_ID = 42;
    private static final long FAN_ID = 7;

    private static final TransactionFunction<Empty, Empty> DELETE_WALLET = TransactionFunction.define(
                    "deleteWallet", Empty.class, Empty.class)
            .homeIn(Tables.FAN, empty -> FAN_ID)
            .writes((context, empty) -> {
                context.delete(Tables.WALLETS, FAN_ID);
                return Result.ok();
            });

    private final MapDatabase database = new MapDatabase();
    private OrderRequest order;

    @BeforeEach
    void purchaseSeatsAndDeleteWallet() {
        List<SectionSpec> sections = List.of(new SectionSpec("floor", 1, 5, 100));
        database.call(Functions.CREATE_EVENT, new CreateEventRequest(EVENT_ID, sections, null, null, null));
        database.call(Functions.DEPOSIT_FUNDS, new DepositRequest(FAN_ID, 200));
        Purchase purchase = database.call(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(EVENT_ID, FAN_ID, 2))
                .getValue();
        order = new OrderRequest(EVENT_ID, purchase.orderId());
        database.call(DELETE_WALLET, new Empty());
    }

    @Test
    void refundsCancelledEventToNewWallet() {
        database.call(Functions.CANCEL_EVENT, new EventRequest(EVENT_ID));
        database.advanceTime(10_000);

        assertEquals(Rejection.ALREADY_REFUNDED.toResult(), database.call(Functions.REFUND_ORDER, order));
        assertEquals(List.of(new Wallet(FAN_ID, 200, 0)), database.exportTable(Tables.WALLETS));
    }

    @Test
    void keepsRefundableCentsOfRecreatedWalletAtZero() {
        database.call(Functions.DEPOSIT_FUNDS, new DepositRequest(FAN_ID, 50));

        assertEquals(
                new Refund(200), database.call(Functions.REFUND_ORDER, order).getValue());
        assertEquals(List.of(new Wallet(FAN_ID, 250, 0)), database.exportTable(Tables.WALLETS));
    }

    @Test
    void refundsOnlyWhatFitsInRecreatedWallet() {
        database.call(Functions.DEPOSIT_FUNDS, new DepositRequest(FAN_ID, Long.MAX_VALUE - 30));

        assertEquals(
                new Refund(30), database.call(Functions.REFUND_ORDER, order).getValue());
        assertEquals(List.of(new Wallet(FAN_ID, Long.MAX_VALUE, 0)), database.exportTable(Tables.WALLETS));
    }
}
