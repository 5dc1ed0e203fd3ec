package com.example.recipes;

import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;

/** The inventory that the recipes sell: a number of seats for each event. */
public final class Events {
    /** tourLimit is the number of seats that one fan can buy over all events of the tour. */
    public record Event(@PartitionId long eventId, String tour, int tourLimit, int freeSeatCount) {}

    static final PartitionKind EVENT = PartitionKind.define("event");
    public static final Table<Event> EVENTS = Table.define(1, "events", EVENT, Event.class);

    public static final TransactionFunction<Event, Empty> CREATE_EVENT = TransactionFunction.define(
                    "createEvent", Event.class, Empty.class)
            .homeIn(EVENT, Event::eventId)
            .rejectWith(Rejection.class)
            .writes((context, event) -> {
                if (context.get(EVENTS, event.eventId()) != null) {
                    return Result.reject(Rejection.ALREADY_EXISTS);
                }
                context.put(EVENTS, event);
                return Result.ok();
            });

    private Events() {}

    /** Returns false if the event does not exist or has too few seats. A negative seatCount releases seats. */
    static boolean tryTakeSeats(TransactionContext context, long eventId, int seatCount) {
        Event event = context.get(EVENTS, eventId);
        if (event == null || event.freeSeatCount() < seatCount) {
            return false;
        }
        context.put(EVENTS, new Event(eventId, event.tour(), event.tourLimit(), event.freeSeatCount() - seatCount));
        return true;
    }

    static void requireSeatCount(int seatCount) {
        if (seatCount < 1 || seatCount > 100) {
            throw new InvalidArgumentException("seatCount=" + seatCount + " is outside 1..100");
        }
    }
}
