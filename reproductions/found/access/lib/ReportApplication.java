package app;

import io.hotshard.api.*;
import java.util.List;

/** addReport computes for iterationCount steps, and stores the time at which it has executed. */
public final class ReportApplication implements Application {
    public record Report(@PartitionId long itemId, @Key long transactionId, long timeMs, long checksum) {}

    public record ReportRequest(long itemId, int iterationCount) {}

    public record ReportResult(long timeMs) {}

    static final PartitionKind ITEM = PartitionKind.define("item");
    static final Table<Report> REPORTS = Table.define(1, "reports", ITEM, Report.class);
    public static final TransactionFunction<ReportRequest, ReportResult> ADD_REPORT = TransactionFunction.define("addReport", ReportRequest.class, ReportResult.class)
            .homeIn(ITEM, ReportRequest::itemId)
            .writes((context, request) -> {
                long checksum = request.itemId();
                for (int index = 0; index < request.iterationCount(); index++) {
                    checksum = (checksum * 31 + index) % (1_000_003 + index);
                }
                context.put(REPORTS, new Report(request.itemId(), context.getTransactionId(), context.getTimeMs(), checksum));
                return Result.ok(new ReportResult(context.getTimeMs()));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(REPORTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(ADD_REPORT);
    }
}
