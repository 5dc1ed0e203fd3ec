package io.hotshard.bench.check;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.executor.ApplicationJars;
import io.hotshard.testkit.listappend.ListAppendApplication;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Ticketing and list-append in one application, so that one cluster serves both checks and the benchmarks. */
public final class CheckApplication implements Application {
    private final Application ticketing = new TicketingApplication();
    private final Application listAppend = new ListAppendApplication();

    /** Writes a jar that only names this class, which every node already has on its class path. */
    static void writeJar(Path path) throws IOException {
        Files.write(path, ApplicationJars.createJar(CheckApplication.class));
    }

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
