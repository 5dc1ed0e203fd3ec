package io.hotshard.api.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Key;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.PartitionId;
import java.io.IOException;
import java.io.InputStream;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

@SuppressWarnings("UnusedVariable") // Generated code reads the components.
class CodecsTest {
    private enum Color {
        RED,
        GREEN
    }

    private record Point(int x, @Nullable Long y) {}

    private record Sample(
            boolean flag,
            int count,
            long amount,
            double ratio,
            String text,
            Color color,
            Point point,
            List<List<Point>> grid,
            List<@Nullable String> labels,
            @Nullable Boolean optionalFlag,
            @Nullable Integer optionalCount,
            @Nullable Double optionalRatio,
            @Nullable Point optionalPoint) {}

    record ArraySample(byte[] bytes, int[] ints, long[] longs, int @Nullable [] optionalInts) {}

    record Row(
            String name,
            @Key int firstKey,
            @PartitionId long ownerId,
            @Key long secondKey,
            long amount) {}

    private static final Sample SAMPLE = new Sample(
            true,
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            -0.25,
            "Zürich 🎫",
            Color.GREEN,
            new Point(-1, Long.MIN_VALUE),
            List.of(List.of(), List.of(new Point(1, null), new Point(2, 3L))),
            Arrays.asList("a", null),
            false,
            7,
            1.5,
            null);

    record Shape(Color color, List<Point> points, @Nullable String name) {}

    enum VideoCodec {
        AV1
    }

    record Video(VideoCodec codec) {}

    @Test
    void encodesRecordWhoseComponentIsNamedLikeItsCodec() {
        Video video = new Video(VideoCodec.AV1);
        assertEquals(video, Codecs.getCodec(Video.class).decode(new ByteReader(encode(video))));
    }

    @Test
    void refusesUnpairedSurrogate() {
        for (String name : List.of("a" + Character.MIN_HIGH_SURROGATE, Character.MIN_LOW_SURROGATE + "a")) {
            assertThrows(InvalidArgumentException.class, () -> encode(new Shape(Color.GREEN, List.of(), name)));
        }
    }

    @Test
    void roundTripsEveryComponentType() {
        assertEquals(SAMPLE, decode(Codecs.getCodec(Sample.class), encode(SAMPLE)));
        assertEquals(SAMPLE, decode(Codecs.getArgumentCodec(Sample.class), encode(SAMPLE)));
        assertEquals(new Empty(), decode(Codecs.getCodec(Empty.class), encode(new Empty())));

        ArraySample expected = new ArraySample(
                new byte[] {-1, 0}, new int[] {Integer.MAX_VALUE, -5}, new long[] {Long.MIN_VALUE, 9}, null);
        ArraySample actual = decode(Codecs.getCodec(ArraySample.class), encode(expected));
        assertArrayEquals(expected.bytes(), actual.bytes());
        assertArrayEquals(expected.ints(), actual.ints());
        assertArrayEquals(expected.longs(), actual.longs());
        assertNull(actual.optionalInts());
    }

    @Test
    void roundTripsIntArraysThroughWriterWithoutCapacity() {
        Codec<ArraySample> codec = Codecs.getCodec(ArraySample.class);
        for (int length : new int[] {0, 1, 127, 128, 20_000}) {
            int[] expectedInts = new int[length];
            Arrays.setAll(expectedInts, index -> Integer.MIN_VALUE + index);
            ByteWriter writer = new ByteWriter(0);

            codec.encode(new ArraySample(new byte[0], expectedInts, new long[] {7}, expectedInts), writer);

            ArraySample actual = decode(codec, writer.toByteArray());
            assertArrayEquals(expectedInts, actual.ints(), "length=" + length);
            assertArrayEquals(new long[] {7}, actual.longs(), "length=" + length);
            assertArrayEquals(expectedInts, actual.optionalInts(), "length=" + length);
        }
    }

    @Test
    void namesIntArrayThatIsNull() {
        ArraySample sample = new ArraySample(new byte[0], null, new long[0], null);

        Exception error = assertThrows(IllegalArgumentException.class, () -> encode(sample));

        assertEquals("ArraySample.ints is null but not @Nullable", error.getMessage());
    }

    @Test
    void measuresOnlyValuesThatSurviveEncoding() {
        Codec<Shape> codec = Codecs.getCodec(Shape.class);
        List<Point> points = List.of(new Point(Integer.MIN_VALUE, Long.MIN_VALUE), new Point(0, null));
        for (String name : new String[] {
            null, "a".repeat(500), "€".repeat(500), Character.toString(0x1F3AB).repeat(500)
        }) {
            Shape shape = new Shape(Color.GREEN, points, name);
            long byteCount = codec.measureMaxBytes(shape);
            assertTrue(byteCount >= encode(shape).length && byteCount < 2200, "byteCount=" + byteCount);
        }
        for (Shape shape : List.of(
                new Shape(Color.GREEN, new ArrayList<>(points), null),
                new Shape(Color.GREEN, Collections.unmodifiableList(new ArrayList<>(points)), null),
                new Shape(Color.GREEN, Stream.of((Point) null).toList(), null),
                new Shape(Color.GREEN, points, "unpaired" + Character.MIN_SURROGATE))) {
            assertTrue(codec.measureMaxBytes(shape) >= Codec.UNMEASURABLE, shape.toString());
        }
        ArraySample arrays = new ArraySample(new byte[500], new int[500], new long[500], null);
        Arrays.fill(arrays.ints(), Integer.MIN_VALUE);
        assertEquals(
                encode(arrays).length + 50.0,
                (double) Codecs.getCodec(ArraySample.class).measureMaxBytes(arrays),
                50);
        assertThrows(IllegalArgumentException.class, () -> codec.measureMaxBytes(new Shape(null, points, null)));
    }

    @Test
    void reusesSizeBoundOnlyIfNoComponentCanHaveGrown() {
        Codec<Shape> codec = Codecs.getCodec(Shape.class);
        List<Point> points = List.of(new Point(1, null));
        Shape shape = new Shape(Color.GREEN, points, "name");
        assertTrue(codec.hasSameMaxBytes(new Shape(Color.RED, points, "name"), shape));
        assertTrue(codec.hasSameMaxBytes(new Shape(Color.GREEN, points, null), shape));
        assertFalse(codec.hasSameMaxBytes(shape, new Shape(Color.GREEN, points, null)));
        assertFalse(codec.hasSameMaxBytes(new Shape(Color.GREEN, points, "nam€"), shape));
        assertFalse(codec.hasSameMaxBytes(new Shape(Color.GREEN, new ArrayList<>(points), "name"), shape));
        assertThrows(IllegalArgumentException.class, () -> codec.hasSameMaxBytes(new Shape(null, points, null), shape));

        Codec<ArraySample> arrayCodec = Codecs.getCodec(ArraySample.class);
        ArraySample arrays = new ArraySample(new byte[1], new int[1], new long[1], new int[1]);
        assertTrue(arrayCodec.hasSameMaxBytes(arrayCodec.copyValue(arrays), arrays));
        for (ArraySample longerArrays : List.of(
                new ArraySample(new byte[2], new int[1], new long[1], new int[1]),
                new ArraySample(new byte[1], new int[2], new long[1], new int[1]),
                new ArraySample(new byte[1], new int[1], new long[2], new int[1]),
                new ArraySample(new byte[1], new int[1], new long[1], new int[2]))) {
            assertFalse(arrayCodec.hasSameMaxBytes(longerArrays, arrays));
        }
    }

    @Test
    void copiesOnlyPrimitiveIntegerComponents() {
        record Request(long id, String name, @Nullable Long limit, int count) {}
        long[] integers = new long[2];

        assertEquals(2, Codecs.getCodec(Request.class).copyIntegers(new Request(7, "", 8L, -9), integers));
        assertArrayEquals(new long[] {7, -9}, integers);
    }

    @Test
    void copiesNestedArraysAndLists() {
        record Samples(Point point, List<ArraySample> samples) {}
        ArraySample arrays = new ArraySample(new byte[1], new int[1], new long[1], new int[1]);
        Samples original = new Samples(new Point(1, null), new ArrayList<>(List.of(arrays)));
        byte[] expectedBytes = encode(original);

        Samples copy = Codecs.getCodec(Samples.class).copyValue(original);
        arrays.bytes()[0]++;
        arrays.ints()[0]++;
        arrays.longs()[0]++;
        arrays.optionalInts()[0]++;
        original.samples().clear();

        assertArrayEquals(expectedBytes, encode(copy));
        assertSame(original.point(), copy.point());
    }

    @Test
    void roundTripsVariableWidthIntegersOfEveryLength() {
        for (int bitCount = 0; bitCount <= Long.SIZE; bitCount++) {
            long value = bitCount == 0 ? 0 : (0xB6DB_1234_9ACF_5E71L >>> (Long.SIZE - bitCount));
            ByteWriter writer = new ByteWriter(1);
            writer.writeVarLong(value);
            int length = writer.getLength();
            assertEquals(Math.max(1, (bitCount + 6) / 7), length, "bitCount=" + bitCount);
            assertEquals(value, new ByteReader(writer.toByteArray()).readVarLong());

            writer.writeLong(-1);
            ByteReader reader = new ByteReader(writer.toByteArray());
            assertEquals(value, reader.readVarLong());
            assertEquals(-1, reader.readLong());
            ByteReader truncated = new ByteReader(writer.toByteArray(), 0, length - 1);
            assertThrows(MalformedDataException.class, truncated::readVarLong);
        }
    }

    @Test
    void keepsStorageFormat() {
        record Stored(boolean flag, int count, String text, Color color, List<Point> points) {}
        Stored stored = new Stored(true, -65, "ab", Color.GREEN, List.of(new Point(1, 2L)));
        assertEquals("0181010261620101020104", HexFormat.of().formatHex(encode(stored)));
    }

    @Test
    void omitsKeysFromRowValue() {
        RowCodec<Row> codec = Codecs.getRowCodec(Row.class);
        Row row = new Row("a", -3, 42, Long.MIN_VALUE, 1);
        ByteWriter writer = new ByteWriter();
        codec.encodeValue(row, writer);
        assertArrayEquals(new byte[] {1, 'a', 2}, writer.toByteArray());
        assertEquals(42, codec.getPartitionId(row));
        assertEquals(-3, codec.getFirstKey(row));
        assertEquals(Long.MIN_VALUE, codec.getSecondKey(row));
        assertEquals(row, codec.decodeRow(42, -3, Long.MIN_VALUE, new ByteReader(writer.toByteArray())));
    }

    @Test
    void returnsZeroForUndeclaredKeys() {
        record Singleton(@PartitionId long ownerId) {}
        RowCodec<Singleton> codec = Codecs.getRowCodec(Singleton.class);
        assertEquals(0, codec.getFirstKey(new Singleton(5)));
        assertEquals(0, codec.getSecondKey(new Singleton(5)));
    }

    @Test
    void decodesOlderAndNewerVersions() {
        record Version1(long id) {}
        record Version2(
                long id,
                int count,
                String text,
                List<Point> points,
                Point point,
                @Nullable Color color) {}
        Version2 padded = new Version2(7, 0, "", List.of(), new Point(0, null), null);
        assertEquals(padded, decode(Codecs.getCodec(Version2.class), encode(new Version1(7))));
        assertEquals(new Version1(7), decode(Codecs.getCodec(Version1.class), encode(padded)));
    }

    @Test
    void rejectsTruncatedAndOverlongArguments() {
        record Arguments(
                long id, List<Point> points, @Nullable String note) {}
        Codec<Arguments> codec = Codecs.getArgumentCodec(Arguments.class);
        Arguments arguments = new Arguments(300, List.of(new Point(1, null)), null);
        byte[] bytes = encode(arguments);
        assertEquals(arguments, decode(codec, Arrays.copyOf(bytes, bytes.length - 1)));
        for (int length = 0; length < bytes.length - 1; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThrows(MalformedDataException.class, () -> decode(codec, prefix), "length=" + length);
        }
        byte[] extended = Arrays.copyOf(bytes, bytes.length + 2);
        assertEquals(arguments, decode(codec, extended), "absent optional components of a later version");
        extended[bytes.length + 1] = 1;
        assertThrows(MalformedDataException.class, () -> decode(codec, extended));
    }

    @Test
    void throwsOnlyMalformedDataExceptionForCorruptInput() {
        SplittableRandom random = new SplittableRandom(1);
        for (Record value : List.of(SAMPLE, new ArraySample(new byte[3], new int[3], new long[3], new int[3]))) {
            Codec<?> codec = Codecs.getCodec(value.getClass());
            int failureCount = 0;
            for (int trial = 0; trial < 20_000; trial++) {
                byte[] bytes = encode(value);
                for (int i = random.nextInt(6); i >= 0; i--) {
                    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
                }
                try {
                    codec.decode(new ByteReader(bytes, 0, 1 + random.nextInt(bytes.length)));
                } catch (MalformedDataException e) {
                    failureCount++;
                }
            }
            assertTrue(failureCount > 1_000 && failureCount < 20_000, "failureCount=" + failureCount);
        }
    }

    @Test
    void rejectsLengthBeyondInputBeforeAllocating() {
        record Longs(long[] values) {}
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(Integer.MAX_VALUE);
        assertThrows(MalformedDataException.class, () -> decode(Codecs.getCodec(Longs.class), writer.toByteArray()));
    }

    @Test
    void namesUnsupportedComponent() {
        record WithMap(Map<String, String> entries) {}
        record Tree(List<Tree> children) {}
        record Empties(List<Empty> values) {}
        record TextId(@OpaqueId String id) {}
        assertErrorNames("WithMap.entries", () -> Codecs.getCodec(WithMap.class));
        assertErrorNames("Tree.children", () -> Codecs.getCodec(Tree.class));
        assertErrorNames("Empties.values", () -> Codecs.getCodec(Empties.class));
        assertErrorNames("TextId.id", () -> Codecs.getCodec(TextId.class));
    }

    @Test
    void namesInvalidKeyComponent() {
        record IntPartition(@PartitionId int id) {}
        record TwoPartitions(
                @PartitionId long first, @PartitionId long second) {}
        record DoubleKey(@PartitionId long id, @Key double name) {}
        record OptionalKey(
                @PartitionId long id, @Key @Nullable String name) {}
        record ThreeKeys(
                @PartitionId long id,
                @Key int first,
                @Key int second,
                @Key int third) {}
        assertErrorNames("OptionalKey.name has both", () -> Codecs.getRowCodec(OptionalKey.class));
        assertErrorNames("Point has no @PartitionId", () -> Codecs.getRowCodec(Point.class));
        assertErrorNames("IntPartition.id", () -> Codecs.getRowCodec(IntPartition.class));
        assertErrorNames("TwoPartitions.second", () -> Codecs.getRowCodec(TwoPartitions.class));
        assertErrorNames("DoubleKey.name", () -> Codecs.getRowCodec(DoubleKey.class));
        assertErrorNames("ThreeKeys.third", () -> Codecs.getRowCodec(ThreeKeys.class));
    }

    @Test
    void namesNullInRequiredComponent() {
        record Names(List<String> values) {}
        assertErrorNames("Names.values is null", () -> encode(new Names(null)));
        assertErrorNames("Names.values has a null element", () -> encode(new Names(Arrays.asList("a", null))));
    }

    @Test
    void supportsRecordOfAnotherClassLoader() throws IOException {
        Class<? extends Record> foreignType = new CopyingClassLoader().copyClass(TopLevelRecord.class);
        assertNotSame(TopLevelRecord.class, foreignType);
        byte[] bytes = encode(new TopLevelRecord(5, "name"));
        Record decoded = decode(Codecs.getCodec(foreignType), bytes);
        assertEquals(foreignType, decoded.getClass());
        assertArrayEquals(bytes, encode(decoded));
    }

    private static final class CopyingClassLoader extends ClassLoader {
        CopyingClassLoader() {
            super(CodecsTest.class.getClassLoader());
        }

        Class<? extends Record> copyClass(Class<?> type) throws IOException {
            try (InputStream input = type.getResourceAsStream(type.getSimpleName() + ".class")) {
                byte[] classFile = input.readAllBytes();
                return defineClass(type.getName(), classFile, 0, classFile.length)
                        .asSubclass(Record.class);
            }
        }
    }

    record Quote(List<@Nullable Long> offers, long price) {}

    @Test
    void refusesListWhoseIteratorDiffersFromItsSize() {
        for (int iteratedCount : new int[] {1, 3}) {
            List<@Nullable Long> offers = new AbstractList<>() {
                @Override
                public int size() {
                    return 2;
                }

                @Override
                public Long get(int index) {
                    return 7L;
                }

                @Override
                public Iterator<@Nullable Long> iterator() {
                    return Collections.<@Nullable Long>nCopies(iteratedCount, 7L)
                            .iterator();
                }
            };
            Quote quote = new Quote(offers, 42);

            assertErrorNames("Quote.offers had size 2", () -> encode(quote));
            assertErrorNames(
                    "Quote.offers had size 2",
                    () -> Codecs.getCodec(Quote.class).copyValue(quote));
        }
    }

    private static void assertErrorNames(String expectedText, Executable action) {
        String message = assertThrows(IllegalArgumentException.class, action).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    @SuppressWarnings("unchecked")
    private static byte[] encode(Record value) {
        ByteWriter writer = new ByteWriter();
        Codecs.getCodec((Class<Record>) value.getClass()).encode(value, writer);
        return writer.toByteArray();
    }

    private static <T> T decode(Codec<T> codec, byte[] bytes) {
        return codec.decode(new ByteReader(bytes));
    }
}
