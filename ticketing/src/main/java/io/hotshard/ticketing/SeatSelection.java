package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.EVENTS;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;
import java.util.Objects;

/** Free seats that satisfy a request. Selecting them reads only the event's rows and does not take them. */
record SeatSelection(SeatInventory inventory, int[] seats, long totalCents) {
    /** Returns the seats for request, or the rejection that purchases and holds have in common. */
    static Result<SeatSelection> selectSeats(TransactionContext context, SeatRequest request) {
        Event event = context.get(EVENTS, request.eventId());
        if (event == null) {
            return Rejection.EVENT_NOT_FOUND.toResult();
        }
        if (!event.isSaleOpen(context.getTimeMs())) {
            return Rejection.SALE_NOT_OPEN.toResult();
        }
        int[] namedSeats = request.seats();
        return namedSeats != null
                ? selectNamedSeats(new SeatInventory(context, event), request, namedSeats)
                : selectBestSeats(context, event, request);
    }

    void takeSeats(SeatState newState) {
        inventory.changeSeats(seats, totalCents, SeatState.FREE, newState);
    }

    private static Result<SeatSelection> selectNamedSeats(SeatInventory inventory, SeatRequest request, int[] seats) {
        long totalCents = 0;
        for (int seat : seats) {
            if (!inventory.isFree(seat)) {
                return Rejection.SEAT_UNAVAILABLE.toResult();
            }
            long priceCents = inventory.getLayout(seat).priceCents();
            if (!request.acceptsPrice(priceCents)) {
                return Rejection.PRICE_EXCEEDED.toResult();
            }
            totalCents += priceCents;
        }
        return Result.ok(new SeatSelection(inventory, seats, totalCents));
    }

    private static Result<SeatSelection> selectBestSeats(TransactionContext context, Event event, SeatRequest request) {
        SeatInventory inventory = new SeatInventory(context, event);
        String sectionName = request.section();
        if (sectionName == null) {
            return selectInRange(inventory, request, 0, event.seatCount());
        }
        Section section = Section.findByName(context, event.eventId(), sectionName);
        if (section == null) {
            return Rejection.SECTION_NOT_FOUND.toResult();
        }
        return selectInRange(
                inventory, request, section.firstSeat(), section.layout().endSeat());
    }

    private static Result<SeatSelection> selectInRange(
            SeatInventory inventory, SeatRequest request, int fromSeat, int endSeat) {
        int quantity = Objects.requireNonNull(request.quantity());
        int firstSeat = inventory.findFreeRun(fromSeat, quantity);
        while (firstSeat < endSeat) {
            SeatLayout layout = inventory.getLayout(firstSeat);
            if (request.acceptsPrice(layout.priceCents())) {
                int[] seats = new int[quantity];
                for (int i = 0; i < quantity; i++) {
                    seats[i] = firstSeat + i;
                }
                return Result.ok(new SeatSelection(inventory, seats, quantity * layout.priceCents()));
            }
            firstSeat = inventory.findFreeRun(layout.endSeat(), quantity);
        }
        return Rejection.SOLD_OUT.toResult();
    }
}
