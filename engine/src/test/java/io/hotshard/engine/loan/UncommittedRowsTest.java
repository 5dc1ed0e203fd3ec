package io.hotshard.engine.loan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class UncommittedRowsTest {
    @Test
    void containsExactlyTheRowsChangedSinceTheCommittedId() {
        SplittableRandom random = new SplittableRandom(1);
        UncommittedRows rows = new UncommittedRows();
        Map<Integer, Long> changeIdsByKeyHash = new HashMap<>();
        long committedId = 1;

        for (long changeId = 1; changeId < 100_000; changeId++) {
            RowKeys keys = new RowKeys(1);
            keys.addKey(random.nextInt(3000), 1, 0, 0);
            boolean isExpected = changeIdsByKeyHash.getOrDefault(keys.hashKey(0), 0L) >= committedId;
            // Without lookups, only addRow removes committed rows.
            if (changeId % 10_000 < 5_000) {
                assertEquals(isExpected, rows.containsAny(keys, 1, committedId), "changeId=" + changeId);
            }

            rows.addRow(keys.hashKey(0), changeId, committedId);
            changeIdsByKeyHash.put(keys.hashKey(0), changeId);
            // Commits become rarer, so the queue grows after it has wrapped around.
            if (random.nextLong(1 + changeId / 100) == 0) {
                committedId = random.nextLong(committedId, changeId + 2);
            }
        }
    }
}
