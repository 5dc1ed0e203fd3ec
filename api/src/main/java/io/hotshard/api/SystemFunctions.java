package io.hotshard.api;

import io.hotshard.api.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bulk functions behind the commands import and delete-partition. Every {@link Catalog} finds them by ID, but they are no
 * part of an application or its schema. Applications do not use this class.
 */
public final class SystemFunctions {
    /** Names any partition by its hash: a homeId is {@code HOME_KIND.getPartitionId(partitionHash)}. */
    public static final PartitionKind HOME_KIND = PartitionKind.define("hotshardSystem");

    public static final TransactionFunction<RowBatch, ImportResult> IMPORT_ROWS = TransactionFunction.define(
                    "hotshardImportRows", RowBatch.class, ImportResult.class)
            .homeIn(HOME_KIND, RowBatch::homeId)
            .makeBulk()
            .writes((context, batch) -> Result.ok(((Host) context).importRows(batch)));

    public static final TransactionFunction<DeletionStep, DeletionResult> DELETE_ROWS = TransactionFunction.define(
                    "hotshardDeleteRows", DeletionStep.class, DeletionResult.class)
            .homeIn(HOME_KIND, DeletionStep::homeId)
            .makeBulk()
            .writes((context, step) -> Result.ok(((Host) context).deleteRows(step)));

    static final List<TransactionFunction<?, ?>> FUNCTIONS = List.of(IMPORT_ROWS, DELETE_ROWS);
    static final Schema SCHEMA = Schema.describeDeclarations(List.of(), FUNCTIONS, null);

    /** The engine's context, which implements both functions. It refuses any other caller. */
    public interface Host {
        ImportResult importRows(RowBatch batch);

        DeletionResult deleteRows(DeletionStep step);
    }

    /** What happens to a row whose key is stored with another value. */
    public enum ConflictPolicy {
        FAIL,
        SKIP,
        REPLACE
    }

    /**
     * Rows to write in their order. The home partition is that of the first. A batch without rows only advances the shard's IDs.
     *
     * @param rows {@code { partitionId:signedVar firstKey:signedVar secondKey:signedVar length:var value }*}
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record RowBatch(long homeId, int tableId, ConflictPolicy onConflict, byte[] rows) {}

    /**
     * What a call has done with the rows of its batch.
     *
     * @param deferredIndexes the rows that are on loan or on another shard, and must be sent again. The first row is never one.
     * @param conflict the row before which the call has stopped, or null
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record ImportResult(
            RowCounts counts,
            int[] deferredIndexes,
            @Nullable Conflict conflict) {}

    /** isCollision is true if the stored row has another key with the same digests. */
    public record Conflict(int rowIndex, boolean isCollision) {}

    public record RowCounts(long insertedCount, long replacedCount, long identicalCount, long skippedCount) {
        public static final RowCounts ZERO = new RowCounts(0, 0, 0, 0);

        public RowCounts addCounts(RowCounts other) {
            return new RowCounts(
                    insertedCount + other.insertedCount,
                    replacedCount + other.replacedCount,
                    identicalCount + other.identicalCount,
                    skippedCount + other.skippedCount);
        }

        public long getTotalCount() {
            return insertedCount + replacedCount + identicalCount + skippedCount;
        }
    }

    /**
     * One bounded transaction that deletes scheduled calls of the home partition, and once they are gone, rows.
     *
     * @param idText the JSON string of a String, UUID or byte[] partition ID; null for an integer
     * @param nextCall where the search of the shard's scheduled calls continues; null if it has ended
     */
    public record DeletionStep(
            long homeId,
            String partitionKind,
            @Nullable String idText,
            @Nullable ScheduledCall nextCall) {
        public static DeletionStep createFirstStep(PartitionKind kind, long partitionId, @Nullable String idText) {
            return new DeletionStep(
                    HOME_KIND.getPartitionId(kind.hashPartition(partitionId)),
                    kind.getName(),
                    idText,
                    new ScheduledCall(Long.MIN_VALUE, Long.MIN_VALUE));
        }

        /** Returns the step that follows this one's result, or null if the partition is empty. */
        public @Nullable DeletionStep createNextStep(DeletionResult result) {
            return result.isComplete() ? null : new DeletionStep(homeId, partitionKind, idText, result.nextCall());
        }
    }

    /** It is stored like any result, so it must not name the partition. */
    public record DeletionResult(
            int rowCount, int scheduledCallCount, @Nullable ScheduledCall nextCall, boolean isComplete) {}

    private SystemFunctions() {}
}
