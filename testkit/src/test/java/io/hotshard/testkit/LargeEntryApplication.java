package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.Limits;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** Calls within all limits that log many bytes: deletions of rows with the longest keys, and writes to borrowed intervals. */
public final class LargeEntryApplication implements Application {
    public record Document(
            @PartitionId String owner,
            @Key String path,
            @Key String name) {}

    public record Message(@PartitionId long userId, @Key long messageId, byte[] body) {}

    public record Draft(@PartitionId long userId, @Key long draftNumber, long transactionId) {}

    public record Range(int firstIndex, int rowCount) {}

    /** Writes partCount messages for each recipient. Their keys follow from the ID of the first call with draftNumber. */
    public record Mail(long senderId, long draftNumber, List<Long> recipientIds, int partCount, int bodyBytes) {}

    public record Receipt(long transactionId) {}

    static final PartitionKind USER = PartitionKind.define("user");
    static final PartitionKind OWNER = PartitionKind.define("owner");
    static final String OWNER_ID = createKey(0);

    static final Table<Document> DOCUMENTS = Table.define(1, "documents", OWNER, Document.class);
    static final Table<Message> MESSAGES = Table.defineLendable(2, "messages", USER, Message.class);
    static final Table<Draft> DRAFTS = Table.define(3, "drafts", USER, Draft.class);

    static final TransactionFunction<Range, Receipt> PUT_DOCUMENTS = TransactionFunction.define(
                    "putDocuments", Range.class, Receipt.class)
            .homeInKey(OWNER, _ -> OWNER_ID)
            .writes(LargeEntryApplication::putDocuments);
    static final TransactionFunction<Range, Receipt> DELETE_DOCUMENTS = TransactionFunction.define(
                    "deleteDocuments", Range.class, Receipt.class)
            .homeInKey(OWNER, _ -> OWNER_ID)
            .writes(LargeEntryApplication::deleteDocuments);
    static final TransactionFunction<Range, Receipt> SCHEDULE_DELETION = TransactionFunction.define(
                    "scheduleDeletion", Range.class, Receipt.class)
            .homeInKey(OWNER, _ -> OWNER_ID)
            .writes((context, range) -> {
                context.schedule(context.getTimeMs() + 10, DELETE_DOCUMENTS, range);
                return Result.ok(new Receipt(context.getTransactionId()));
            });
    static final TransactionFunction<Mail, Receipt> SAVE_MAIL = TransactionFunction.define(
                    "saveMail", Mail.class, Receipt.class)
            .homeIn(USER, Mail::senderId)
            .writes(LargeEntryApplication::saveMail);

    private static final int NAMES_PER_PATH = 256;

    static long getMessageId(long transactionId, int partIndex) {
        return transactionId * Limits.MAX_LENDABLE_ROWS + partIndex;
    }

    private static String createKey(int number) {
        return (1_000 + number) + "x".repeat(Limits.MAX_KEY_BYTES - 4);
    }

    private static Result<Receipt> putDocuments(TransactionContext context, Range range) {
        for (int index = range.firstIndex(); index < range.firstIndex() + range.rowCount(); index++) {
            context.put(
                    DOCUMENTS,
                    new Document(OWNER_ID, createKey(index / NAMES_PER_PATH), createKey(index % NAMES_PER_PATH)));
        }
        return Result.ok(new Receipt(context.getTransactionId()));
    }

    private static Result<Receipt> deleteDocuments(TransactionContext context, Range range) {
        for (int index = range.firstIndex(); index < range.firstIndex() + range.rowCount(); index++) {
            context.delete(DOCUMENTS, OWNER_ID, createKey(index / NAMES_PER_PATH), createKey(index % NAMES_PER_PATH));
        }
        return Result.ok(new Receipt(context.getTransactionId()));
    }

    private static Result<Receipt> saveMail(TransactionContext context, Mail mail) {
        Draft draft = context.get(DRAFTS, mail.senderId(), mail.draftNumber());
        long firstId = draft == null ? context.getTransactionId() : draft.transactionId();
        context.put(DRAFTS, new Draft(mail.senderId(), mail.draftNumber(), firstId));
        byte[] body = new byte[mail.bodyBytes()];
        for (long recipientId : mail.recipientIds()) {
            for (int partIndex = 0; partIndex < mail.partCount(); partIndex++) {
                context.put(MESSAGES, new Message(recipientId, getMessageId(firstId, partIndex), body));
            }
        }
        return Result.ok(new Receipt(context.getTransactionId()));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(DOCUMENTS, MESSAGES, DRAFTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(PUT_DOCUMENTS, DELETE_DOCUMENTS, SCHEDULE_DELETION, SAVE_MAIL);
    }
}
