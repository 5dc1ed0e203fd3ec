package io.hotshard.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class ResultFormatterTest {
    @Test
    void dropsOnlyLargeResultsWhileQueueIsFull() {
        ResultFormatter formatter = new ResultFormatter();
        byte[] smallResult = new byte[ResultFormatter.MAX_INLINE_BYTES];
        byte[] largeResult = new byte[ResultFormatter.MAX_INLINE_BYTES + 1];
        CompletableFuture<byte[]> blockingJson = new CompletableFuture<>();
        var _ = formatter.formatResult(largeResult, _ -> blockingJson.join());
        CompletableFuture<byte[]> queued =
                formatter.formatResult(new byte[(int) ResultFormatter.MAX_QUEUED_BYTES], UnaryOperator.identity());

        CompletableFuture<byte[]> dropped = formatter.formatResult(largeResult, UnaryOperator.identity());
        CompletableFuture<byte[]> inline = formatter.formatResult(smallResult, UnaryOperator.identity());
        blockingJson.complete(largeResult);
        queued.join();

        assertEquals(
                ErrorCode.OVERLOADED,
                assertInstanceOf(HotshardException.class, dropped.exceptionNow())
                        .getErrorCode());
        assertSame(smallResult, inline.resultNow());
        assertSame(
                largeResult,
                formatter.formatResult(largeResult, UnaryOperator.identity()).join());
    }
}
