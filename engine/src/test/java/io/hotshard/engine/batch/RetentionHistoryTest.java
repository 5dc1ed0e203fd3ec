package io.hotshard.engine.batch;

import static io.hotshard.engine.batch.ShardMetadata.MAX_ID_LEAD_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class RetentionHistoryTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;
    private static final long RAISE_TIME_MS = 100 * DAY_MS;

    private final RetentionHistory raised =
            RetentionHistory.EMPTY.withRetention(HOUR_MS, 0).withRetention(DAY_MS, RAISE_TIME_MS);

    @Test
    void appliesAShorterRetentionOnlyToIdsThatItHasAdmitted() {
        assertEquals(HOUR_MS, raised.findShortestRetentionMs(RAISE_TIME_MS + MAX_ID_LEAD_MS - 1, DAY_MS));
        assertEquals(DAY_MS, raised.findShortestRetentionMs(RAISE_TIME_MS + MAX_ID_LEAD_MS, DAY_MS));
    }

    @Test
    void inheritsThePeriodsOfAnEarlierOwnerUntilTheirIdsHaveExpired() {
        RetentionHistory newShard = RetentionHistory.EMPTY.withRetention(DAY_MS, RAISE_TIME_MS + HOUR_MS);

        assertEquals(raised, newShard.addEarlierHistory(raised, RAISE_TIME_MS + HOUR_MS));
        assertEquals(newShard, newShard.addEarlierHistory(raised, RAISE_TIME_MS + 2 * DAY_MS));
    }
}
