package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** A scheduled call whose time has come. */
final class DueCall extends FunctionCall {
    final ScheduledCall key;
    /** See {@link DueCallPacer}. */
    final boolean prepaid;

    DueCall(
            ScheduledCall key,
            boolean prepaid,
            Catalog catalog,
            TransactionFunction<?, ?> function,
            Record arguments,
            int argumentBytes) {
        super(catalog, function, arguments, argumentBytes);
        this.key = key;
        this.prepaid = prepaid;
    }

    @Override
    List<Caller> getCallers() {
        return List.of();
    }
}
