package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.PartitionKind;
import io.hotshard.engine.loan.RowKeys;
import java.util.List;
import java.util.Objects;

/**
 * Learns which rows one function's calls to one hot partition borrow, so that they can request them before their first
 * execution. Each part of a key must be one of the {@link Operands}.
 */
final class LoanPredictor {
    /**
     * Every call that needs no row subtracts 1, sampled or not. So predictions last while under about 6% of the calls
     * need none, and end with the ninth of consecutive rejections.
     */
    private static final int CONFIDENCE_PER_SAMPLED_HIT = 2;

    private static final int MIN_CONFIDENCE = 8;
    private static final int MAX_CONFIDENCE = 16;

    /** Has the index of an operand for each part of a key. */
    private record KeyTemplate(
            PartitionKind kind,
            int tableId,
            int partitionIndex,
            int firstIndex,
            int secondIndex,
            int spans,
            boolean startsPartition) {}

    private final RowKeys predictedKeys = new RowKeys(0);
    private KeyTemplate[] templates = {};

    private long homeHash;
    private int confidence;

    boolean isTracking(long callHomeHash) {
        return confidence > 0 && callHomeHash == homeHash;
    }

    boolean isConfident(long callHomeHash) {
        return confidence >= MIN_CONFIDENCE && callHomeHash == homeHash;
    }

    /** The result is valid until the next call. */
    RowKeys predictKeys(Operands operands) {
        long[] values = operands.getValues();
        predictedKeys.clear();
        long partitionHash = 0;
        for (KeyTemplate template : templates) {
            if (template.startsPartition) {
                partitionHash = template.kind.hashPartition(values[template.partitionIndex]);
            }
            predictedKeys.addInterval(
                    partitionHash,
                    template.tableId,
                    values[template.firstIndex],
                    values[template.secondIndex],
                    template.spans);
        }
        return predictedKeys;
    }

    /** Follows every execution that has accessed no lendable row. */
    void recordCallWithoutRows(long callHomeHash) {
        if (callHomeHash == homeHash) {
            recordMiss();
        }
    }

    /** Follows a sampled execution whose lendable rows are all on this shard. */
    void recordMiss() {
        confidence = Math.max(0, confidence - 1);
    }

    /** Follows a sampled execution that has needed a row of another shard. */
    void recordLoan(long callHomeHash, RowKeys keys, Operands operands, Catalog catalog) {
        if (confidence == 0) {
            homeHash = callHomeHash;
            confidence = tryLearnTemplates(keys, operands, catalog) ? 1 : 0;
        } else if (callHomeHash != homeHash) {
            recordMiss();
        } else if (predictKeys(operands).hasSameKeys(keys)) {
            confidence = Math.min(MAX_CONFIDENCE, confidence + CONFIDENCE_PER_SAMPLED_HIT);
        } else {
            // A wrong key costs a second round trip.
            confidence = 0;
        }
    }

    private boolean tryLearnTemplates(RowKeys keys, Operands operands, Catalog catalog) {
        templates = new KeyTemplate[keys.getKeyCount()];

        for (int index = 0; index < keys.getKeyCount(); index++) {
            int tableId = keys.getTableId(index);
            PartitionKind kind =
                    Objects.requireNonNull(catalog.findTable(tableId)).getPartitionKind();
            List<Integer> indexes = List.of(
                    operands.findIndex(kind.getPartitionId(keys.getPartitionHash(index))),
                    operands.findIndex(keys.getFirstKey(index)),
                    operands.findIndex(keys.getSecondKey(index)));
            if (indexes.contains(Operands.NOT_FOUND) || indexes.getFirst() == Operands.TRANSACTION_ID_INDEX) {
                return false;
            }
            int spans = IdDependentKeys.getDirectSpans(
                    indexes.get(1) == Operands.TRANSACTION_ID_INDEX, indexes.get(2) == Operands.TRANSACTION_ID_INDEX);
            boolean startsPartition = index == 0 || keys.getPartitionHash(index) != keys.getPartitionHash(index - 1);
            templates[index] = new KeyTemplate(
                    kind, tableId, indexes.get(0), indexes.get(1), indexes.get(2), spans, startsPartition);
        }
        return true;
    }
}
