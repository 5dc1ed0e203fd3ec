package io.hotshard.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestIdTest {
    /** The output function of SplittableRandom is a bijection, so one ID would reveal its state and all later IDs. */
    @Test
    void generatesIdsThatNoEarlierIdPredicts() {
        RequestId known = RequestId.generate();
        RequestId next = RequestId.generate();
        for (int droppedBits = 0; droppedBits < 4; droppedBits++) {
            long state = undoShift(known.lowBits() << 2 | droppedBits, 31) * 0x319642b2d24d8ec3L;
            state = undoShift(undoShift(state, 27) * 0x96de1b173f119089L, 30);
            assertNotEquals(
                    next.lowBits(),
                    RequestId.create(0, new SplittableRandom(state)).lowBits());
        }
    }

    private static long undoShift(long value, int distance) {
        return value ^ (value >>> distance) ^ (value >>> (2 * distance));
    }

    @Test
    void derivesNoIdFromAnUnpairedSurrogate() {
        HotshardException error =
                assertThrows(HotshardException.class, () -> RequestId.derive(0, "a" + Character.MIN_SURROGATE));
        assertEquals(ErrorCode.INVALID_REQUEST_ID, error.getErrorCode());
    }

    @Test
    void generatesDistinctVersion7Ids() {
        Set<RequestId> ids = new HashSet<>();
        for (int i = 0; i < 100_000; i++) {
            RequestId id = RequestId.generate();
            assertEquals(7, id.toUuid().version());
            assertEquals(2, id.toUuid().variant());
            assertTrue(ids.add(id));
        }
    }

    @Test
    void parsesExampleOfRfc9562() {
        String text = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
        RequestId id = RequestId.parse(text.toUpperCase(Locale.ROOT));
        assertEquals(1_645_557_742_000L, id.getTimestampMs());
        assertEquals(text, id.toString());
        assertEquals(id, RequestId.fromUuid(id.toUuid()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1-1-7000-8000-1",
                "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
                "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",
                "+17f22e2-79b0-7cc3-98c4-dc0c0c07398f",
                "017f22e2-79b0-7cc3-98c4-dc0c0c07398g"
            })
    void rejectsTextThatIsNotUuidVersion7(String text) {
        HotshardException error = assertThrows(HotshardException.class, () -> RequestId.parse(text));
        assertEquals(ErrorCode.INVALID_REQUEST_ID, error.getErrorCode());
    }

    @Test
    void derivesStableIdFromTimeAndBusinessKey() {
        // SHA-256("abc") begins with ba7816bf 8f01cfea414140de.
        assertEquals(
                "00000000-03e8-76bf-a3c0-73fa90505037",
                RequestId.derive(1000, "abc").toString());
        assertNotEquals(RequestId.derive(1000, "abc"), RequestId.derive(1000, "abd"));
        assertThrows(HotshardException.class, () -> RequestId.derive(-1, "abc"));
    }
}
