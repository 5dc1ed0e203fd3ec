package com.example.recipes;

import io.hotshard.api.Application;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** Six recipes, each in its own class. META-INF/services names this one. */
public final class Recipes implements Application {
    @Override
    public List<Table<?>> getTables() {
        return List.of(
                Events.EVENTS,
                Fans.FANS,
                Fans.EMAILS,
                Barcodes.TICKETS,
                CardPayments.PAYMENTS,
                PresaleCodes.CODES,
                TourLimits.COUNTS,
                WaitingRoom.ROOMS,
                WaitingRoom.VISITORS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                Events.CREATE_EVENT,
                Fans.SAVE_FAN,
                Fans.FIND_FAN,
                Barcodes.ISSUE_TICKET,
                Barcodes.SCAN_TICKET,
                CardPayments.START_PAYMENT,
                CardPayments.CONFIRM_PAYMENT,
                CardPayments.EXPIRE_PAYMENT,
                PresaleCodes.SAVE_CODE,
                PresaleCodes.REDEEM_CODE,
                TourLimits.BUY_WITHIN_LIMIT,
                WaitingRoom.JOIN_ROOM,
                WaitingRoom.GET_ROOM,
                WaitingRoom.ADMIT_FANS,
                WaitingRoom.BUY_AFTER_WAITING);
    }
}
