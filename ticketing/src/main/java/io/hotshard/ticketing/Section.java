package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.SECTIONS;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.TransactionContext;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A section, keyed by two independent hashes of its name, since a key is a pair of integers. */
public record Section(
        @PartitionId long eventId,
        @Key int nameHash,
        @Key int nameChecksum,
        String name,
        int firstSeat,
        SeatLayout layout) {
    static Section create(long eventId, int firstSeat, SectionSpec spec) {
        SeatLayout layout = new SeatLayout(firstSeat + spec.getSeatCount(), spec.seatsPerRow(), spec.priceCents());
        return new Section(
                eventId, spec.name().hashCode(), computeChecksum(spec.name()), spec.name(), firstSeat, layout);
    }

    static @Nullable Section findByName(TransactionContext context, long eventId, String name) {
        Section section = context.get(SECTIONS, eventId, name.hashCode(), computeChecksum(name));
        return section != null && section.name.equals(name) ? section : null;
    }

    private static int computeChecksum(String name) {
        CRC32C checksum = new CRC32C();
        checksum.update(name.getBytes(StandardCharsets.UTF_8));
        return (int) checksum.getValue();
    }
}
