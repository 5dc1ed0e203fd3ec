package app;

import io.hotshard.api.*;
import java.util.List;

/** Numbers the seats of a venue. Its callers pass small counts, and it does not check them. */
public final class LayoutApplication implements Application {
    public record Layout(long venueId, int sectionCount, int rowCount, int seatCount) {}

    public record Venue(@PartitionId long venueId, int sectionCount) {}

    public record VenueKey(long venueId) {}

    static final PartitionKind VENUE = PartitionKind.define("venue");
    static final Table<Venue> VENUES = Table.define(1, "venues", VENUE, Venue.class);
    static final TransactionFunction<Layout, Empty> CREATE_VENUE = TransactionFunction.define("createVenue", Layout.class, Empty.class)
            .homeIn(VENUE, Layout::venueId)
            .writes((context, layout) -> {
                long[][][] seats = new long[layout.sectionCount()][layout.rowCount()][layout.seatCount()];
                context.put(VENUES, new Venue(layout.venueId(), seats.length));
                return Result.ok();
            });
    static final TransactionFunction<VenueKey, Venue> GET_VENUE = TransactionFunction.define("getVenue", VenueKey.class, Venue.class)
            .homeIn(VENUE, VenueKey::venueId)
            .reads((context, key) -> {
                Venue venue = context.get(VENUES, key.venueId());
                return Result.ok(venue == null ? new Venue(key.venueId(), 0) : venue);
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(VENUES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(CREATE_VENUE, GET_VENUE);
    }
}
