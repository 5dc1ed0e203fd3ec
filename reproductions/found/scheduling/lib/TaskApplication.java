package sample;

import io.hotshard.api.*;
import java.util.List;

/** Schedules tasks, and counts those that run early, twice or after their cancellation. */
public final class TaskApplication implements Application {
    static final PartitionKind BOOK = PartitionKind.define("book");
    static final PartitionKind ACCOUNT = PartitionKind.define("account");

    public record Book(@PartitionId long bookId, long position, long lastAccountId) {}
    public record Counts(@PartitionId long bookId, long scheduledCount, long completedCount, long cancelledCount, long violationCount, long maxLatenessMs, long lastCompletionMs) {}
    public record Task(@PartitionId long bookId, @Key long taskId, long dueMs, long callId) {}
    public record Wallet(@PartitionId long accountId, @Key long walletId, long useCount) {}

    public record BookRequest(long bookId) {}
    public record Bid(long bookId, long accountId) {}
    public record Commit(long position, long transactionId) {}
    /** An account ID of 0 selects no wallet, and -1 selects the task's own account. */
    public record Batch(long bookId, int count, long delayMs, long firstAccountId, long secondAccountId) {}
    public record Step(long bookId, long taskId, long firstAccountId, long secondAccountId) {}

    static final Table<Book> BOOKS = Table.define(1, "books", BOOK, Book.class);
    static final Table<Counts> COUNTS = Table.define(2, "counts", BOOK, Counts.class);
    static final Table<Task> TASKS = Table.define(3, "tasks", BOOK, Task.class);
    static final Table<Wallet> WALLETS = Table.defineLendable(4, "wallets", ACCOUNT, Wallet.class);

    static Counts getCounts(TransactionContext context, long bookId) {
        Counts counts = context.get(COUNTS, bookId);
        return counts == null ? new Counts(bookId, 0, 0, 0, 0, 0, 0) : counts;
    }

    static void useWallet(TransactionContext context, long accountId, long walletId) {
        if (accountId != 0) {
            long id = accountId < 0 ? walletId + 1 : accountId;
            Wallet wallet = context.get(WALLETS, id, walletId);
            context.put(WALLETS, new Wallet(id, walletId, wallet == null ? 1 : wallet.useCount() + 1));
        }
    }

    static final TransactionFunction<Step, Empty> RUN_TASK = TransactionFunction.define("runTask", Step.class, Empty.class)
            .homeIn(BOOK, Step::bookId)
            .makeInternal()
            .writes((context, step) -> {
                useWallet(context, step.firstAccountId(), step.taskId());
                useWallet(context, step.secondAccountId(), step.taskId());
                Task task = context.get(TASKS, step.bookId(), step.taskId());
                Counts counts = getCounts(context, step.bookId());
                long latenessMs = task == null ? -1 : context.getTimeMs() - task.dueMs();
                context.delete(TASKS, step.bookId(), step.taskId());
                context.put(COUNTS, new Counts(step.bookId(), counts.scheduledCount(), counts.completedCount() + 1, counts.cancelledCount(),
                        counts.violationCount() + (latenessMs < 0 ? 1 : 0), Math.max(counts.maxLatenessMs(), latenessMs), context.getTimeMs()));
                return Result.ok();
            });

    static final TransactionFunction<Batch, Empty> SCHEDULE_TASKS = TransactionFunction.define("scheduleTasks", Batch.class, Empty.class)
            .homeIn(BOOK, Batch::bookId)
            .writes((context, batch) -> {
                Counts counts = getCounts(context, batch.bookId());
                long dueMs = context.getTimeMs() + batch.delayMs();
                for (long taskId = counts.scheduledCount(); taskId < counts.scheduledCount() + batch.count(); taskId++) {
                    ScheduledCall call = context.schedule(dueMs, RUN_TASK, new Step(batch.bookId(), taskId, batch.firstAccountId(), batch.secondAccountId()));
                    context.put(TASKS, new Task(batch.bookId(), taskId, call.timeMs(), call.callId()));
                }
                context.put(COUNTS, new Counts(batch.bookId(), counts.scheduledCount() + batch.count(), counts.completedCount(), counts.cancelledCount(),
                        counts.violationCount(), counts.maxLatenessMs(), counts.lastCompletionMs()));
                return Result.ok();
            });

    /** Cancels every third of the latest 60 tasks, if it is pending. */
    static final TransactionFunction<BookRequest, Empty> CANCEL_TASKS = TransactionFunction.define("cancelTasks", BookRequest.class, Empty.class)
            .homeIn(BOOK, BookRequest::bookId)
            .writes((context, request) -> {
                Counts counts = getCounts(context, request.bookId());
                long cancelledCount = counts.cancelledCount();
                for (long taskId = counts.scheduledCount() - 1; taskId >= Math.max(0, counts.scheduledCount() - 60); taskId -= 3) {
                    Task task = context.get(TASKS, request.bookId(), taskId);
                    if (task != null) {
                        context.cancel(new ScheduledCall(task.dueMs(), task.callId()));
                        context.delete(TASKS, request.bookId(), taskId);
                        cancelledCount++;
                    }
                }
                context.put(COUNTS, new Counts(request.bookId(), counts.scheduledCount(), counts.completedCount(), cancelledCount,
                        counts.violationCount(), counts.maxLatenessMs(), counts.lastCompletionMs()));
                return Result.ok();
            });

    /** Refunds the previous bidder, so that concurrent bids take the partition lock. */
    static final TransactionFunction<Bid, Commit> PLACE_BID = TransactionFunction.define("placeBid", Bid.class, Commit.class)
            .homeIn(BOOK, Bid::bookId)
            .writes((context, bid) -> {
                Book stored = context.get(BOOKS, bid.bookId());
                Book book = stored == null ? new Book(bid.bookId(), 0, 0) : stored;
                useWallet(context, book.lastAccountId(), -1);
                context.put(BOOKS, new Book(bid.bookId(), book.position() + 1, bid.accountId()));
                return Result.ok(new Commit(book.position() + 1, context.getTransactionId()));
            });

    static final TransactionFunction<BookRequest, Counts> GET_COUNTS = TransactionFunction.define("getCounts", BookRequest.class, Counts.class)
            .homeIn(BOOK, BookRequest::bookId)
            .writes((context, request) -> Result.ok(getCounts(context, request.bookId())));

    @Override
    public List<Table<?>> getTables() {
        return List.of(BOOKS, COUNTS, TASKS, WALLETS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(RUN_TASK, SCHEDULE_TASKS, CANCEL_TASKS, PLACE_BID, GET_COUNTS);
    }
}
