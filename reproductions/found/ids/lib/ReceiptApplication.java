package sample;

import io.hotshard.api.*;
import java.util.ArrayList;
import java.util.List;

/** Each write of a book takes the next position, so the positions are the commit order. */
public final class ReceiptApplication implements Application {
    static final PartitionKind BOOK = PartitionKind.define("book");
    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final PartitionKind CODE = PartitionKind.define("code");

    public record Book(@PartitionId long bookId, long position, long lastAccountId) {}
    public record Entry(@PartitionId long accountId, @Key long firstKey, @Key long secondKey, long bookId) {}
    public record Wallet(@PartitionId long accountId, long useCount) {}
    public record Receipt(@PartitionId long accountId, @Key String code, long bookId) {}
    public record Code(@PartitionId String code, long bookId) {}

    public record Request(long bookId, long accountId) {}
    public record Commit(long position, long transactionId, long timeMs) {}

    static final Table<Book> BOOKS = Table.define(1, "books", BOOK, Book.class);
    static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", ACCOUNT, Entry.class);
    static final Table<Wallet> WALLETS = Table.defineLendable(3, "wallets", ACCOUNT, Wallet.class);
    static final Table<Receipt> RECEIPTS = Table.defineLendable(4, "receipts", ACCOUNT, Receipt.class);
    static final Table<Code> CODES = Table.defineLendable(5, "codes", CODE, Code.class);

    static final TransactionFunction<Request, Empty> EXPIRE = TransactionFunction.define("expire", Request.class, Empty.class)
            .homeIn(BOOK, Request::bookId)
            .makeInternal()
            .writes((context, request) -> Result.ok());

    static void useWallet(TransactionContext context, long accountId) {
        Wallet wallet = context.get(WALLETS, accountId);
        context.put(WALLETS, new Wallet(accountId, wallet == null ? 1 : wallet.useCount() + 1));
    }

    /** steps names the rows that the call writes besides its book. */
    static Result<Commit> executeSteps(TransactionContext context, Request request, String[] steps) {
        long bookId = request.bookId();
        long accountId = request.accountId();
        Book stored = context.get(BOOKS, bookId);
        Book book = stored == null ? new Book(bookId, 0, 0) : stored;
        long id = context.getTransactionId();
        long lastAccountId = book.lastAccountId();
        for (String step : steps) {
            switch (step) {
                case "local" -> {}
                case "id" -> context.put(ENTRIES, new Entry(accountId, id, -1, bookId));
                case "receipt" -> context.put(RECEIPTS, new Receipt(accountId, "order-" + id, bookId));
                case "code" -> context.put(CODES, new Code("order-" + bookId + "-" + id, bookId));
                case "time" -> context.put(ENTRIES, new Entry(accountId, context.getTimeMs(), -2, bookId));
                case "timeAndId" -> context.put(ENTRIES, new Entry(accountId, context.getTimeMs(), id, bookId));
                case "counter" -> context.put(ENTRIES, new Entry(accountId, book.position(), -3, bookId));
                case "wallet" -> useWallet(context, accountId);
                case "house" -> useWallet(context, 7);
                case "stripe" -> useWallet(context, id % 16);
                case "second" -> useWallet(context, context.getTimeMs() / 1000);
                case "refund" -> {
                    useWallet(context, book.lastAccountId());
                    lastAccountId = accountId;
                }
                case "schedule" -> context.put(ENTRIES, new Entry(accountId, context.schedule(context.getTimeMs() + 600_000, EXPIRE, request).callId(), -4, bookId));
                default -> throw new IllegalArgumentException("step=" + step + " is unknown");
            }
        }
        context.put(BOOKS, new Book(bookId, book.position() + 1, lastAccountId));
        return Result.ok(new Commit(book.position() + 1, id, context.getTimeMs()));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(BOOKS, ENTRIES, WALLETS, RECEIPTS, CODES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        List<TransactionFunction<?, ?>> functions = new ArrayList<>(List.of(EXPIRE));
        for (String first : List.of("local", "id", "receipt", "code", "stripe")) {
            for (String second : List.of("local", "time", "timeAndId", "counter", "wallet", "house", "second", "refund", "schedule")) {
                String[] steps = {first, second};
                functions.add(TransactionFunction.define(first + "_" + second, Request.class, Commit.class)
                        .homeIn(BOOK, Request::bookId)
                        .writes((context, request) -> executeSteps(context, request, steps)));
            }
        }
        return functions;
    }
}
