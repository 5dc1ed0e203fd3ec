package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.ADD_SECTION;
import static io.hotshard.ticketing.Functions.CANCEL_EVENT;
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
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The calls of one warm-up round. They take every branch that an on-sale takes, because compiled code is deoptimized
 * at the first branch that the warm-up missed. The stadium's orders are refunded, so it never sells out, while a
 * series of other events sells out to new fans.
 */
final class WarmUpCalls {
    private static final long STADIUM_ID = 1;
    private static final long SOLD_OUT_EVENT_ID = 2;
    private static final long FUTURE_EVENT_ID = 3;
    private static final long UNKNOWN_ID = -1;
    private static final long FIRST_TEMPORARY_EVENT_ID = 1_000;

    /** Real IDs are often this large. */
    static final long FIRST_SALE_EVENT_ID = 1L << 50;

    private static final int FAN_COUNT = 256;
    /** Fan IDs are spread out, so that they have variable-width encodings of several lengths. */
    private static final long FAN_ID_STRIDE = 7_919;

    private static final long POOR_FAN_ID = -2;
    private static final long DEPOSIT_CENTS = 1_000_000_000;
    private static final int PURCHASES_PER_ROUND = 64;
    private static final int NEW_FANS_PER_ROUND = 64;
    private static final int ROUNDS_PER_SALE = 32;
    private static final int PERMANENT_SEAT_COUNT = 200;

    private static final List<SectionSpec> STADIUM_SECTIONS = List.of(
            new SectionSpec("floor", 7, 50, 15_000),
            new SectionSpec("lower", 1_100, 60, 9_000),
            new SectionSpec("upper", 2, 1_500, 4_000));
    private static final int STADIUM_SEAT_COUNT =
            STADIUM_SECTIONS.stream().mapToInt(SectionSpec::getSeatCount).sum();
    private static final SectionSpec SALE_SECTION = new SectionSpec("arena", 60, 50, 5_000);
    private static final SectionSpec SMALL_SECTION = new SectionSpec("hall", 2, 4, 2_500);

    private final SplittableRandom random;
    private final List<Call<?, ?>> calls = new ArrayList<>();

    private WarmUpCalls(int round) {
        random = new SplittableRandom(round);
    }

    static List<Call<?, ?>> createCalls(int round) {
        WarmUpCalls builder = new WarmUpCalls(round);
        if (round == 0) {
            builder.addSetUpCalls();
        } else {
            builder.addPurchases();
            builder.addSale(round - 1);
            builder.addHolds();
            builder.addRejections();
            builder.addWalletCallsAndReads();
            builder.addTemporaryEvent(FIRST_TEMPORARY_EVENT_ID + round);
        }
        return builder.calls;
    }

    private void addSetUpCalls() {
        for (int i = 0; i < FAN_COUNT; i++) {
            calls.add(new Call<>(DEPOSIT_FUNDS, new DepositRequest(i * FAN_ID_STRIDE, DEPOSIT_CENTS)));
        }
        calls.add(new Call<>(DEPOSIT_FUNDS, new DepositRequest(POOR_FAN_ID, 1)));
        calls.add(new Call<>(
                CREATE_EVENT,
                new CreateEventRequest(FUTURE_EVENT_ID, List.of(SMALL_SECTION), Long.MAX_VALUE, null, null)));
        // With most of the first block taken for good, each round's purchases fill it and its refunds reopen it.
        addEventWithHeldSeats(STADIUM_ID, STADIUM_SECTIONS, PERMANENT_SEAT_COUNT);
        addEventWithHeldSeats(SOLD_OUT_EVENT_ID, List.of(SMALL_SECTION), SMALL_SECTION.getSeatCount());
    }

    private void addEventWithHeldSeats(long eventId, List<SectionSpec> sections, int heldCount) {
        SeatRequest request = SeatRequest.ofSeats(
                eventId, POOR_FAN_ID, IntStream.range(0, heldCount).toArray());
        calls.add(createChain(
                CREATE_EVENT,
                new CreateEventRequest(eventId, sections),
                size -> List.of(new Call<>(HOLD_SEATS, request))));
    }

    private void addPurchases() {
        for (int i = 0; i < PURCHASES_PER_ROUND; i++) {
            SeatRequest request = createStadiumRequest(pickFanId());
            calls.add(createChain(
                    PURCHASE_SEATS,
                    request,
                    i % 32 == 0 ? purchase -> createOrderLifecycle(request, purchase) : WarmUpCalls::createRefund));
        }
    }

    /** Adds one round of a sale: each fan is new, buys once and keeps the order, and the last ones find no seat. */
    private void addSale(int saleRound) {
        long eventId = FIRST_SALE_EVENT_ID + saleRound / ROUNDS_PER_SALE;
        if (saleRound % ROUNDS_PER_SALE == 0) {
            calls.add(new Call<>(CREATE_EVENT, new CreateEventRequest(eventId, List.of(SALE_SECTION))));
        }
        for (int i = 0; i < NEW_FANS_PER_ROUND; i++) {
            long fanId = random.nextLong(Long.MAX_VALUE >> 8);
            int quantity = 1 + random.nextInt(4);
            int seat = random.nextInt(SALE_SECTION.getSeatCount() - quantity);
            SeatRequest request = random.nextBoolean()
                    ? SeatRequest.ofQuantity(eventId, fanId, quantity)
                    : SeatRequest.ofSeats(
                            eventId,
                            fanId,
                            IntStream.range(seat, seat + quantity).toArray());
            List<Call<?, ?>> afterDeposit = i % 4 == 0
                    ? List.of(createChain(PURCHASE_SEATS, request, purchase -> createSaleReads(request, purchase)))
                    : List.of(new Call<>(PURCHASE_SEATS, request));
            long amountCents = i % 16 == 1 ? 1 : DEPOSIT_CENTS;
            calls.add(createChain(DEPOSIT_FUNDS, new DepositRequest(fanId, amountCents), balance -> afterDeposit));
        }
    }

    private static List<Call<?, ?>> createSaleReads(SeatRequest request, Purchase purchase) {
        return List.of(
                new Call<>(GET_ORDER, new OrderRequest(request.eventId(), purchase.orderId())),
                new Call<>(LIST_ORDERS, new ListOrdersRequest(request.fanId())),
                new Call<>(GET_WALLET, new WalletRequest(request.fanId())),
                new Call<>(GET_AVAILABILITY, new EventRequest(request.eventId())),
                new Call<>(GET_SEAT_MAP, new SeatMapRequest(request.eventId(), null, null)));
    }

    private SeatRequest createStadiumRequest(long fanId) {
        int quantity = 1 + random.nextInt(4);
        int seat = random.nextInt(random.nextBoolean() ? 2 * SeatBlock.SEAT_COUNT : STADIUM_SEAT_COUNT);
        return switch (random.nextInt(16)) {
            case 0 -> new SeatRequest(STADIUM_ID, fanId, null, quantity, "upper", null);
            case 1 -> new SeatRequest(STADIUM_ID, fanId, null, quantity, null, 10_000L);
            case 2, 3 ->
                SeatRequest.ofSeats(
                        STADIUM_ID,
                        fanId,
                        IntStream.range(seat, seat + quantity).toArray());
            case 4, 5, 6 -> SeatRequest.ofSeats(STADIUM_ID, fanId, seat);
            default -> SeatRequest.ofQuantity(STADIUM_ID, fanId, quantity);
        };
    }

    private static List<Call<?, ?>> createRefund(Purchase purchase) {
        return List.of(new Call<>(REFUND_ORDER, new OrderRequest(STADIUM_ID, purchase.orderId())));
    }

    private static List<Call<?, ?>> createOrderLifecycle(SeatRequest request, Purchase purchase) {
        OrderRequest order = new OrderRequest(STADIUM_ID, purchase.orderId());
        TransferOrderRequest transfer =
                new TransferOrderRequest(STADIUM_ID, purchase.orderId(), request.fanId(), POOR_FAN_ID);
        Call<?, ?> refund = createChain(
                REFUND_ORDER,
                order,
                value -> List.of(new Call<>(REFUND_ORDER, order), new Call<>(TRANSFER_ORDER, transfer)));
        return List.of(
                new Call<>(GET_ORDER, order),
                new Call<>(LIST_ORDERS, new ListOrdersRequest(request.fanId())),
                createChain(TRANSFER_ORDER, transfer, value -> List.of(new Call<>(TRANSFER_ORDER, transfer), refund)));
    }

    private void addHolds() {
        for (int i = 0; i < 8; i++) {
            long fanId = pickFanId();
            calls.add(createChain(
                    HOLD_SEATS,
                    createStadiumRequest(fanId),
                    hold -> List.of(createChain(
                            CHECKOUT_HOLD,
                            new HoldRequest(STADIUM_ID, hold.holdId(), fanId),
                            WarmUpCalls::createRefund))));
            calls.add(createChain(HOLD_SEATS, createStadiumRequest(POOR_FAN_ID), hold -> {
                HoldRequest request = new HoldRequest(STADIUM_ID, hold.holdId(), POOR_FAN_ID);
                return List.of(new Call<>(CHECKOUT_HOLD, request), new Call<>(RELEASE_HOLD, request));
            }));
        }
    }

    private void addRejections() {
        for (int i = 0; i < 16; i++) {
            calls.add(new Call<>(PURCHASE_SEATS, SeatRequest.ofQuantity(SOLD_OUT_EVENT_ID, pickFanId(), 1)));
            calls.add(new Call<>(PURCHASE_SEATS, SeatRequest.ofSeats(SOLD_OUT_EVENT_ID, pickFanId(), i)));
        }
        for (SeatRequest request : List.of(
                SeatRequest.ofQuantity(UNKNOWN_ID, pickFanId(), 1),
                SeatRequest.ofQuantity(FUTURE_EVENT_ID, pickFanId(), 1),
                new SeatRequest(STADIUM_ID, pickFanId(), null, 100, "lower", null),
                new SeatRequest(STADIUM_ID, pickFanId(), null, 1, "unknown", null),
                new SeatRequest(STADIUM_ID, pickFanId(), new int[] {STADIUM_SEAT_COUNT - 1}, null, null, 1L))) {
            calls.add(new Call<>(PURCHASE_SEATS, request));
            calls.add(new Call<>(HOLD_SEATS, request));
        }
        calls.add(new Call<>(PURCHASE_SEATS, createStadiumRequest(POOR_FAN_ID)));
        calls.add(new Call<>(PURCHASE_SEATS, createStadiumRequest(UNKNOWN_ID)));
        calls.add(new Call<>(CREATE_EVENT, new CreateEventRequest(STADIUM_ID, STADIUM_SECTIONS)));
        calls.add(new Call<>(ADD_SECTION, new AddSectionRequest(SOLD_OUT_EVENT_ID, SMALL_SECTION)));
        calls.add(new Call<>(RELEASE_HOLD, new HoldRequest(STADIUM_ID, UNKNOWN_ID, pickFanId())));
        calls.add(new Call<>(CHECKOUT_HOLD, new HoldRequest(STADIUM_ID, UNKNOWN_ID, pickFanId())));
        calls.add(new Call<>(REFUND_ORDER, new OrderRequest(STADIUM_ID, UNKNOWN_ID)));
        calls.add(new Call<>(GET_ORDER, new OrderRequest(STADIUM_ID, UNKNOWN_ID)));
        calls.add(
                new Call<>(TRANSFER_ORDER, new TransferOrderRequest(STADIUM_ID, UNKNOWN_ID, pickFanId(), POOR_FAN_ID)));
        calls.add(new Call<>(GET_WALLET, new WalletRequest(UNKNOWN_ID)));
        calls.add(new Call<>(TRANSFER_FUNDS, new TransferFundsRequest(POOR_FAN_ID, pickFanId(), DEPOSIT_CENTS)));
    }

    private void addWalletCallsAndReads() {
        for (int i = 0; i < 3; i++) {
            calls.add(new Call<>(TRANSFER_FUNDS, new TransferFundsRequest(pickFanId(), pickFanId(), 100)));
        }
        for (int i = 0; i < 4; i++) {
            calls.add(new Call<>(DEPOSIT_FUNDS, new DepositRequest(pickFanId(), 100)));
            calls.add(new Call<>(GET_WALLET, new WalletRequest(pickFanId())));
            calls.add(new Call<>(GET_AVAILABILITY, new EventRequest(STADIUM_ID)));
            calls.add(new Call<>(GET_SEAT_MAP, new SeatMapRequest(STADIUM_ID, i % 2 == 0 ? null : "floor", null)));
            calls.add(new Call<>(LIST_ORDERS, new ListOrdersRequest(pickFanId())));
        }
    }

    /** Sells out an event that has a fan limit, and cancels it. */
    private void addTemporaryEvent(long eventId) {
        int rowLength = SMALL_SECTION.seatsPerRow();
        SeatRequest purchase = SeatRequest.ofQuantity(eventId, pickFanId(), rowLength);
        List<Call<?, ?>> afterPurchase = List.of(
                new Call<>(PURCHASE_SEATS, purchase),
                createChain(
                        HOLD_SEATS,
                        SeatRequest.ofQuantity(eventId, POOR_FAN_ID, rowLength),
                        hold -> List.of(createChain(
                                ADD_SECTION,
                                new AddSectionRequest(eventId, new SectionSpec("balcony", 1, 1, 100)),
                                size -> List.of(new Call<>(CANCEL_EVENT, new EventRequest(eventId)))))));
        calls.add(createChain(
                CREATE_EVENT,
                new CreateEventRequest(eventId, List.of(SMALL_SECTION), 1L, rowLength, 60_000L),
                size -> List.of(createChain(PURCHASE_SEATS, purchase, order -> afterPurchase))));
    }

    private long pickFanId() {
        return random.nextInt(FAN_COUNT) * FAN_ID_STRIDE;
    }

    /** Returns a call whose follow-ups run only if its result is OK. */
    private static <A extends Record, V extends Record> Call<A, V> createChain(
            TransactionFunction<A, V> function, A arguments, Function<V, List<Call<?, ?>>> followUps) {
        return new Call<>(
                function, arguments, result -> result.isOk() ? followUps.apply(result.getValue()) : List.of());
    }
}
