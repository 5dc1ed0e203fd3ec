package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.FAN_ORDERS;
import static io.hotshard.ticketing.Tables.ORDERS;
import static io.hotshard.ticketing.Tables.WALLETS;

import io.hotshard.api.Empty;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;
import java.util.List;
import java.util.stream.IntStream;

/** The bulk functions that write {@link PastSales}. They skip events and fans that exist, so a load can resume. */
final class PastSalesLoader {
    private PastSalesLoader() {}

    static Result<Empty> loadPastEvents(TransactionContext context, PastSalesRequest request) {
        PastSales sales = request.sales();
        int endIndex = request.firstIndex() + request.count();
        Arguments.requireRange("firstIndex + count", endIndex, 1, sales.eventCount());
        for (int eventIndex = request.firstIndex(); eventIndex < endIndex; eventIndex++) {
            long eventId = sales.getEventId(eventIndex);
            SectionSpec section = sales.createSection(eventIndex);
            if (Events.createEvent(context, new CreateEventRequest(eventId, List.of(section)))
                    .isOk()) {
                int[] seats = IntStream.range(0, section.getSeatCount()).toArray();
                new SeatInventory(context, Events.requireEvent(context, eventId))
                        .changeSeats(seats, seats.length * section.priceCents(), SeatState.FREE, SeatState.SOLD);
                sales.createEventOrders(eventIndex).forEach(order -> context.put(ORDERS, order));
            }
        }
        return Result.ok();
    }

    static Result<Empty> loadPastFans(TransactionContext context, PastSalesRequest request) {
        PastSales sales = request.sales();
        for (int fanIndex = request.firstIndex(); fanIndex < request.firstIndex() + request.count(); fanIndex++) {
            if (context.get(WALLETS, sales.getFanId(fanIndex)) == null) {
                List<Order> orders = sales.createFanOrders(fanIndex);
                context.put(WALLETS, sales.createWallet(fanIndex, orders));
                orders.forEach(order -> context.put(FAN_ORDERS, order.toFanOrder()));
            }
        }
        return Result.ok();
    }
}
