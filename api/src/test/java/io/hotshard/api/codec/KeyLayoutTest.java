package io.hotshard.api.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Since;
import io.hotshard.api.Table;
import io.hotshard.api.schema.Schema;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ArrayRecordComponent")
final class KeyLayoutTest {
    record Alias(@PartitionId String email, @Key String name, long fanId) {}

    record Session(
            @PartitionId long fanId,
            @Key UUID sessionId,
            @Nullable UUID parentId) {}

    record Scan(
            @Key byte[] barcode,
            int gate,
            @PartitionId UUID eventId,
            @Key int attempt) {}

    record Line(int quantity, @Since(1) String note) {}

    record Cart(
            List<Line> lines,
            @PartitionId byte[] token,
            @Key UUID cartId,
            @Key String label) {}

    private static final UUID ID = UUID.fromString("f81d4fae-7dec-11d0-a765-00a0c91e6bf6");

    /** The digest of "abc" is the test vector of FIPS 180. */
    @Test
    void keepsTheStoredFormat() {
        RowCodec<Alias> codec = Codecs.getRowCodec(Alias.class);
        Alias row = new Alias("abc", "abc", 1);

        assertEquals(0xba7816bf8f01cfeaL, codec.getPartitionId(row));
        assertEquals(0xba7816bf8f01cfeaL, codec.getFirstKey(row));
        assertEquals(0x414140de5dae2223L, codec.getSecondKey(row));
        assertArrayEquals(new byte[] {8, 3, 'a', 'b', 'c', 3, 'a', 'b', 'c', 2}, encodeValue(codec, row));
        assertEquals(PartitionKind.computePartitionId("AQID"), PartitionKind.computePartitionId(new byte[] {1, 2, 3}));
        assertEquals(PartitionKind.computePartitionId(ID.toString()), PartitionKind.computePartitionId(ID));
    }

    @Test
    void decodesEveryCombinationOfKeyTypes() {
        checkRoundTrip(Alias.class, new Alias("", "é".repeat(127) + "?", -5));
        checkRoundTrip(Session.class, new Session(-7, ID, ID));
        checkRoundTrip(Scan.class, new Scan(new byte[255], 3, ID, -2));
        checkRoundTrip(Cart.class, new Cart(List.of(new Line(2, "gift")), new byte[0], ID, "😀"));
    }

    @Test
    void ordersAUuidKeyLikeItsText() {
        RowCodec<Session> codec = Codecs.getRowCodec(Session.class);
        Random random = new Random(1);
        List<Session> rows = Stream.generate(() ->
                        new Session(1, new UUID((long) random.nextInt(4) << 62, random.nextLong()), null))
                .limit(100)
                .toList();

        assertEquals(
                rows.stream()
                        .sorted(Comparator.comparing(row -> row.sessionId().toString()))
                        .toList(),
                rows.stream()
                        .sorted(Comparator.comparingLong(codec::getFirstKey).thenComparingLong(codec::getSecondKey))
                        .toList());
    }

    @Test
    void refusesAKeyThatCannotBeStored() {
        RowCodec<Alias> codec = Codecs.getRowCodec(Alias.class);

        assertEquals(
                "Alias.name has 256 bytes; the limit of a key is 255",
                assertThrows(
                                InvalidArgumentException.class,
                                () -> encodeValue(codec, new Alias("", "é".repeat(128), 1)))
                        .getMessage());
        assertThrows(InvalidArgumentException.class, () -> codec.getPartitionId(new Alias("\uD800", "", 1)));
        assertThrows(
                InvalidArgumentException.class,
                () -> Codecs.getRowCodec(Scan.class).getFirstKey(new Scan(new byte[256], 0, ID, 0)));
    }

    @Test
    void digestsAnArrayAgainAfterItHasChanged() {
        RowCodec<Scan> codec = Codecs.getRowCodec(Scan.class);
        Scan row = new Scan(new byte[1], 0, ID, 0);
        long firstKey = codec.getFirstKey(row);

        row.barcode()[0] = 1;

        assertTrue(firstKey != codec.getFirstKey(row));
    }

    @Test
    void comparesAPartitionWithItsJsonString() {
        ByteReader value = new ByteReader(encodeValue(Codecs.getRowCodec(Scan.class), new Scan(new byte[1], 0, ID, 0)));
        KeyLayout layout = KeyLayout.getLayout(Scan.class);

        assertFalse(layout.isInOtherPartition(value, ID.toString()));
        assertFalse(layout.isInOtherPartition(value, null));
        assertTrue(layout.isInOtherPartition(value, new UUID(0, 0).toString()));
    }

    private static <R extends Record> void checkRoundTrip(Class<R> rowType, R row) {
        Table<R> table = Table.define(1, "rows", PartitionKind.define("kind"), rowType);
        RowCodec<R> codec = table.getRowCodec();
        byte[] value = encodeValue(codec, row);
        EncodedKey key = new EncodedKey();
        table.getKeyLayout().encodeKey(codec.getKey(row), key);
        ByteWriter originals = new ByteWriter();
        key.writeOriginals(originals);
        ByteReader reader = new ByteReader(value);

        R decoded = codec.decodeRow(key.getPartitionId(), key.getFirstKey(), key.getSecondKey(), reader);

        assertFalse(reader.hasRemaining());
        assertArrayEquals(codec.getKey(row), codec.getKey(decoded));
        assertArrayEquals(value, encodeValue(codec, decoded));
        assertFalse(key.collidesWithRow(new ByteReader(value)));
        assertTrue(value.length <= codec.measureMaxBytes(row));
        boolean hasOriginals = Schema.describeTable(table).hasOriginalKeys();
        assertEquals(hasOriginals ? OriginalKeys.measurePrefix(new ByteReader(value)) : 0, originals.getLength());
    }

    private static <R> byte[] encodeValue(RowCodec<R> codec, R row) {
        ByteWriter writer = new ByteWriter();
        codec.encodeValue(row, writer);
        return writer.toByteArray();
    }
}
