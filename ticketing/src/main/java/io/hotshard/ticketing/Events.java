package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.EVENTS;
import static io.hotshard.ticketing.Tables.SECTIONS;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The functions that create, extend and summarize events. */
final class Events {
    private static final long DEFAULT_HOLD_TIMEOUT_MS = 10 * 60 * 1000;

    private Events() {}

    static Result<EventSize> createEvent(TransactionContext context, CreateEventRequest request) {
        if (context.get(EVENTS, request.eventId()) != null) {
            return Rejection.EVENT_EXISTS.toResult();
        }
        Event.Settings settings = new Event.Settings(
                Objects.requireNonNullElse(request.saleStartsAt(), 0L),
                Objects.requireNonNullElse(request.maxSeatsPerFan(), 0),
                Objects.requireNonNullElse(request.holdTimeoutMs(), DEFAULT_HOLD_TIMEOUT_MS));
        return appendSections(context, Event.createEmpty(request.eventId(), settings), request.sections());
    }

    static Result<EventSize> addSection(TransactionContext context, AddSectionRequest request) {
        Event event = context.get(EVENTS, request.eventId());
        if (event == null) {
            return Rejection.EVENT_NOT_FOUND.toResult();
        }
        if (event.cancelled()) {
            return Rejection.SALE_NOT_OPEN.toResult();
        }
        int seatCount = event.seatCount() + request.section().getSeatCount();
        Arguments.requireRange("seat count with section", seatCount, 1, TicketingLimits.MAX_SEATS_PER_EVENT);
        Arguments.requireRange("section count", event.sectionCount() + 1L, 1, TicketingLimits.MAX_SECTIONS_PER_EVENT);
        return appendSections(context, event, List.of(request.section()));
    }

    static Result<Availability> getAvailability(TransactionContext context, EventRequest request) {
        Event event = context.get(EVENTS, request.eventId());
        if (event == null) {
            return Rejection.EVENT_NOT_FOUND.toResult();
        }
        return Result.ok(
                new Availability(event.getFreeCount(), event.heldCount(), event.soldCount(), event.revenueCents()));
    }

    /** Returns the event of an existing order or hold. */
    static Event requireEvent(TransactionContext context, long eventId) {
        Event event = context.get(EVENTS, eventId);
        if (event == null) {
            throw new IllegalStateException("eventId=" + eventId + " has orders or holds but no event row");
        }
        return event;
    }

    private static Result<EventSize> appendSections(TransactionContext context, Event event, List<SectionSpec> specs) {
        List<Section> sections = new ArrayList<>();
        int seatCount = event.seatCount();
        for (SectionSpec spec : specs) {
            Section section = Section.create(context, event.eventId(), seatCount, spec);
            if (section == null) {
                return Rejection.SECTION_EXISTS.toResult();
            }
            context.put(SECTIONS, section);
            sections.add(section);
            seatCount = section.layout().endSeat();
        }
        new SeatInventory(context, event).appendSections(sections);
        return Result.ok(new EventSize(seatCount));
    }
}
