package io.hotshard.bench.check;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.listappend.ListAppendApplication;
import io.hotshard.ticketing.TicketingApplication;
import java.util.List;
import java.util.stream.Stream;

/** Ticketing and list-append in one application, so that one cluster serves both checks and the benchmarks. */
public final class CheckApplication implements Application {
    private final Application ticketing = new TicketingApplication();
    private final Application listAppend = new ListAppendApplication();

    @Override
    public List<Table<?>> getTables() {
        return Stream.concat(ticketing.getTables().stream(), listAppend.getTables().stream())
                .toList();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return Stream.concat(ticketing.getFunctions().stream(), listAppend.getFunctions().stream())
                .toList();
    }

    @Override
    public List<Call<?, ?>> createWarmUpCalls(int round) {
        return ticketing.createWarmUpCalls(round);
    }
}
