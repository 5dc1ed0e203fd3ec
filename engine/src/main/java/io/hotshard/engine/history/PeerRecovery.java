package io.hotshard.engine.history;

import io.hotshard.api.Catalog;
import io.hotshard.api.Table;
import io.hotshard.engine.key.RowKey;
import java.util.List;
import java.util.Map;

/** The last rows that a borrower returned to this leader, with changes, before an operator recovered that borrower. */
public record PeerRecovery(int peerShardId, long recoveryEpoch, List<ReturnedRow> rows) {
    public static final int MAX_ROW_COUNT = 128;

    /** The borrower's transaction that last changed the row has an ID of at most maxTransactionId. */
    public record ReturnedRow(String name, long maxTransactionId) {}

    static PeerRecovery createRecovery(
            int peerShardId, long recoveryEpoch, Map<RowKey, Long> committedIdsByKey, Catalog catalog) {
        return new PeerRecovery(
                peerShardId,
                recoveryEpoch,
                committedIdsByKey.entrySet().stream()
                        .map(entry -> new ReturnedRow(formatKey(entry.getKey(), catalog), entry.getValue()))
                        .toList());
    }

    /** Returns the rows that the transactions of loss, which is the borrower's, can have changed. */
    public List<String> selectRowNames(AcceptedLoss loss) {
        return rows.stream()
                .filter(row -> loss.recoveryEpoch() == recoveryEpoch && row.maxTransactionId() >= loss.firstId())
                .map(ReturnedRow::name)
                .toList();
    }

    private static String formatKey(RowKey key, Catalog catalog) {
        Table<?> table = catalog.findTable(key.tableId());
        if (table == null) {
            return key.toString();
        }
        String name = table.getName() + " of " + table.getPartitionKind().formatPartition(key.partitionHash());
        List<Long> keys = List.of(key.firstKey(), key.secondKey()).subList(0, table.getKeyCount());
        return keys.isEmpty() ? name : name + " with key " + keys;
    }
}
