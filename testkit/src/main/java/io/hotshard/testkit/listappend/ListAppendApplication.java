package io.hotshard.testkit.listappend;

import io.hotshard.api.Application;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Key;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.history.Attempt.Status;
import io.hotshard.testkit.history.ListKey;
import io.hotshard.testkit.history.Operation;
import io.hotshard.testkit.history.Transaction;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the {@link Transaction}s of a list-append history.
 *
 * <p>A list with an even key is one row. A list with an odd key alternates between two rows: each append deletes one
 * and inserts the other. That exercises deletes and absent rows, and yet every version of a list stays distinct.
 */
public final class ListAppendApplication implements Application {
    public record ListRow(
            @PartitionId long partitionId,
            @Key long key,
            @Key long slot,
            List<Long> elements) {}

    public record Observations(List<List<Long>> lists) {}

    public enum Rejection {
        TOO_SHORT,
        TOO_LONG
    }

    public static final PartitionKind GROUP = PartitionKind.define("group");
    // The table IDs differ from those of ticketing, so that one cluster can serve both applications.
    public static final Table<ListRow> LENDABLE_LISTS =
            Table.defineLendable(101, "lendableLists", GROUP, ListRow.class);
    public static final Table<ListRow> HOME_LISTS = Table.define(102, "homeLists", GROUP, ListRow.class);

    public static final TransactionFunction<Transaction, Observations> READ_LISTS =
            defineFunction("readLists").reads(ListAppendApplication::runTransaction);
    public static final TransactionFunction<Transaction, Observations> UPDATE_LISTS =
            defineFunction("updateLists").writes(ListAppendApplication::runTransaction);
    private static final TransactionFunction<Transaction, Observations> UPDATE_LISTS_LATER =
            defineFunction("updateListsLater").makeInternal().writes(ListAppendApplication::runTransaction);

    @Override
    public List<Table<?>> getTables() {
        return List.of(LENDABLE_LISTS, HOME_LISTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(READ_LISTS, UPDATE_LISTS, UPDATE_LISTS_LATER);
    }

    public static TransactionFunction<Transaction, Observations> selectFunction(Transaction transaction) {
        return transaction.needsRequestId() ? UPDATE_LISTS : READ_LISTS;
    }

    /** Returns how a history records this error. */
    public static Status classifyError(HotshardException error) {
        if (error.getErrorCode() == ErrorCode.FUNCTION_FAILED) {
            return Status.FUNCTION_FAILED;
        }
        if (error.getErrorCode() == ErrorCode.REQUEST_CANCELLED) {
            return Status.REQUEST_CANCELLED;
        }
        return error.getOutcome() == Outcome.NOT_APPLIED ? Status.NOT_APPLIED : Status.UNKNOWN;
    }

    private static TransactionFunction.Builder<Transaction, Observations> defineFunction(String name) {
        return TransactionFunction.define(name, Transaction.class, Observations.class)
                .homeIn(GROUP, Transaction::homePartitionId)
                .rejectWith(Rejection.class);
    }

    private static Result<Observations> runTransaction(TransactionContext context, Transaction transaction) {
        List<List<Long>> observedLists = new ArrayList<>();
        for (Operation operation : transaction.operations()) {
            switch (operation.kind()) {
                case READ -> observedLists.add(readList(context, operation.list()));
                case APPEND -> observedLists.add(appendElement(context, operation.list(), operation.value()));
                case SCAN -> observedLists.addAll(scanLists(context, operation));
            }
        }
        if (!transaction.scheduledOperations().isEmpty()) {
            context.schedule(
                    context.getTimeMs() + transaction.scheduleDelayMs(),
                    UPDATE_LISTS_LATER,
                    new Transaction(transaction.homePartitionId(), transaction.scheduledOperations()));
        }
        boolean longEnough = observedLists.getFirst().size() >= transaction.guardLength();
        Result<Observations> success = Result.ok(new Observations(observedLists));
        return switch (transaction.guard()) {
            case NONE -> success;
            case REQUIRE_AT_LEAST -> longEnough ? success : Result.reject(Rejection.TOO_SHORT);
            case REQUIRE_FEWER -> longEnough ? Result.reject(Rejection.TOO_LONG) : success;
            case THROW -> throw new IllegalStateException("the transaction has guard=THROW");
        };
    }

    /** Concatenates the rows of a list, so that a lost delete shows as repeated elements. */
    private static List<Long> readList(TransactionContext context, ListKey list) {
        List<Long> elements = new ArrayList<>();
        for (int slot = 0; slot < getSlotCount(list); slot++) {
            ListRow row = context.get(getTable(list), list.partitionId(), list.key(), slot);
            if (row != null) {
                elements.addAll(row.elements());
            }
        }
        return elements;
    }

    /** Returns the list as it was before. */
    private static List<Long> appendElement(TransactionContext context, ListKey list, long element) {
        List<Long> elements = readList(context, list);
        List<Long> extended = new ArrayList<>(elements);
        extended.add(element);
        int slotCount = getSlotCount(list);
        if (slotCount > 1) {
            context.delete(getTable(list), list.partitionId(), list.key(), elements.size() % slotCount);
        }
        context.put(getTable(list), new ListRow(list.partitionId(), list.key(), extended.size() % slotCount, extended));
        return elements;
    }

    private static List<List<Long>> scanLists(TransactionContext context, Operation scan) {
        ListKey first = scan.list();
        List<ListRow> rows = context.scan(getTable(first), first.partitionId(), first.key(), 2 * (int) scan.value());
        return scan.listObservedKeys().stream()
                .map(list -> rows.stream()
                        .filter(row -> row.key() == list.key())
                        .flatMap(row -> row.elements().stream())
                        .toList())
                .toList();
    }

    private static int getSlotCount(ListKey list) {
        return 1 + Math.floorMod(list.key(), 2);
    }

    private static Table<ListRow> getTable(ListKey list) {
        return list.lendable() ? LENDABLE_LISTS : HOME_LISTS;
    }
}
