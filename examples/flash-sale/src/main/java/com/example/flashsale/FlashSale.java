package com.example.flashsale;

import io.hotshard.api.Application;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** A crowd reserves a few items, and pays with store credit. META-INF/services names this class. */
public final class FlashSale implements Application {
    @Override
    public List<Table<?>> getTables() {
        return List.of(Items.ITEMS, Reservations.RESERVATIONS, Accounts.ACCOUNTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                Items.CREATE_ITEM,
                Items.GET_ITEM,
                Accounts.ADD_CREDIT,
                Reservations.RESERVE_ITEM,
                Reservations.CHECK_OUT,
                Reservations.EXPIRE_RESERVATION);
    }
}
