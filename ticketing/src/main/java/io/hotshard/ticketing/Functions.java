package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.EVENT;
import static io.hotshard.ticketing.Tables.FAN;

import io.hotshard.api.Empty;
import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;

/** The declarations of the ticketing functions, by which clients call them. */
public final class Functions {
    public static final TransactionFunction<CreateEventRequest, EventSize> CREATE_EVENT = define(
                    "createEvent", CreateEventRequest.class, EventSize.class)
            .homeIn(EVENT, CreateEventRequest::eventId)
            .writes(Events::createEvent);

    public static final TransactionFunction<AddSectionRequest, EventSize> ADD_SECTION = define(
                    "addSection", AddSectionRequest.class, EventSize.class)
            .homeIn(EVENT, AddSectionRequest::eventId)
            .writes(Events::addSection);

    public static final TransactionFunction<EventRequest, Empty> CANCEL_EVENT = define(
                    "cancelEvent", EventRequest.class, Empty.class)
            .homeIn(EVENT, EventRequest::eventId)
            .withPriority(Priority.HIGH)
            .writes(Cancellations::cancelEvent);

    public static final TransactionFunction<DepositRequest, Balance> DEPOSIT_FUNDS = define(
                    "depositFunds", DepositRequest.class, Balance.class)
            .homeIn(FAN, DepositRequest::fanId)
            .writes(Wallets::depositFunds);

    public static final TransactionFunction<TransferFundsRequest, Empty> TRANSFER_FUNDS = define(
                    "transferFunds", TransferFundsRequest.class, Empty.class)
            .homeIn(FAN, TransferFundsRequest::fromFanId)
            .writes(Wallets::transferFunds);

    public static final TransactionFunction<SeatRequest, Purchase> PURCHASE_SEATS = define(
                    "purchaseSeats", SeatRequest.class, Purchase.class)
            .homeIn(EVENT, SeatRequest::eventId)
            .alsoAccesses(FAN, SeatRequest::fanId)
            .writes(Orders::purchaseSeats);

    public static final TransactionFunction<SeatRequest, HeldSeats> HOLD_SEATS = define(
                    "holdSeats", SeatRequest.class, HeldSeats.class)
            .homeIn(EVENT, SeatRequest::eventId)
            .writes(Holds::holdSeats);

    public static final TransactionFunction<HoldRequest, Empty> RELEASE_HOLD = define(
                    "releaseHold", HoldRequest.class, Empty.class)
            .homeIn(EVENT, HoldRequest::eventId)
            .withPriority(Priority.HIGH)
            .writes(Holds::releaseHold);

    public static final TransactionFunction<HoldRequest, Purchase> CHECKOUT_HOLD = define(
                    "checkoutHold", HoldRequest.class, Purchase.class)
            .homeIn(EVENT, HoldRequest::eventId)
            .withPriority(Priority.HIGH)
            .alsoAccesses(FAN, HoldRequest::fanId)
            .writes(Holds::checkoutHold);

    /** A refund frees seats. If it were shed with the attempts to buy them, an overloaded event would stay sold out. */
    public static final TransactionFunction<OrderRequest, Refund> REFUND_ORDER = define(
                    "refundOrder", OrderRequest.class, Refund.class)
            .homeIn(EVENT, OrderRequest::eventId)
            .withPriority(Priority.HIGH)
            .writes(Orders::refundOrder);

    public static final TransactionFunction<TransferOrderRequest, Empty> TRANSFER_ORDER = define(
                    "transferOrder", TransferOrderRequest.class, Empty.class)
            .homeIn(EVENT, TransferOrderRequest::eventId)
            .writes(Orders::transferOrder);

    public static final TransactionFunction<WalletRequest, Balance> GET_WALLET = define(
                    "getWallet", WalletRequest.class, Balance.class)
            .homeIn(FAN, WalletRequest::fanId)
            .reads(Wallets::getWallet);

    public static final TransactionFunction<EventRequest, Availability> GET_AVAILABILITY = define(
                    "getAvailability", EventRequest.class, Availability.class)
            .homeIn(EVENT, EventRequest::eventId)
            .reads(Events::getAvailability);

    public static final TransactionFunction<SeatMapRequest, SeatMap> GET_SEAT_MAP = define(
                    "getSeatMap", SeatMapRequest.class, SeatMap.class)
            .homeIn(EVENT, SeatMapRequest::eventId)
            .reads(SeatMaps::getSeatMap);

    public static final TransactionFunction<OrderRequest, Order> GET_ORDER = define(
                    "getOrder", OrderRequest.class, Order.class)
            .homeIn(EVENT, OrderRequest::eventId)
            .reads(Orders::getOrder);

    public static final TransactionFunction<ListOrdersRequest, OrderPage> LIST_ORDERS = define(
                    "listOrders", ListOrdersRequest.class, OrderPage.class)
            .homeIn(FAN, ListOrdersRequest::fanId)
            .reads(Orders::listOrders);

    public static final TransactionFunction<PastSalesRequest, Empty> LOAD_PAST_EVENTS = define(
                    "loadPastEvents", PastSalesRequest.class, Empty.class)
            .homeIn(EVENT, request -> request.sales().getEventId(request.firstIndex()))
            .makeBulk()
            .writes(PastSalesLoader::loadPastEvents);

    public static final TransactionFunction<PastSalesRequest, Empty> LOAD_PAST_FANS = define(
                    "loadPastFans", PastSalesRequest.class, Empty.class)
            .homeIn(FAN, request -> request.sales().getFanId(request.firstIndex()))
            .makeBulk()
            .writes(PastSalesLoader::loadPastFans);

    static final TransactionFunction<HoldRequest, Empty> EXPIRE_HOLD = define(
                    "expireHold", HoldRequest.class, Empty.class)
            .homeIn(EVENT, HoldRequest::eventId)
            .makeInternal()
            .writes(Holds::expireHold);

    static final TransactionFunction<Cancellations.Progress, Empty> CONTINUE_CANCELLATION = define(
                    "continueCancellation", Cancellations.Progress.class, Empty.class)
            .homeIn(EVENT, Cancellations.Progress::eventId)
            .makeInternal()
            .writes(Cancellations::continueCancellation);

    private Functions() {}

    private static <A extends Record, V extends Record> TransactionFunction.Builder<A, V> define(
            String name, Class<A> argumentType, Class<V> valueType) {
        return TransactionFunction.define(name, argumentType, valueType).rejectWith(Rejection.class);
    }
}
