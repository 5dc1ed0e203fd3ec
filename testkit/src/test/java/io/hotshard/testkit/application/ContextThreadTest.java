package io.hotshard.testkit.application;

import static io.hotshard.testkit.application.Bank.ACCOUNT;
import static io.hotshard.testkit.application.Bank.ACCOUNTS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.application.Bank.Account;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A function's context refuses other threads, and any use after its call. */
final class ContextThreadTest implements Application {
    record Entry(@PartitionId long accountId, @Key long entryId) {}

    private static final Table<Entry> ENTRIES = Table.define(100, "entries", ACCOUNT, Entry.class);
    private static final Account ROW = new Account(1, 5);

    private Consumer<TransactionContext> body;
    private TransactionContext retainedContext;

    private final TransactionFunction<Account, Empty> function = TransactionFunction.define(
                    "run", Account.class, Empty.class)
            .homeIn(ACCOUNT, Account::accountId)
            .writes((context, _) -> {
                body.accept(context);
                return Result.ok();
            });

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(this);

    @Override
    public List<Table<?>> getTables() {
        return List.of(ACCOUNTS, ENTRIES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(function, Bank.OPEN);
    }

    static Stream<Consumer<TransactionContext>> listAccesses() {
        return Stream.of(
                context -> context.put(ACCOUNTS, ROW),
                context -> context.get(ACCOUNTS, 1),
                context -> context.get(ACCOUNTS, (Object) 1L),
                context -> context.scan(ENTRIES, 1, 0, 1),
                context -> context.delete(ACCOUNTS, 1),
                context -> context.prefetch(ACCOUNTS, 1),
                context -> context.schedule(0, Bank.OPEN, ROW),
                context -> context.cancel(new ScheduledCall(1, 1)),
                TransactionContext::getTimeMs,
                TransactionContext::getTransactionId);
    }

    @ParameterizedTest
    @MethodSource("listAccesses")
    void refusesOtherThread(Consumer<TransactionContext> access) {
        body = context -> {
            var error = assertThrows(
                    CompletionException.class,
                    CompletableFuture.runAsync(() -> access.accept(context), task -> new Thread(task).start())::join);
            assertInstanceOf(IllegalStateException.class, error.getCause());
        };

        assertEquals(Result.ok(), cluster.call(function, ROW));
    }

    @ParameterizedTest
    @MethodSource("listAccesses")
    void refusesUseAfterCall(Consumer<TransactionContext> access) {
        body = context -> retainedContext = context;
        cluster.call(function, ROW);

        assertThrows(IllegalStateException.class, () -> access.accept(retainedContext));
    }

    @ParameterizedTest
    @MethodSource("listAccesses")
    void refusesContextOfFailedCallInLaterCall(Consumer<TransactionContext> access) {
        body = context -> {
            retainedContext = context;
            throw new IllegalArgumentException("the first call fails");
        };
        assertThrows(HotshardException.class, () -> cluster.call(function, ROW));

        body = context -> {
            assertThrows(IllegalStateException.class, () -> access.accept(retainedContext));
            assertNull(context.get(ACCOUNTS, 1));
            access.accept(context);
        };

        assertEquals(Result.ok(), cluster.call(function, ROW));
    }
}
