package io.hotshard.ticketing;

import io.hotshard.api.InvalidArgumentException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The arguments of createEvent. saleStartsAt is in milliseconds since the epoch. */
public record CreateEventRequest(
        long eventId,
        List<SectionSpec> sections,
        @Nullable Long saleStartsAt,
        @Nullable Integer maxSeatsPerFan,
        @Nullable Long holdTimeoutMs) {
    public CreateEventRequest {
        Arguments.requireRange("sections.length", sections.size(), 1, TicketingLimits.MAX_SECTIONS_PER_EVENT);
        long seatCount = 0;
        Set<String> names = new HashSet<>();
        for (SectionSpec section : sections) {
            seatCount += section.getSeatCount();
            if (!names.add(section.name())) {
                throw new InvalidArgumentException("sections repeats name=" + section.name());
            }
        }
        Arguments.requireRange("seat count of sections", seatCount, 1, TicketingLimits.MAX_NEW_SEATS);
        Arguments.requireRangeIfPresent("saleStartsAt", saleStartsAt, 0, Long.MAX_VALUE);
        Arguments.requireRangeIfPresent("maxSeatsPerFan", maxSeatsPerFan, 1, Integer.MAX_VALUE);
        Arguments.requireRangeIfPresent("holdTimeoutMs", holdTimeoutMs, 1, TicketingLimits.MAX_HOLD_TIMEOUT_MS);
    }

    public CreateEventRequest(long eventId, List<SectionSpec> sections) {
        this(eventId, sections, null, null, null);
    }
}
