import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** The application of {@link LargeLoansFixture}. A group is 64 lendable rows of 60,000 bytes, nearly all zeros. */
public final class Documents implements Application {
    public record Document(@PartitionId long userId, @Key long documentId, long checkValue, byte[] content) {}

    public record Tally(@PartitionId long userId, long documentCount) {}

    public record GroupRequest(long homeId, long ownerId, int groupIndex) {}

    public record Count(long documentCount) {}

    private static final int GROUP_SIZE = 64;
    private static final int CONTENT_BYTES = 60_000;
    private static final PartitionKind USER = PartitionKind.define("user");
    private static final Table<Document> DOCUMENTS = Table.defineLendable(1, "documents", USER, Document.class);
    private static final Table<Tally> TALLIES = Table.define(2, "tallies", USER, Tally.class);

    private static final TransactionFunction<GroupRequest, Count> TALLY_GROUP = defineFunction("tallyGroup")
            .writes((context, request) -> {
                long documentCount = readTally(context, request) + countGroup(context, request);
                context.put(TALLIES, new Tally(request.homeId(), documentCount));
                return Result.ok(new Count(documentCount));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(DOCUMENTS, TALLIES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TALLY_GROUP,
                defineFunction("storeGroup").writes(Documents::storeGroup),
                defineFunction("scheduleTallies").writes(Documents::scheduleTallies),
                defineFunction("countGroup").reads((context, request) -> Result.ok(new Count(countGroup(context, request)))),
                defineFunction("getTally").reads((context, request) -> Result.ok(new Count(readTally(context, request)))));
    }

    private static TransactionFunction.Builder<GroupRequest, Count> defineFunction(String name) {
        return TransactionFunction.define(name, GroupRequest.class, Count.class).homeIn(USER, GroupRequest::homeId);
    }

    private static Result<Count> storeGroup(TransactionContext context, GroupRequest request) {
        byte[] content = new byte[CONTENT_BYTES];
        for (int index = 0; index < GROUP_SIZE; index++) {
            long documentId = request.groupIndex() * GROUP_SIZE + index;
            context.put(DOCUMENTS, new Document(request.ownerId(), documentId, ~documentId, content));
        }
        return Result.ok(new Count(GROUP_SIZE));
    }

    /** Schedules one tally for each group below groupIndex. */
    private static Result<Count> scheduleTallies(TransactionContext context, GroupRequest request) {
        for (int groupIndex = 0; groupIndex < request.groupIndex(); groupIndex++) {
            context.schedule(context.getTimeMs(), TALLY_GROUP, new GroupRequest(request.homeId(), request.ownerId(), groupIndex));
        }
        return Result.ok(new Count(0));
    }

    /** Counts only the documents that are intact. */
    private static int countGroup(TransactionContext context, GroupRequest request) {
        int documentCount = 0;
        for (int index = 0; index < GROUP_SIZE; index++) {
            long documentId = request.groupIndex() * GROUP_SIZE + index;
            Document document = context.get(DOCUMENTS, request.ownerId(), documentId);
            if (document != null && document.checkValue() == ~documentId && document.content().length == CONTENT_BYTES) {
                documentCount++;
            }
        }
        return documentCount;
    }

    private static long readTally(TransactionContext context, GroupRequest request) {
        Tally tally = context.get(TALLIES, request.homeId());
        return tally == null ? 0 : tally.documentCount();
    }
}
