import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** The application of scripts/write-oversized-entry-fixtures. Its calls make bff32d59 log entries above 32 MiB. */
public final class OversizedEntries implements Application {
    public record Document(@PartitionId String owner, @Key String path, @Key String name) {}

    public record Message(@PartitionId long userId, @Key long messageId, byte[] body) {}

    public record Counter(@PartitionId long userId, long count) {}

    public record Range(String owner, int firstIndex, int rowCount) {}

    public record User(long userId) {}

    public record Count(long count) {}

    private static final PartitionKind OWNER = PartitionKind.define("owner");
    private static final PartitionKind USER = PartitionKind.define("user");
    private static final Table<Document> DOCUMENTS = Table.define(1, "documents", OWNER, Document.class);
    private static final Table<Message> MESSAGES = Table.defineLendable(2, "messages", USER, Message.class);
    private static final Table<Counter> COUNTERS = Table.define(3, "counters", USER, Counter.class);

    private static final int FIRST_RECIPIENT_ID = 1_000;
    private static final int RECIPIENT_COUNT = 64;
    private static final int BODY_BYTES = 65_000;

    /** A compressor finds the digests of so few names again. */
    private static final int NAMES_PER_PATH = 16;

    private static final String KEY_PADDING = "x".repeat(248);

    private static String createKey(int number) {
        return (1_000_000 + number) + KEY_PADDING;
    }

    private static Result<Count> putDocuments(TransactionContext context, Range range) {
        for (int index = range.firstIndex(); index < range.firstIndex() + range.rowCount(); index++) {
            String path = createKey(index / NAMES_PER_PATH);
            context.put(DOCUMENTS, new Document(range.owner(), path, createKey(index % NAMES_PER_PATH)));
        }
        return Result.ok(new Count(range.rowCount()));
    }

    private static Result<Count> deleteDocuments(TransactionContext context, Range range) {
        for (int index = range.firstIndex(); index < range.firstIndex() + range.rowCount(); index++) {
            String path = createKey(index / NAMES_PER_PATH);
            context.delete(DOCUMENTS, range.owner(), path, createKey(index % NAMES_PER_PATH));
        }
        return Result.ok(new Count(range.rowCount()));
    }

    /** Inserts one row for each recipient, and counts the call in the sender's partition. */
    private static Result<Count> sendMessage(TransactionContext context, User sender) {
        byte[] body = new byte[BODY_BYTES];
        for (int index = 0; index < RECIPIENT_COUNT; index++) {
            context.put(MESSAGES, new Message(FIRST_RECIPIENT_ID + index, context.getTransactionId(), body));
        }
        Counter counter = context.get(COUNTERS, sender.userId());
        long count = (counter == null ? 0 : counter.count()) + 1;
        context.put(COUNTERS, new Counter(sender.userId(), count));
        return Result.ok(new Count(count));
    }

    private static Result<Count> countMessages(TransactionContext context, User user) {
        return Result.ok(new Count(context.scan(MESSAGES, user.userId(), Long.MIN_VALUE, 1_000).size()));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(DOCUMENTS, MESSAGES, COUNTERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TransactionFunction.define("putDocuments", Range.class, Count.class)
                        .homeInKey(OWNER, Range::owner)
                        .writes(OversizedEntries::putDocuments),
                TransactionFunction.define("deleteDocuments", Range.class, Count.class)
                        .homeInKey(OWNER, Range::owner)
                        .writes(OversizedEntries::deleteDocuments),
                TransactionFunction.define("sendMessage", User.class, Count.class)
                        .homeIn(USER, User::userId)
                        .writes(OversizedEntries::sendMessage),
                TransactionFunction.define("countMessages", User.class, Count.class)
                        .homeIn(USER, User::userId)
                        .reads(OversizedEntries::countMessages));
    }
}
