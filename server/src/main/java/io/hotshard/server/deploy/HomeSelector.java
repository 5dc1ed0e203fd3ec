package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.server.http.ArgumentRunner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes the home partition that one version selects for encoded arguments. */
final class HomeSelector {
    private HomeSelector() {}

    /** Returns null if the version has no such function or refuses arguments. See {@link ArgumentRunner} for failures. */
    static @Nullable Long findHome(
            Catalog catalog, int functionId, ByteReader arguments, Consumer<FunctionMonitor> endExecution) {
        return findHome(catalog, functionId, arguments, endExecution, true);
    }

    static @Nullable Long findHome(
            Catalog catalog,
            int functionId,
            ByteReader arguments,
            Consumer<FunctionMonitor> endExecution,
            boolean skipsQuarantined) {
        TransactionFunction<?, ?> function = catalog.findFunction(functionId);
        return function == null
                ? null
                : ArgumentRunner.tryRun(
                        catalog, function, () -> hashHome(function, arguments), endExecution, skipsQuarantined);
    }

    private static <A extends Record> long hashHome(TransactionFunction<A, ?> function, ByteReader arguments) {
        return function.hashHomePartition(function.getArgumentCodec().decode(arguments));
    }
}
