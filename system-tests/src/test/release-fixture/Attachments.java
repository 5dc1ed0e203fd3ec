import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** The application of {@link LargeDeletionFixture}. A row has 35,000 bytes, nearly all zeros. */
public final class Attachments implements Application {
    public record Attachment(@PartitionId long userId, @Key long attachmentId, long checkValue, byte[] content) {}

    public record Range(long userId, long firstId, int rowCount) {}

    public record Count(int rowCount) {}

    private static final int CONTENT_BYTES = 35_000;
    private static final PartitionKind USER = PartitionKind.define("user");
    private static final Table<Attachment> ATTACHMENTS = Table.define(1, "attachments", USER, Attachment.class);

    private static final TransactionFunction<Range, Count> DELETE_RANGE = defineFunction("deleteRange")
            .writes((context, range) -> {
                for (long id = range.firstId(); id < range.firstId() + range.rowCount(); id++) {
                    context.delete(ATTACHMENTS, range.userId(), id);
                }
                return Result.ok(new Count(range.rowCount()));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(ATTACHMENTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                DELETE_RANGE,
                defineFunction("storeRange").writes(Attachments::storeRange),
                defineFunction("countRange").reads(Attachments::countRange),
                defineFunction("scheduleDeletion").writes((context, range) -> {
                    context.schedule(context.getTimeMs() + 1000, DELETE_RANGE, range);
                    return Result.ok(new Count(0));
                }));
    }

    private static TransactionFunction.Builder<Range, Count> defineFunction(String name) {
        return TransactionFunction.define(name, Range.class, Count.class).homeIn(USER, Range::userId);
    }

    private static Result<Count> storeRange(TransactionContext context, Range range) {
        byte[] content = new byte[CONTENT_BYTES];
        for (long id = range.firstId(); id < range.firstId() + range.rowCount(); id++) {
            context.put(ATTACHMENTS, new Attachment(range.userId(), id, ~id, content));
        }
        return Result.ok(new Count(range.rowCount()));
    }

    /** Counts only the rows that are intact. */
    private static Result<Count> countRange(TransactionContext context, Range range) {
        int rowCount = 0;
        for (long id = range.firstId(); id < range.firstId() + range.rowCount(); id++) {
            Attachment row = context.get(ATTACHMENTS, range.userId(), id);
            if (row != null && row.checkValue() == ~id && row.content().length == CONTENT_BYTES) {
                rowCount++;
            }
        }
        return Result.ok(new Count(rowCount));
    }
}
