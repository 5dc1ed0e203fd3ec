package io.hotshard.engine.transaction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class HotKeyDetectorTest {
    private final HotKeyDetector detector = new HotKeyDetector();

    @Test
    void findsHotKeyInSampledTableAndThenRecordsEveryRead() {
        assertTrue(countReadsUntilHot(1, -4) < 100);
        assertTrue(countReadsUntilHot(2, -5) < 100);
        for (int keyHash = 0; keyHash < 10_000; keyHash++) {
            assertFalse(readKey(1, keyHash));
        }

        assertEquals(3, countReadsUntilHot(2, -1));
        int readCount = countReadsUntilHot(1, -2);
        assertTrue(readCount > 3 && readCount < 100, "readCount=" + readCount);
        assertEquals(3, countReadsUntilHot(1, -3));
    }

    private int countReadsUntilHot(int tableId, int keyHash) {
        int readCount = 1;
        while (readCount < 1000 && !readKey(tableId, keyHash)) {
            readCount++;
        }
        return readCount;
    }

    private boolean readKey(int tableId, int keyHash) {
        return detector.sampleRead(tableId) && detector.recordRead(tableId, keyHash);
    }
}
