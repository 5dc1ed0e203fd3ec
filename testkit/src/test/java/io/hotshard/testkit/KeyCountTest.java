package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.application.TestCluster;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class KeyCountTest implements Application {
    record Venue(@PartitionId long venueId) {}

    record Section(@PartitionId long venueId, @Key int sectionIndex) {}

    record Seat(
            @PartitionId long venueId,
            @Key int sectionIndex,
            @Key int seatIndex) {}

    record Request(int accessIndex) {}

    private static final long VENUE_ID = 1;
    private static final PartitionKind VENUE = PartitionKind.define("venue");
    private static final Table<Venue> VENUES = Table.defineLendable(1, "venues", VENUE, Venue.class);
    private static final Table<Section> SECTIONS = Table.defineLendable(2, "sections", VENUE, Section.class);
    private static final Table<Seat> SEATS = Table.defineLendable(3, "seats", VENUE, Seat.class);
    private static final List<Consumer<TransactionContext>> INVALID_ACCESSES = List.of(
            context -> context.delete(SECTIONS, VENUE_ID),
            context -> context.delete(SEATS, VENUE_ID, 0),
            context -> context.delete(SECTIONS, VENUE_ID, 0, 0),
            context -> context.get(SEATS, VENUE_ID),
            context -> context.get(VENUES, VENUE_ID, 0),
            context -> context.get(SECTIONS, VENUE_ID, 0, 0),
            context -> context.prefetch(SECTIONS, VENUE_ID),
            context -> context.prefetch(SEATS, VENUE_ID, 0),
            context -> context.prefetch(VENUES, VENUE_ID, 0, 0),
            context -> context.scan(VENUES, VENUE_ID, 0, 10),
            context -> context.scan(SECTIONS, VENUE_ID, 0, 1, 10));
    private static final TransactionFunction<Request, Empty> ACCESS = TransactionFunction.define(
                    "access", Request.class, Empty.class)
            .homeIn(VENUE, _ -> VENUE_ID)
            .writes((context, request) -> {
                context.put(VENUES, new Venue(VENUE_ID));
                INVALID_ACCESSES.get(request.accessIndex()).accept(context);
                return Result.ok();
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(VENUES, SECTIONS, SEATS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(ACCESS);
    }

    @Test
    void failsEveryAccessWithWrongNumberOfKeys() {
        try (TestCluster cluster = TestCluster.startCluster(this)) {
            for (int accessIndex = 0; accessIndex < INVALID_ACCESSES.size(); accessIndex++) {
                Request request = new Request(accessIndex);
                HotshardException error =
                        assertThrows(HotshardException.class, () -> cluster.call(ACCESS, request), request::toString);
                assertEquals(ErrorCode.FUNCTION_FAILED, error.getErrorCode());
                assertTrue(error.getMessage().contains("@Key components"), error.getMessage());
            }
            assertEquals(List.of(), cluster.readTable(VENUES));
        }
    }
}
