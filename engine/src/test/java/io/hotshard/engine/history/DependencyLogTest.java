package io.hotshard.engine.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.batch.RowStoreSink;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class DependencyLogTest {
    private record TestPeer(int getShardId, HistoryPosition getDependency) implements DependencyLog.Peer {}

    @AutoClose
    private final RowStore rows = new OffHeapRowStore();

    @Test
    void keepsLatestPositionsInBoundedRowsAcrossTerms() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, HistoryPosition> expectedPositions = new TreeMap<>();
        for (int term = 1; term <= 3; term++) {
            DependencyLog log = new DependencyLog(new RowStoreSink(rows));
            for (int lastId = 0; lastId < 100; lastId++) {
                TestPeer changedPeer = new TestPeer(random.nextInt(200), new HistoryPosition(term, 7, lastId));
                expectedPositions.put(changedPeer.getShardId(), changedPeer.getDependency());

                log.logChanges(
                        List.of(changedPeer),
                        expectedPositions.entrySet().stream()
                                .map(entry -> new TestPeer(entry.getKey(), entry.getValue()))
                                .toList());

                assertEquals(expectedPositions, DependencyLog.readPositionsByShardId(rows));
                assertTrue(rows.getRowCount() <= DependencyLog.MAX_ROW_COUNT, "rowCount=" + rows.getRowCount());
            }
        }
    }
}
