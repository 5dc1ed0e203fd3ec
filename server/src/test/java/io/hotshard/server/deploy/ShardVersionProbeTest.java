package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

final class ShardVersionProbeTest {
    @Test
    void confirmsNoVersionWhileNoShardAnswers() {
        CompletableFuture<Void> confirmation =
                new ShardVersionProbe((_, _) -> new CompletableFuture<>()).confirmVersion(0);

        HotshardException error = assertInstanceOf(
                HotshardException.class,
                assertThrows(CompletionException.class, confirmation::join).getCause());

        assertEquals(ErrorCode.UNAVAILABLE, error.getErrorCode());
        assertTrue(error.toString().contains("version=0 of the application refuses the call"), error::toString);
    }
}
