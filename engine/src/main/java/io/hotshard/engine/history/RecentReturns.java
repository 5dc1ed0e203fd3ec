package io.hotshard.engine.history;

import io.hotshard.engine.key.RowKey;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** A ring buffer of the latest rows that one borrower has changed and returned to this leader. */
final class RecentReturns {
    private static final int FIELD_COUNT = 5;
    private static final int MAX_LENGTH = FIELD_COUNT * PeerRecovery.MAX_ROW_COUNT;

    private long[] fields = new long[0];
    private int nextOffset;
    private int usedLength;

    /** committedId is the borrower's last committed ID when the row arrived, and so at least that of the change. */
    void addRow(long committedId, long partitionHash, int tableId, long firstKey, long secondKey) {
        if (nextOffset == MAX_LENGTH) {
            nextOffset = 0;
        } else if (nextOffset == fields.length) {
            fields = Arrays.copyOf(fields, Math.clamp(2L * fields.length, FIELD_COUNT, MAX_LENGTH));
        }
        fields[nextOffset++] = committedId;
        fields[nextOffset++] = partitionHash;
        fields[nextOffset++] = tableId;
        fields[nextOffset++] = firstKey;
        fields[nextOffset++] = secondKey;
        usedLength = Math.max(usedLength, nextOffset);
    }

    /** Empties the buffer, and returns the highest committedId of each row. */
    Map<RowKey, Long> takeRows() {
        Map<RowKey, Long> committedIdsByKey = new LinkedHashMap<>();
        for (int offset = 0; offset < usedLength; offset += FIELD_COUNT) {
            RowKey key =
                    new RowKey(fields[offset + 1], (int) fields[offset + 2], fields[offset + 3], fields[offset + 4]);
            committedIdsByKey.merge(key, fields[offset], Math::max);
        }
        nextOffset = 0;
        usedLength = 0;
        return committedIdsByKey;
    }
}
