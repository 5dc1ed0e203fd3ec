package io.hotshard.bench.check;

import static io.hotshard.ticketing.Rejection.ALREADY_REFUNDED;
import static io.hotshard.ticketing.Rejection.EVENT_EXISTS;
import static io.hotshard.ticketing.Rejection.EVENT_NOT_FOUND;
import static io.hotshard.ticketing.Rejection.FAN_LIMIT_EXCEEDED;
import static io.hotshard.ticketing.Rejection.HOLD_NOT_FOUND;
import static io.hotshard.ticketing.Rejection.INSUFFICIENT_FUNDS;
import static io.hotshard.ticketing.Rejection.NOT_OWNER;
import static io.hotshard.ticketing.Rejection.ORDER_NOT_FOUND;
import static io.hotshard.ticketing.Rejection.SEAT_UNAVAILABLE;
import static io.hotshard.ticketing.Rejection.SOLD_OUT;
import static io.hotshard.ticketing.Rejection.WALLET_NOT_FOUND;

import io.hotshard.api.Result;
import io.hotshard.bench.check.TicketingState.Reservation;
import io.hotshard.bench.check.TicketingState.ReservationId;
import io.hotshard.bench.check.TicketingState.Status;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.EventSize;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.ListOrdersRequest;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.OrderPage;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Refund;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatMap;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.TransferOrderRequest;
import io.hotshard.ticketing.WalletRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sequential specification of the calls of {@link TicketingGroup}, from docs/reference/ticketing.md. It shares no logic with
 * the application. It trusts no clock, so a hold with a short timeout may expire at any position in the serial order.
 */
final class TicketingModel {
    /** Holds with this timeout, 30 days, must not expire. */
    static final long PERMANENT_HOLD_TIMEOUT_MS = 2_592_000_000L;

    /** The result that a call must have, and the state after it. */
    record Step(Result<?> result, TicketingState state) {}

    private final TicketingState state;
    /** Supplies only what the specification leaves open: new IDs and expiry times. */
    private final Result<?> actualResult;

    private TicketingModel(TicketingState state, Result<?> actualResult) {
        this.state = state;
        this.actualResult = actualResult;
    }

    static Step applyCall(TicketingState state, String function, Record arguments, Result<?> actualResult) {
        TicketingModel model = new TicketingModel(state, actualResult);
        return switch (function) {
            case "createEvent" -> model.createEvent((CreateEventRequest) arguments);
            case "depositFunds" -> model.depositFunds((DepositRequest) arguments);
            case "transferFunds" -> model.transferFunds((TransferFundsRequest) arguments);
            case "purchaseSeats" -> model.reserveSeats((SeatRequest) arguments, Status.PAID);
            case "holdSeats" -> model.reserveSeats((SeatRequest) arguments, Status.HELD);
            case "checkoutHold" -> model.endHold((HoldRequest) arguments, true);
            case "releaseHold" -> model.endHold((HoldRequest) arguments, false);
            case "refundOrder" -> model.refundOrder((OrderRequest) arguments);
            case "transferOrder" -> model.transferOrder((TransferOrderRequest) arguments);
            case "getWallet" -> model.getWallet((WalletRequest) arguments);
            case "getAvailability" -> model.getAvailability((EventRequest) arguments);
            case "getSeatMap" -> model.getSeatMap((SeatMapRequest) arguments);
            case "getOrder" -> model.getOrder((OrderRequest) arguments);
            case "listOrders" -> model.listOrders((ListOrdersRequest) arguments);
            default -> throw new IllegalArgumentException("the model has no function=" + function);
        };
    }

    /** Returns the states that follow from the expiry of one hold. */
    static List<TicketingState> listExpiries(TicketingState state) {
        return state.streamReservations(Status.HELD)
                .filter(hold -> canExpire(state, hold))
                .map(hold -> state.withReservation(hold.withStatus(Status.HOLD_ENDED)))
                .toList();
    }

    private static boolean canExpire(TicketingState state, Reservation hold) {
        CreateEventRequest event =
                Objects.requireNonNull(state.events().get(hold.id().eventId()));
        return !Objects.equals(event.holdTimeoutMs(), PERMANENT_HOLD_TIMEOUT_MS);
    }

    private Step createEvent(CreateEventRequest request) {
        return state.events().containsKey(request.eventId())
                ? rejectCall(EVENT_EXISTS)
                : new Step(
                        Result.ok(new EventSize(request.sections().getFirst().getSeatCount())),
                        state.withEvent(request));
    }

    private Step depositFunds(DepositRequest request) {
        TicketingState next = state.addCents(request.fanId(), request.amountCents());
        return new Step(Result.ok(new Balance(next.getBalanceCents(request.fanId()))), next);
    }

    private Step transferFunds(TransferFundsRequest request) {
        long amountCents = request.amountCents();
        return state.getBalanceCents(request.fromFanId()) < amountCents
                ? rejectCall(INSUFFICIENT_FUNDS)
                : new Step(
                        Result.ok(),
                        state.addCents(request.fromFanId(), -amountCents).addCents(request.toFanId(), amountCents));
    }

    private Step reserveSeats(SeatRequest request, Status status) {
        long eventId = request.eventId();
        if (!state.events().containsKey(eventId)) {
            return rejectCall(EVENT_NOT_FOUND);
        }
        BitSet takenSeats = state.collectSeats(eventId, _ -> true);
        int[] seats = request.seats() != null
                ? request.seats()
                : findBestSeats(getSection(eventId), takenSeats, Objects.requireNonNull(request.quantity()));
        if (seats.length == 0) {
            return rejectCall(SOLD_OUT);
        }
        if (Arrays.stream(seats).anyMatch(takenSeats::get)) {
            return rejectCall(SEAT_UNAVAILABLE);
        }
        if (exceedsFanLimit(eventId, request.fanId(), seats.length)) {
            return rejectCall(FAN_LIMIT_EXCEEDED);
        }
        return createReservation(state, eventId, request.fanId(), seats, status);
    }

    /** Returns the lowest-numbered quantity adjacent free seats of one row, or no seats. */
    private static int[] findBestSeats(SectionSpec section, BitSet takenSeats, int quantity) {
        for (int seat = 0; seat < section.getSeatCount(); seat++) {
            if (seat % section.seatsPerRow() + quantity <= section.seatsPerRow()
                    && takenSeats.get(seat, seat + quantity).isEmpty()) {
                return IntStream.range(seat, seat + quantity).toArray();
            }
        }
        return new int[0];
    }

    private Step createReservation(TicketingState base, long eventId, long fanId, int[] seats, Status status) {
        ReservationId id = new ReservationId(eventId, selectNewId(eventId));
        TicketingState next = base.withReservation(new Reservation(
                id, status, fanId, fanId, Arrays.stream(seats).boxed().toList()));
        if (status == Status.HELD) {
            long expiresAt = actualResult.isOk() ? ((HeldSeats) actualResult.getValue()).expiresAt() : 0;
            return new Step(Result.ok(new HeldSeats(id.id(), seats, expiresAt)), next);
        }
        long totalCents = seats.length * getSection(eventId).priceCents();
        return state.getBalanceCents(fanId) < totalCents
                ? rejectCall(INSUFFICIENT_FUNDS)
                : new Step(Result.ok(new Purchase(id.id(), seats, totalCents)), next.addCents(fanId, -totalCents));
    }

    /** Returns the ID in actualResult if it is unused, and otherwise another ID, so that the results differ. */
    private long selectNewId(long eventId) {
        if (!actualResult.isOk()) {
            return 0;
        }
        long id = actualResult.getValue() instanceof HeldSeats held
                ? held.holdId()
                : ((Purchase) actualResult.getValue()).orderId();
        return state.reservations().containsKey(new ReservationId(eventId, id)) ? ~id : id;
    }

    private Step endHold(HoldRequest request, boolean checksOut) {
        Reservation hold = state.reservations().get(new ReservationId(request.eventId(), request.holdId()));
        if (hold == null || hold.status() != Status.HELD || hold.ownerFanId() != request.fanId()) {
            return rejectCall(HOLD_NOT_FOUND);
        }
        TicketingState next = state.withReservation(hold.withStatus(Status.HOLD_ENDED));
        return checksOut
                ? createReservation(next, request.eventId(), request.fanId(), hold.copySeats(), Status.PAID)
                : new Step(Result.ok(), next);
    }

    private Step refundOrder(OrderRequest request) {
        Reservation order = findOrder(request.eventId(), request.orderId());
        if (order == null || order.status() == Status.REFUNDED) {
            return rejectCall(order == null ? ORDER_NOT_FOUND : ALREADY_REFUNDED);
        }
        long totalCents = computeTotalCents(order);
        return new Step(
                Result.ok(new Refund(totalCents)),
                state.withReservation(order.withStatus(Status.REFUNDED)).addCents(order.payerFanId(), totalCents));
    }

    private Step transferOrder(TransferOrderRequest request) {
        Reservation order = findOrder(request.eventId(), request.orderId());
        if (order == null || order.status() == Status.REFUNDED) {
            return rejectCall(order == null ? ORDER_NOT_FOUND : ALREADY_REFUNDED);
        }
        if (order.ownerFanId() != request.fromFanId()) {
            return rejectCall(NOT_OWNER);
        }
        if (request.toFanId() != request.fromFanId()
                && exceedsFanLimit(
                        request.eventId(), request.toFanId(), order.seats().size())) {
            return rejectCall(FAN_LIMIT_EXCEEDED);
        }
        return new Step(
                Result.ok(),
                state.withReservation(new Reservation(
                        order.id(), Status.PAID, order.payerFanId(), request.toFanId(), order.seats())));
    }

    private Step getWallet(WalletRequest request) {
        Long balanceCents = state.balances().get(request.fanId());
        return balanceCents == null ? rejectCall(WALLET_NOT_FOUND) : answerRead(new Balance(balanceCents));
    }

    private Step getAvailability(EventRequest request) {
        if (!state.events().containsKey(request.eventId())) {
            return rejectCall(EVENT_NOT_FOUND);
        }
        SectionSpec section = getSection(request.eventId());
        int heldCount = collectSeats(request.eventId(), Status.HELD).cardinality();
        int soldCount = collectSeats(request.eventId(), Status.PAID).cardinality();
        return answerRead(new Availability(
                section.getSeatCount() - heldCount - soldCount,
                heldCount,
                soldCount,
                soldCount * section.priceCents()));
    }

    private Step getSeatMap(SeatMapRequest request) {
        if (!state.events().containsKey(request.eventId())) {
            return rejectCall(EVENT_NOT_FOUND);
        }
        int seatCount = getSection(request.eventId()).getSeatCount();
        int byteCount = Math.ceilDiv(seatCount, Byte.SIZE);
        byte[] heldBitmap =
                Arrays.copyOf(collectSeats(request.eventId(), Status.HELD).toByteArray(), byteCount);
        byte[] soldBitmap =
                Arrays.copyOf(collectSeats(request.eventId(), Status.PAID).toByteArray(), byteCount);
        return answerRead(new SeatMap(0, seatCount, heldBitmap, soldBitmap, null));
    }

    private Step getOrder(OrderRequest request) {
        Reservation order = findOrder(request.eventId(), request.orderId());
        return order == null
                ? rejectCall(ORDER_NOT_FOUND)
                : answerRead(new Order(
                        request.eventId(),
                        request.orderId(),
                        order.payerFanId(),
                        order.ownerFanId(),
                        order.copySeats(),
                        computeTotalCents(order),
                        order.status() == Status.REFUNDED));
    }

    private Step listOrders(ListOrdersRequest request) {
        List<FanOrder> orders = state.streamReservations(Status.PAID)
                .filter(order -> order.ownerFanId() == request.fanId())
                .map(order -> new FanOrder(
                        request.fanId(),
                        order.id().eventId(),
                        order.id().id(),
                        order.copySeats(),
                        computeTotalCents(order)))
                .sorted(Comparator.comparingLong(FanOrder::eventId).thenComparingLong(FanOrder::orderId))
                .toList();
        return answerRead(new OrderPage(orders, null));
    }

    private @Nullable Reservation findOrder(long eventId, long orderId) {
        Reservation order = state.reservations().get(new ReservationId(eventId, orderId));
        return order != null && (order.status() == Status.PAID || order.status() == Status.REFUNDED) ? order : null;
    }

    private boolean exceedsFanLimit(long eventId, long fanId, int addedSeatCount) {
        Integer maxSeatsPerFan = getEvent(eventId).maxSeatsPerFan();
        BitSet seats = state.collectSeats(eventId, reservation -> reservation.ownerFanId() == fanId);
        return maxSeatsPerFan != null && seats.cardinality() + addedSeatCount > maxSeatsPerFan;
    }

    private BitSet collectSeats(long eventId, Status status) {
        return state.collectSeats(eventId, reservation -> reservation.status() == status);
    }

    private long computeTotalCents(Reservation order) {
        return order.seats().size() * getSection(order.id().eventId()).priceCents();
    }

    private SectionSpec getSection(long eventId) {
        return getEvent(eventId).sections().getFirst();
    }

    private CreateEventRequest getEvent(long eventId) {
        return Objects.requireNonNull(state.events().get(eventId));
    }

    private Step answerRead(Record value) {
        return new Step(Result.ok(value), state);
    }

    private Step rejectCall(Rejection rejection) {
        return new Step(Result.reject(rejection), state);
    }
}
