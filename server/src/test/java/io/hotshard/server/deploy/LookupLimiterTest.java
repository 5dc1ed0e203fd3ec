package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Priority;
import io.hotshard.client.core.EncodedCall;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LookupLimiterTest {
    private final List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    private final LookupLimiter limiter = new LookupLimiter(
            (_, _) -> {
                replies.add(new CompletableFuture<>());
                return replies.getLast();
            },
            partitionHash -> (int) partitionHash);

    @Test
    void refusesOnlyTheLookupsOfAShardThatDoesNotAnswer() {
        for (int count = 0; count < LookupLimiter.MAX_LOOKUPS_PER_SHARD; count++) {
            assertTrue(isForwarded(1));
        }
        assertFalse(isForwarded(1));
        assertTrue(isForwarded(2));

        replies.getFirst().completeExceptionally(new IllegalStateException("timeout"));
        assertTrue(isForwarded(1));
        assertFalse(isForwarded(1));
    }

    private boolean isForwarded(int shardId) {
        return !limiter.forwardCall(EncodedCall.createLookup(1, Priority.NORMAL, shardId, new byte[0], 0), null)
                .isDone();
    }
}
