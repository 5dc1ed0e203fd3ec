package io.hotshard.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.legacy.LegacyFingerprints;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class FingerprintsTest {
    private static final byte[] DIGITS = "123456789".getBytes(US_ASCII);

    @Test
    void distinguishesFunctionsAndAllArgumentsWithOneOrTwoBits() {
        Set<Long> fingerprints = new HashSet<>();
        for (int highBit = 0; highBit < 5 * Long.SIZE; highBit++) {
            for (int lowBit = 0; lowBit <= highBit; lowBit++) {
                BitSet bits = new BitSet();
                bits.set(highBit);
                bits.set(lowBit);
                byte[] arguments = bits.toByteArray();
                for (int functionId = 0; functionId < 4; functionId++) {
                    long fingerprint = Fingerprints.computeFingerprint(functionId, arguments, 0, arguments.length);
                    assertTrue(fingerprints.add(fingerprint), bits::toString);
                }
            }
        }
    }

    @Test
    void distinguishesAllArraysOfSmallSignedLongs() {
        Set<Long> fingerprints = new HashSet<>();
        for (int functionId = 0; functionId < 8; functionId++) {
            for (long first = -40; first <= 40; first++) {
                for (long second = -40; second <= 40; second++) {
                    byte[] arguments = ByteBuffer.allocate(3 * Long.BYTES)
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .putLong(first)
                            .putLong(second)
                            .putLong(-1)
                            .array();
                    long fingerprint = Fingerprints.computeFingerprint(functionId, arguments, 0, arguments.length);
                    assertTrue(fingerprints.add(fingerprint), "first=" + first + " second=" + second);
                }
            }
        }
    }

    @Test
    void ignoresTrailingZerosAndSurroundingBytes() {
        for (int length = 0; length <= DIGITS.length; length++) {
            byte[] frame = new byte[length + 4];
            frame[0] = -1;
            frame[frame.length - 1] = -1;
            System.arraycopy(DIGITS, 0, frame, 1, length);

            assertEquals(
                    Fingerprints.computeFingerprint(7, DIGITS, 0, length),
                    Fingerprints.computeFingerprint(7, frame, 1, length + 2));
        }
    }

    @Test
    void keepsStoredFormats() {
        assertEquals(0xA8A862AD706221CDL, Fingerprints.computeFingerprint(7, DIGITS, 0, DIGITS.length));
        assertEquals(0xCBF439A67DCBBDE4L, LegacyFingerprints.computeFingerprint(7, DIGITS));
    }
}
