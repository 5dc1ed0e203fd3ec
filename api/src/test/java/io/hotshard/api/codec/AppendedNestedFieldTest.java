package io.hotshard.api.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.PartitionId;
import io.hotshard.api.Since;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class AppendedNestedFieldTest {
    record OldSeat(int row) {}

    record OldSection(String name, @Nullable OldSeat best) {}

    record OldEvent(@PartitionId long id, List<OldSection> sections, OldSeat stage, long price) {}

    record Seat(int row, @Since(2) @Nullable String label) {}

    record Section(
            String name,
            @Nullable Seat best,
            @Since(3) @Nullable List<Seat> boxes) {}

    record Event(
            @PartitionId long id,
            List<Section> sections,
            Seat stage,
            long price,
            @Since(4) @Nullable Long fee) {}

    record Unordered(long id, @Since(2) long first, long second) {}

    private static final OldSection OLD_FLOOR = new OldSection("floor", new OldSeat(3));
    private static final OldSection OLD_ROOF = new OldSection("roof", null);
    private static final OldEvent OLD_EVENT = new OldEvent(1, List.of(OLD_FLOOR, OLD_ROOF), new OldSeat(9), 70);
    private static final Section FLOOR = new Section("floor", new Seat(3, "front"), List.of(new Seat(4, "box")));
    private static final Section ROOF = new Section("roof", null, List.of(new Seat(5, null), new Seat(6, "top")));
    private static final Event EVENT = new Event(1, List.of(FLOOR, ROOF), new Seat(9, "main"), 70, 5L);
    private static final Event DEFAULT_EVENT = new Event(
            1,
            List.of(new Section("floor", new Seat(3, null), null), new Section("roof", null, null)),
            new Seat(9, null),
            70,
            null);

    @Test
    void exchangesResultsBetweenVersions() {
        byte[] bytes = encodeValue(Codecs.getCodec(Event.class), EVENT);
        byte[] oldBytes = encodeValue(Codecs.getCodec(OldEvent.class), OLD_EVENT);

        assertEquals(EVENT, Codecs.getCodec(Event.class).decode(new ByteReader(bytes)));
        assertEquals(OLD_EVENT, Codecs.getCodec(OldEvent.class).decode(new ByteReader(bytes)));
        assertEquals(DEFAULT_EVENT, Codecs.getCodec(Event.class).decode(new ByteReader(oldBytes)));
    }

    @Test
    void encodesAbsentArgumentsAsTrailingZeros() {
        Codec<Event> codec = Codecs.getArgumentCodec(Event.class);
        Codec<OldEvent> oldCodec = Codecs.getArgumentCodec(OldEvent.class);
        byte[] bytes = encodeValue(codec, DEFAULT_EVENT);
        byte[] oldBytes = encodeValue(oldCodec, OLD_EVENT);

        assertArrayEquals(Arrays.copyOf(oldBytes, bytes.length), bytes);
        assertEquals(DEFAULT_EVENT, codec.decode(new ByteReader(oldBytes)));
        assertEquals(OLD_EVENT, oldCodec.decode(new ByteReader(bytes)));
        assertThrows(MalformedDataException.class, () -> oldCodec.decode(new ByteReader(encodeValue(codec, EVENT))));
        assertThrows(
                MalformedDataException.class,
                () -> codec.decode(new ByteReader(Arrays.copyOf(oldBytes, oldBytes.length - 2))));
    }

    @Test
    void keepsFieldsOfElementsThatOldVersionLeavesUnchanged() {
        assertEquals(EVENT, rewriteRow(OLD_EVENT.sections()));
        assertEquals(
                List.of(ROOF, FLOOR), rewriteRow(List.of(OLD_ROOF, OLD_FLOOR)).sections());
        assertEquals(new Event(1, List.of(), EVENT.stage(), 70, 5L), rewriteRow(List.of()));
        assertEquals(
                List.of(new Section("pit", new Seat(3, null), null), ROOF),
                rewriteRow(List.of(new OldSection("pit", new OldSeat(3)), OLD_ROOF))
                        .sections());
    }

    @Test
    void givesNoElementTheFieldsOfAnEqualOneThatOldVersionHasRemoved() {
        Section unlabeled = new Section("floor", new Seat(3, null), ROOF.boxes());
        Section withDefaults = new Section("floor", new Seat(3, null), null);

        assertEquals(List.of(withDefaults), rewriteSections(List.of(FLOOR, unlabeled), List.of(OLD_FLOOR)));
        assertEquals(List.of(withDefaults), rewriteSections(List.of(unlabeled, FLOOR), List.of(OLD_FLOOR)));
    }

    @Test
    void keepsFieldsOfEqualElementsUnlessTheyAreAmbiguous() {
        List<Section> sections = List.of(FLOOR, new Section("floor", new Seat(3, "back"), null));

        assertEquals(sections, rewriteSections(sections, List.of(OLD_FLOOR, OLD_FLOOR)));
        assertEquals(List.of(ROOF), rewriteSections(List.of(ROOF, ROOF), List.of(OLD_ROOF)));
        assertEquals(
                List.of(ROOF, new Section("roof", null, null)),
                rewriteSections(List.of(ROOF), List.of(OLD_ROOF, OLD_ROOF)));
    }

    @Test
    void givesNoElementTheFieldsOfOneToWhichOldVersionHasMadeItEqual() {
        Section withDefaults = new Section("roof", null, null);

        assertEquals(
                List.of(withDefaults, withDefaults),
                rewriteSections(List.of(FLOOR, ROOF), List.of(OLD_ROOF, OLD_ROOF)));
    }

    @Test
    void readsRowOfOldVersion() {
        ByteWriter row = new ByteWriter();
        Codecs.getRowCodec(OldEvent.class).encodeValue(OLD_EVENT, row);

        assertEquals(
                DEFAULT_EVENT, Codecs.getRowCodec(Event.class).decodeRow(1, 0, 0, new ByteReader(row.toByteArray())));
    }

    @Test
    void refusesDecreasingRevisions() {
        Exception error = assertThrows(IllegalArgumentException.class, () -> Codecs.getCodec(Unordered.class));

        assertEquals(
                "Unordered.second follows a component with @Since(2), so it needs at least that", error.getMessage());
    }

    private static List<Section> rewriteSections(List<Section> storedSections, List<OldSection> sections) {
        return rewriteRow(new Event(1, storedSections, EVENT.stage(), 70, 5L), sections)
                .sections();
    }

    private static Event rewriteRow(List<OldSection> sections) {
        return rewriteRow(EVENT, sections);
    }

    /** Returns event after the old version has replaced its sections, and has kept the bytes that it does not know. */
    private static Event rewriteRow(Event event, List<OldSection> sections) {
        RowCodec<Event> codec = Codecs.getRowCodec(Event.class);
        RowCodec<OldEvent> oldCodec = Codecs.getRowCodec(OldEvent.class);
        ByteWriter row = new ByteWriter();
        codec.encodeValue(event, row);
        assertTrue(row.getLength() <= codec.measureMaxBytes(event));
        ByteReader reader = new ByteReader(row.toByteArray());
        List<OldSection> expectedSections = event.sections().stream()
                .map(section -> section.name().equals("floor") ? OLD_FLOOR : OLD_ROOF)
                .toList();
        assertEquals(new OldEvent(1, expectedSections, OLD_EVENT.stage(), 70), oldCodec.decodeRow(1, 0, 0, reader));
        row.clear();
        oldCodec.encodeValue(new OldEvent(1, sections, OLD_EVENT.stage(), OLD_EVENT.price()), row);
        row.writeBytes(reader.readBytes(reader.getRemainingBytes()));
        return codec.decodeRow(1, 0, 0, new ByteReader(row.toByteArray()));
    }

    private static <T> byte[] encodeValue(Codec<T> codec, T value) {
        ByteWriter writer = new ByteWriter();
        codec.encode(value, writer);
        return writer.toByteArray();
    }
}
