package io.hotshard.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SipFingerprintsTest {
    /** The hashes are CPython's of the bytes 1 to byteCount, with PYTHONHASHSEED=0. */
    @ParameterizedTest
    @CsvSource({
        "3, 6984003033159075747",
        "8, -8625294302721974352",
        "15, 8495034928831206736",
        "16, -2279645355212353437",
        "41, 8288450994645893519"
    })
    void equalsSipHashOfArgumentsWithoutTrailingZeros(int byteCount, long expectedHash) {
        byte[] frame = new byte[byteCount + 3];
        for (int index = 1; index <= byteCount; index++) {
            frame[index] = (byte) index;
        }

        assertEquals(
                expectedHash | Fingerprints.WIDE_FLAG, SipFingerprints.computeFingerprint(0, frame, 1, byteCount + 2));
    }
}
