package io.hotshard.bench.check;

import static io.hotshard.ticketing.Functions.CHECKOUT_HOLD;
import static io.hotshard.ticketing.Functions.CREATE_EVENT;
import static io.hotshard.ticketing.Functions.DEPOSIT_FUNDS;
import static io.hotshard.ticketing.Functions.GET_AVAILABILITY;
import static io.hotshard.ticketing.Functions.GET_ORDER;
import static io.hotshard.ticketing.Functions.GET_SEAT_MAP;
import static io.hotshard.ticketing.Functions.GET_WALLET;
import static io.hotshard.ticketing.Functions.HOLD_SEATS;
import static io.hotshard.ticketing.Functions.LIST_ORDERS;
import static io.hotshard.ticketing.Functions.PURCHASE_SEATS;
import static io.hotshard.ticketing.Functions.REFUND_ORDER;
import static io.hotshard.ticketing.Functions.RELEASE_HOLD;
import static io.hotshard.ticketing.Functions.TRANSFER_FUNDS;
import static io.hotshard.ticketing.Functions.TRANSFER_ORDER;

import io.hotshard.api.Call;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.ListOrdersRequest;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.TransferOrderRequest;
import io.hotshard.ticketing.WalletRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * Generates calls on two events of six seats and three fans who can afford about three seats each. The holds of the
 * first event never expire in a run, and those of the second expire almost at once.
 */
final class TicketingGroup {
    private static final int EVENT_COUNT = 2;
    private static final int FAN_COUNT = 3;
    private static final SectionSpec SECTION = new SectionSpec("floor", 2, 3, 100);
    private static final int MAX_SEATS_PER_FAN = 4;
    private static final long INITIAL_BALANCE_CENTS = 300;
    private static final long SHORT_HOLD_TIMEOUT_MS = 50;
    /** A call names one of the newest holds or orders, so that several calls compete for it. */
    private static final int RECENT_ID_COUNT = 3;

    private final long groupId;
    private final RandomGenerator random;
    private final Queue<Call<?, ?>> setUpCalls = new ArrayDeque<>();
    private final List<HoldRequest> holds = new ArrayList<>();
    private final List<OrderRequest> orders = new ArrayList<>();

    TicketingGroup(long groupId, RandomGenerator random) {
        this.groupId = groupId;
        this.random = random;
        List<SectionSpec> sections = List.of(SECTION);
        setUpCalls.add(new Call<>(
                CREATE_EVENT,
                new CreateEventRequest(
                        groupId, sections, null, MAX_SEATS_PER_FAN, TicketingModel.PERMANENT_HOLD_TIMEOUT_MS)));
        setUpCalls.add(new Call<>(
                CREATE_EVENT, new CreateEventRequest(groupId + 1, sections, null, null, SHORT_HOLD_TIMEOUT_MS)));
        for (long fanId = groupId; fanId < groupId + FAN_COUNT; fanId++) {
            setUpCalls.add(new Call<>(DEPOSIT_FUNDS, new DepositRequest(fanId, INITIAL_BALANCE_CENTS)));
        }
    }

    Call<?, ?> generateCall() {
        if (!setUpCalls.isEmpty()) {
            return setUpCalls.remove();
        }
        return switch (random.nextInt(20)) {
            case 0, 1, 2, 3 -> new Call<>(PURCHASE_SEATS, generateSeatRequest());
            case 4, 5 -> new Call<>(HOLD_SEATS, generateSeatRequest());
            case 6 -> new Call<>(CHECKOUT_HOLD, selectHold());
            case 7 -> new Call<>(RELEASE_HOLD, selectHold());
            case 8, 9, 10, 11 -> new Call<>(REFUND_ORDER, selectOrder());
            case 12 -> new Call<>(TRANSFER_ORDER, generateOrderTransfer());
            case 13, 14 -> new Call<>(TRANSFER_FUNDS, generateFundsTransfer());
            case 15 -> new Call<>(DEPOSIT_FUNDS, new DepositRequest(selectFanId(), random.nextLong(1, 30)));
            default -> generateRead();
        };
    }

    void observeSuccess(Record arguments, Record value) {
        switch (arguments) {
            case SeatRequest request
            when value instanceof HeldSeats held ->
                holds.add(new HoldRequest(request.eventId(), held.holdId(), request.fanId()));
            case SeatRequest request
            when value instanceof Purchase purchase ->
                orders.add(new OrderRequest(request.eventId(), purchase.orderId()));
            case HoldRequest request
            when value instanceof Purchase purchase ->
                orders.add(new OrderRequest(request.eventId(), purchase.orderId()));
            default -> {}
        }
    }

    List<Call<?, ?>> generateFinalReads() {
        List<Call<?, ?>> reads = new ArrayList<>();
        for (long eventId = groupId; eventId < groupId + EVENT_COUNT; eventId++) {
            reads.add(new Call<>(GET_AVAILABILITY, new EventRequest(eventId)));
            reads.add(new Call<>(GET_SEAT_MAP, new SeatMapRequest(eventId)));
        }
        for (long fanId = groupId; fanId < groupId + FAN_COUNT; fanId++) {
            reads.add(new Call<>(GET_WALLET, new WalletRequest(fanId)));
            reads.add(new Call<>(LIST_ORDERS, new ListOrdersRequest(fanId)));
        }
        orders.forEach(order -> reads.add(new Call<>(GET_ORDER, order)));
        return reads;
    }

    private Call<?, ?> generateRead() {
        return switch (random.nextInt(6)) {
            case 0 -> new Call<>(GET_AVAILABILITY, new EventRequest(selectEventId()));
            case 1 -> new Call<>(GET_SEAT_MAP, new SeatMapRequest(selectEventId()));
            case 2 -> new Call<>(GET_ORDER, selectOrder());
            case 3 -> new Call<>(LIST_ORDERS, new ListOrdersRequest(selectFanId()));
            default -> new Call<>(GET_WALLET, new WalletRequest(selectFanId()));
        };
    }

    private SeatRequest generateSeatRequest() {
        int quantity = random.nextInt(1, 3);
        if (random.nextBoolean()) {
            return SeatRequest.ofQuantity(selectEventId(), selectFanId(), quantity);
        }
        int[] seats = random.ints(0, SECTION.getSeatCount())
                .distinct()
                .limit(quantity)
                .sorted()
                .toArray();
        return SeatRequest.ofSeats(selectEventId(), selectFanId(), seats);
    }

    private TransferOrderRequest generateOrderTransfer() {
        OrderRequest order = selectOrder();
        return new TransferOrderRequest(order.eventId(), order.orderId(), selectFanId(), selectFanId());
    }

    private TransferFundsRequest generateFundsTransfer() {
        return new TransferFundsRequest(selectFanId(), selectFanId(), random.nextLong(1, 200));
    }

    private HoldRequest selectHold() {
        return holds.isEmpty() ? new HoldRequest(selectEventId(), 0, selectFanId()) : selectRecent(holds);
    }

    private OrderRequest selectOrder() {
        return orders.isEmpty() ? new OrderRequest(selectEventId(), 0) : selectRecent(orders);
    }

    private <T> T selectRecent(List<T> elements) {
        return elements.get(random.nextInt(Math.max(0, elements.size() - RECENT_ID_COUNT), elements.size()));
    }

    private long selectEventId() {
        return groupId + random.nextInt(EVENT_COUNT);
    }

    private long selectFanId() {
        return groupId + random.nextInt(FAN_COUNT);
    }
}
