package io.hotshard.engine.loan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.engine.key.RowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class UncommittedRowsTest {
    @Test
    void containsExactlyTheRowsChangedSinceTheCommittedId() {
        SplittableRandom random = new SplittableRandom(1);
        UncommittedRows rows = new UncommittedRows();
        Map<List<Integer>, Long> changeIdsByKeyHash = new HashMap<>();
        long committedId = 1;

        for (long changeId = 1; changeId < 100_000; changeId++) {
            int keyHash = RowKey.hashKey(random.nextInt(3000), 1, 0, 0);
            int changeType = 1 << random.nextInt(3);
            boolean isExpected = changeIdsByKeyHash.getOrDefault(List.of(keyHash, changeType), 0L) >= committedId;
            // Without lookups, only addRow removes committed rows.
            if (changeId % 10_000 < 5_000) {
                assertEquals(isExpected, rows.containsRow(keyHash, changeType, committedId), "changeId=" + changeId);
            }

            rows.addRow(keyHash, changeType, changeId, committedId);
            changeIdsByKeyHash.put(List.of(keyHash, changeType), changeId);
            // Commits become rarer, so the queue grows after it has wrapped around.
            if (random.nextLong(1 + changeId / 100) == 0) {
                committedId = random.nextLong(committedId, changeId + 2);
            }
        }
    }
}
