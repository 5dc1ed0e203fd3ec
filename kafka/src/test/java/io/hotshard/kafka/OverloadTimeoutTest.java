package io.hotshard.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OverloadTimeoutTest {
    private final OverloadTimeout timeout = new OverloadTimeout();

    @Test
    void expiresIfEveryNodeRefusesSinceTheLastPage() {
        assertEquals(45, findExpirySecond(0, second -> true));
        timeout.recordPage();
        assertEquals(95, findExpirySecond(50, second -> true));
    }

    @Test
    void waitsLongerWhileANodeIsDown() {
        assertEquals(600, findExpirySecond(0, second -> second % 2 == 0));
    }

    @Test
    void doesNotCountAnOutageAfterARefusal() {
        assertEquals(1045, findExpirySecond(0, second -> second == 0 || second >= 1000));
    }

    /** Records one failure a second. */
    private int findExpirySecond(int firstSecond, IntPredicate isOverload) {
        return IntStream.range(firstSecond, 2000)
                .filter(second -> timeout.recordFailure(isOverload.test(second), TimeUnit.SECONDS.toNanos(second)))
                .findFirst()
                .orElseThrow();
    }
}
