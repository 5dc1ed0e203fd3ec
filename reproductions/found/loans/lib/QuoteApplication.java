package sample;

import io.hotshard.api.*;
import java.util.Arrays;
import java.util.List;

public final class QuoteApplication implements Application {
    public record Counter(@PartitionId long eventId, long quoteCount) {}
    public record QuoteRequest(long eventId, long durationUs) {}

    static final PartitionKind EVENT = PartitionKind.define("event");
    static final Table<Counter> COUNTERS = Table.define(1, "counters", EVENT, Counter.class);
    /** Computes for durationUs, whatever the processor's speed. */
    public static final TransactionFunction<QuoteRequest, Counter> CREATE_QUOTE = TransactionFunction.define("createQuote", QuoteRequest.class, Counter.class)
            .homeIn(EVENT, QuoteRequest::eventId)
            .writes((context, request) -> {
                byte[] buffer = new byte[2000];
                for (long startNs = System.nanoTime(); System.nanoTime() - startNs < request.durationUs() * 1000; ) {
                    buffer[0] = (byte) Arrays.hashCode(buffer);
                }
                Counter stored = context.get(COUNTERS, request.eventId());
                Counter counter = new Counter(request.eventId(), stored == null ? 1 : stored.quoteCount() + 1);
                context.put(COUNTERS, counter);
                return Result.ok(counter);
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(COUNTERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(CREATE_QUOTE);
    }
}
