package io.hotshard.api.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class VarLongTest {
    @Test
    void matchesLeb128AtEveryWidth() {
        SplittableRandom random = new SplittableRandom(1);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            checkValue(1L << shift);
            checkValue(-1L >>> shift);
            for (int count = 0; count < 20; count++) {
                checkValue(random.nextLong() >>> shift);
            }
        }
    }

    private static void checkValue(long value) {
        byte[] expected = encodeLeb128(value);
        ByteWriter writer = new ByteWriter(0);
        writer.writeVarLong(value);
        assertArrayEquals(expected, writer.toByteArray(), "value=" + value);

        // The reader loads a whole word only if the array has one.
        for (byte[] array : new byte[][] {expected, Arrays.copyOf(expected, 32)}) {
            ByteReader reader = new ByteReader(array, 0, expected.length);
            assertEquals(value, reader.readVarLong());
            assertFalse(reader.hasRemaining());
            assertThrows(MalformedDataException.class, new ByteReader(array, 0, expected.length - 1)::readVarLong);
        }
    }

    private static byte[] encodeLeb128(long value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        long remainder = value;
        for (; remainder >>> 7 != 0; remainder >>>= 7) {
            bytes.write((int) remainder | 0x80);
        }
        bytes.write((int) remainder);
        return bytes.toByteArray();
    }
}
