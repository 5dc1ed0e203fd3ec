package io.hotshard.testkit.application;

import static io.hotshard.testkit.application.Bank.ACCOUNT;
import static io.hotshard.testkit.application.Bank.ACCOUNTS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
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
        return List.of(ACCOUNTS);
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
}
