package io.hotshard.server.limits;

import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.Limits;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.Arrays;
import java.util.List;

/** Each function comes close to one of the {@link Limits}. Each write counts its executions in a receipt. */
public final class LimitsApplication implements Application {
    public record Document(@PartitionId long ownerId, @Key long key, byte[] content) {}

    public record Entry(@PartitionId long ownerId, @Key long key, int stamp) {}

    public record SharedDocument(@PartitionId long ownerId, long version, byte[] content) {}

    public record Receipt(@PartitionId long ownerId, @Key long callNumber, int executionCount) {}

    /** Takes one byte in a frame, and about twenty when it is decoded. */
    public record Filler(boolean value) {}

    public record Request(long ownerId, long callNumber, List<Filler> padding) {}

    /** isConsistent is false if a read saw a part of a write. */
    public record Reply(boolean isConsistent, byte[] padding) {}

    /** Exceeds the keys and length fields of any row, request or reply. */
    static final int OVERHEAD_BYTES = 256;

    private static final byte[] NO_BYTES = {};
    private static final int DOCUMENT_BYTES = Limits.MAX_ROW_BYTES - OVERHEAD_BYTES;
    private static final int DOCUMENT_COUNT = Limits.MAX_WRITE_SET_BYTES / Limits.MAX_ROW_BYTES;
    /** The receipt is one more row. */
    private static final int ENTRY_COUNT = Limits.MAX_WRITE_SET_ROWS - 1;

    private static final PartitionKind OWNER = PartitionKind.define("owner");
    static final Table<Document> DOCUMENTS = Table.define(1, "documents", OWNER, Document.class);
    static final Table<Entry> ENTRIES = Table.define(2, "entries", OWNER, Entry.class);
    static final Table<SharedDocument> SHARED_DOCUMENTS =
            Table.defineLendable(3, "sharedDocuments", OWNER, SharedDocument.class);
    static final Table<Receipt> RECEIPTS = Table.define(4, "receipts", OWNER, Receipt.class);

    static final TransactionFunction<Request, Reply> PUT_DOCUMENTS =
            defineWrite("putDocuments", LimitsApplication::putDocuments);
    static final TransactionFunction<Request, Reply> UPDATE_SHARED_DOCUMENTS =
            defineWrite("updateSharedDocuments", LimitsApplication::updateSharedDocuments);
    static final TransactionFunction<Request, Reply> SCHEDULE_PUT = defineFunction("schedulePut")
            .writes((context, request) -> {
                context.schedule(context.getTimeMs() + 500, PUT_DOCUMENTS, request);
                return createReply(true, 0);
            });

    static final List<TransactionFunction<Request, Reply>> FUNCTIONS = List.of(
            PUT_DOCUMENTS,
            UPDATE_SHARED_DOCUMENTS,
            SCHEDULE_PUT,
            defineWrite("deleteDocuments", LimitsApplication::deleteDocuments),
            defineWrite("putEntries", LimitsApplication::putEntries),
            defineWrite("deleteEntries", LimitsApplication::deleteEntries),
            defineWrite("storeLargeResult", (_, _) -> createReply(true, Limits.MAX_RESULT_BYTES - OVERHEAD_BYTES)),
            defineFunction("readDocuments").reads(LimitsApplication::readDocuments),
            defineFunction("readSharedDocuments").reads(LimitsApplication::readSharedDocuments),
            defineFunction("scanEntries").reads(LimitsApplication::scanEntries));

    @Override
    public List<Table<?>> getTables() {
        return List.of(DOCUMENTS, ENTRIES, SHARED_DOCUMENTS, RECEIPTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.copyOf(FUNCTIONS);
    }

    /** Returns the partition of one of the lendable rows that the calls of ownerId share with those of other owners. */
    static long getSharedId(long ownerId, int index) {
        return 1000 + ownerId % 4 * Limits.MAX_LENDABLE_ROWS + index;
    }

    private static TransactionFunction.Builder<Request, Reply> defineFunction(String name) {
        return TransactionFunction.define(name, Request.class, Reply.class).homeIn(OWNER, Request::ownerId);
    }

    private static TransactionFunction<Request, Reply> defineWrite(
            String name, TransactionFunction.Body<Request, Reply> body) {
        return defineFunction(name).writes((context, request) -> {
            Receipt old = context.get(RECEIPTS, request.ownerId(), request.callNumber());
            context.put(
                    RECEIPTS,
                    new Receipt(request.ownerId(), request.callNumber(), old == null ? 1 : old.executionCount() + 1));
            return body.execute(context, request);
        });
    }

    private static Result<Reply> createReply(boolean isConsistent, int paddingBytes) {
        return Result.ok(new Reply(isConsistent, paddingBytes == 0 ? NO_BYTES : new byte[paddingBytes]));
    }

    private static Result<Reply> putDocuments(TransactionContext context, Request request) {
        byte[] content = new byte[DOCUMENT_BYTES];
        Arrays.fill(content, (byte) request.callNumber());
        for (int key = 0; key < DOCUMENT_COUNT; key++) {
            context.put(DOCUMENTS, new Document(request.ownerId(), key, content));
        }
        return createReply(true, 0);
    }

    private static Result<Reply> deleteDocuments(TransactionContext context, Request request) {
        for (int key = 0; key < DOCUMENT_COUNT; key++) {
            context.delete(DOCUMENTS, request.ownerId(), key);
        }
        return createReply(true, 0);
    }

    private static Result<Reply> readDocuments(TransactionContext context, Request request) {
        List<Document> documents = context.scan(DOCUMENTS, request.ownerId(), 0, DOCUMENT_COUNT);
        boolean isConsistent = documents.size() % DOCUMENT_COUNT == 0
                && documents.stream()
                        .allMatch(row -> Arrays.equals(
                                row.content(), documents.getFirst().content()));
        return createReply(isConsistent, Limits.MAX_RESULT_BYTES - OVERHEAD_BYTES);
    }

    private static Result<Reply> putEntries(TransactionContext context, Request request) {
        for (int key = 0; key < ENTRY_COUNT; key++) {
            context.put(ENTRIES, new Entry(request.ownerId(), key, (int) request.callNumber()));
        }
        return createReply(true, 0);
    }

    private static Result<Reply> deleteEntries(TransactionContext context, Request request) {
        for (int key = 0; key < ENTRY_COUNT; key++) {
            context.delete(ENTRIES, request.ownerId(), key);
        }
        return createReply(true, 0);
    }

    private static Result<Reply> scanEntries(TransactionContext context, Request request) {
        List<Entry> entries = context.scan(ENTRIES, request.ownerId(), 0, ENTRY_COUNT);
        List<Entry> repeatedEntries =
                context.scan(ENTRIES, request.ownerId(), 0, Limits.MAX_SCANNED_ROWS - ENTRY_COUNT);
        return createReply(
                entries.size() % ENTRY_COUNT == 0
                        && entries.stream()
                                .allMatch(entry -> entry.stamp()
                                        == repeatedEntries.getFirst().stamp()),
                0);
    }

    private static Result<Reply> updateSharedDocuments(TransactionContext context, Request request) {
        byte[] content = new byte[DOCUMENT_BYTES];
        for (int index = 0; index < Limits.MAX_LENDABLE_ROWS; index++) {
            long sharedId = getSharedId(request.ownerId(), index);
            context.put(SHARED_DOCUMENTS, new SharedDocument(sharedId, readVersion(context, sharedId) + 1, content));
        }
        return createReply(true, 0);
    }

    private static Result<Reply> readSharedDocuments(TransactionContext context, Request request) {
        long firstVersion = readVersion(context, getSharedId(request.ownerId(), 0));
        boolean isConsistent = true;
        for (int index = 1; index < Limits.MAX_LENDABLE_ROWS; index++) {
            isConsistent &= readVersion(context, getSharedId(request.ownerId(), index)) == firstVersion;
        }
        return createReply(isConsistent, Limits.MAX_RESULT_BYTES - OVERHEAD_BYTES);
    }

    private static long readVersion(TransactionContext context, long sharedId) {
        SharedDocument document = context.get(SHARED_DOCUMENTS, sharedId);
        return document == null ? 0 : document.version();
    }
}
