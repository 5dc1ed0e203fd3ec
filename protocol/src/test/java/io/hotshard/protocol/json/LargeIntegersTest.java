package io.hotshard.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LargeIntegersTest {
    public record Ids(long id, long[] array, List<Long> list) {}

    public record Mixture(String text, List<Double> numbers, long id) {}

    @ParameterizedTest
    @ValueSource(longs = {1L << 53, (1L << 53) + 1, -(1L << 53), Long.MAX_VALUE, Long.MIN_VALUE})
    void writesStringThatReadsAsSameValue(long id) {
        byte[] json = RecordJson.formatRecord(new Ids(id, new long[] {id, 1}, List.of(id)));

        byte[] quotedJson = LargeIntegers.quoteIntegers(json);

        assertEquals(
                "{\"id\":\"%1$d\",\"array\":[\"%1$d\",1],\"list\":[\"%1$d\"]}".formatted(id),
                new String(quotedJson, UTF_8));
        assertArrayEquals(json, RecordJson.formatRecord(RecordJson.parseRecord(Ids.class, quotedJson)));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, (1L << 53) - 1, 1 - (1L << 53)})
    void keepsSafeIntegersDoublesAndText(long id) {
        byte[] json = RecordJson.formatRecord(new Mixture(
                "é\":9007199254740993,\\", List.of(0.9999999999999999, -1.2345678901234567E-100, 1e18), id));

        assertSame(json, LargeIntegers.quoteIntegers(json));
    }
}
