package app;

import io.hotshard.api.*;
import java.util.*;
import java.util.concurrent.RecursiveAction;

/** Functions whose forked tasks are still pending at a put, or at the end of the call. */
public final class ForkApplication implements Application {
    public record Request(long quoteId, boolean joinsTask) {}

    public record Quote(@PartitionId long quoteId, List<Long> offers, long price) {}

    public record Response(long price) {}

    static final long PRICE = 42;
    static final long OFFER = 7;
    static final PartitionKind QUOTE = PartitionKind.define("quote");
    static final Table<Quote> QUOTES = Table.define(1, "quotes", QUOTE, Quote.class);

    static final class Action extends RecursiveAction {
        private final Runnable body;

        Action(Runnable body) {
            this.body = body;
        }

        @Override
        protected void compute() {
            body.run();
        }

        static void finishTasks() {
            helpQuiesce();
        }
    }

    /** Stores the offers that a task has appended to a thread-safe list so far. */
    public static final TransactionFunction<Request, Response> STORE_QUOTE = TransactionFunction.define("storeQuote", Request.class, Response.class)
            .homeIn(QUOTE, Request::quoteId)
            .writes((context, request) -> {
                List<Long> offers = new java.util.concurrent.CopyOnWriteArrayList<>();
                Action search = new Action(() -> {
                    for (int index = 0; index < 500; index++) {
                        offers.add(OFFER);
                    }
                });
                search.fork();
                while (offers.isEmpty()) {
                    Thread.onSpinWait();
                }
                if (request.joinsTask()) {
                    search.join();
                }
                context.put(QUOTES, new Quote(request.quoteId(), offers, PRICE));
                return Result.ok(new Response(PRICE));
            });

    /** Forks tasks that compute for 1 ms and then put the row, and fails before it joins them. */
    public static final TransactionFunction<Request, Response> FAIL_QUOTE = TransactionFunction.define("failQuote", Request.class, Response.class)
            .homeIn(QUOTE, Request::quoteId)
            .writes((context, request) -> {
                for (int index = 0; index < 50; index++) {
                    new Action(() -> {
                        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 1_000_000; ) {}
                        context.put(QUOTES, new Quote(request.quoteId(), List.of(), PRICE));
                    }).fork();
                }
                throw new IllegalArgumentException("the quote is invalid");
            });

    /** Writes nothing. It waits for its own task with join if joinsTask is true, and otherwise with helpQuiesce. */
    public static final TransactionFunction<Request, Response> RUN_TASK = TransactionFunction.define("runTask", Request.class, Response.class)
            .homeIn(QUOTE, Request::quoteId)
            .writes((context, request) -> {
                Action task = new Action(() -> {});
                task.fork();
                if (request.joinsTask()) {
                    task.join();
                } else {
                    Action.finishTasks();
                }
                return Result.ok(new Response(0));
            });

    public static final TransactionFunction<Request, Response> GET_PRICE = TransactionFunction.define("getPrice", Request.class, Response.class)
            .homeIn(QUOTE, Request::quoteId)
            .reads((context, request) -> {
                Quote quote = context.get(QUOTES, request.quoteId());
                return Result.ok(new Response(quote == null ? 0 : quote.price()));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(QUOTES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(STORE_QUOTE, FAIL_QUOTE, RUN_TASK, GET_PRICE);
    }
}
