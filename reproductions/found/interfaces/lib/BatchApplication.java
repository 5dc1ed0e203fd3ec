package app;

import io.hotshard.api.*;
import java.util.*;
import java.util.stream.*;

/** Stores the lines of a batch. The scripts replace the expression that streams them. */
public final class BatchApplication implements Application {
    public record Batch(long batchId, int lineCount) {}

    public record Line(@PartitionId long batchId, @Key long lineIndex, String text) {}

    static final PartitionKind BATCH = PartitionKind.define("batch");
    static final Table<Line> LINES = Table.define(1, "lines", BATCH, Line.class);
    static final TransactionFunction<Batch, Empty> STORE_BATCH = TransactionFunction.define("storeBatch", Batch.class, Empty.class)
            .homeIn(BATCH, Batch::batchId)
            .writes((context, batch) -> {
                List<Line> lines = new ArrayList<>();
                for (int index = 0; index < batch.lineCount(); index++) {
                    lines.add(new Line(batch.batchId(), index, "line " + index));
                }
                lines.stream().forEach(line -> context.put(LINES, line));
                return Result.ok();
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(LINES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(STORE_BATCH);
    }
}
