package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.ADD_SECTION;
import static io.hotshard.ticketing.Functions.CANCEL_EVENT;
import static io.hotshard.ticketing.Functions.CHECKOUT_HOLD;
import static io.hotshard.ticketing.Functions.CONTINUE_CANCELLATION;
import static io.hotshard.ticketing.Functions.CREATE_EVENT;
import static io.hotshard.ticketing.Functions.DEPOSIT_FUNDS;
import static io.hotshard.ticketing.Functions.EXPIRE_HOLD;
import static io.hotshard.ticketing.Functions.GET_AVAILABILITY;
import static io.hotshard.ticketing.Functions.GET_ORDER;
import static io.hotshard.ticketing.Functions.GET_SEAT_MAP;
import static io.hotshard.ticketing.Functions.GET_WALLET;
import static io.hotshard.ticketing.Functions.HOLD_SEATS;
import static io.hotshard.ticketing.Functions.LIST_ORDERS;
import static io.hotshard.ticketing.Functions.LOAD_PAST_EVENTS;
import static io.hotshard.ticketing.Functions.LOAD_PAST_FANS;
import static io.hotshard.ticketing.Functions.PURCHASE_SEATS;
import static io.hotshard.ticketing.Functions.REFUND_ORDER;
import static io.hotshard.ticketing.Functions.RELEASE_HOLD;
import static io.hotshard.ticketing.Functions.TRANSFER_FUNDS;
import static io.hotshard.ticketing.Functions.TRANSFER_ORDER;
import static io.hotshard.ticketing.Tables.EVENTS;
import static io.hotshard.ticketing.Tables.FAN_ORDERS;
import static io.hotshard.ticketing.Tables.FAN_SEAT_COUNTS;
import static io.hotshard.ticketing.Tables.FREE_RUN_NODES;
import static io.hotshard.ticketing.Tables.HOLDS;
import static io.hotshard.ticketing.Tables.ORDERS;
import static io.hotshard.ticketing.Tables.SEAT_BLOCKS;
import static io.hotshard.ticketing.Tables.SECTIONS;
import static io.hotshard.ticketing.Tables.WALLETS;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.RevisedApplication;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.legacy.RecipientHomeRevision;
import java.util.List;

/** A ticket seller: events with numbered seats, and fans who pay for them from wallets. */
public final class TicketingApplication implements RevisedApplication {
    @Override
    public List<Table<?>> getTables() {
        return List.of(
                EVENTS, SECTIONS, SEAT_BLOCKS, FREE_RUN_NODES, ORDERS, HOLDS, FAN_SEAT_COUNTS, WALLETS, FAN_ORDERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                CREATE_EVENT,
                ADD_SECTION,
                CANCEL_EVENT,
                DEPOSIT_FUNDS,
                TRANSFER_FUNDS,
                PURCHASE_SEATS,
                HOLD_SEATS,
                RELEASE_HOLD,
                CHECKOUT_HOLD,
                REFUND_ORDER,
                TRANSFER_ORDER,
                GET_WALLET,
                GET_AVAILABILITY,
                GET_SEAT_MAP,
                GET_ORDER,
                LIST_ORDERS,
                LOAD_PAST_EVENTS,
                LOAD_PAST_FANS,
                EXPIRE_HOLD,
                CONTINUE_CANCELLATION);
    }

    @Override
    public Application getPreviousRevision() {
        return new RecipientHomeRevision();
    }

    @Override
    public List<Call<?, ?>> createWarmUpCalls(int round) {
        return WarmUpCalls.createCalls(round);
    }
}
