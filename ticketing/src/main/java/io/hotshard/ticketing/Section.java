package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.SECTIONS;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.TransactionContext;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A section, keyed by two hashes of its name with open addressing, since a key is a pair of integers. */
public record Section(
        @PartitionId long eventId,
        @Key int nameHash,
        @Key int nameChecksum,
        String name,
        int firstSeat,
        SeatLayout layout) {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Returns a section with an unused key, or null if the event has a section of that name. */
    static @Nullable Section create(TransactionContext context, long eventId, int firstSeat, SectionSpec spec) {
        SeatLayout layout = new SeatLayout(firstSeat + spec.getSeatCount(), spec.seatsPerRow(), spec.priceCents());
        for (int probeIndex = 0; ; probeIndex++) {
            long key = computeKey(spec.name(), probeIndex);
            Section section = findByKey(context, eventId, key);
            if (section == null) {
                return new Section(eventId, (int) (key >> 32), (int) key, spec.name(), firstSeat, layout);
            }
            if (section.name.equals(spec.name())) {
                return null;
            }
        }
    }

    /** No section is ever deleted, so an unused key ends the probe sequence. */
    static @Nullable Section findByName(TransactionContext context, long eventId, String name) {
        for (int probeIndex = 0; ; probeIndex++) {
            long key = computeKey(name, probeIndex);
            Section section = findByKey(context, eventId, key);
            if (section == null || section.name.equals(name)) {
                return section;
            }
        }
    }

    private static @Nullable Section findByKey(TransactionContext context, long eventId, long key) {
        int nameHash = (int) (key >> 32);
        int nameChecksum = (int) key;
        return context.get(SECTIONS, eventId, nameHash, nameChecksum);
    }

    /**
     * Returns nameHash in the high half and nameChecksum in the low half. Stored keys depend on this function. Later
     * probes hash name again, because linear probing would take quadratic time for many names with one first key.
     */
    private static long computeKey(String name, int probeIndex) {
        if (probeIndex == 0) {
            return ((long) name.hashCode() << 32) | Integer.toUnsignedLong(computeChecksum(name));
        }
        long hash = probeIndex * HASH_MULTIPLIER;
        for (int index = 0; index < name.length(); index++) {
            hash = (hash ^ name.charAt(index)) * HASH_MULTIPLIER;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    private static int computeChecksum(String name) {
        CRC32C checksum = new CRC32C();
        checksum.update(name.getBytes(StandardCharsets.UTF_8));
        return (int) checksum.getValue();
    }
}
