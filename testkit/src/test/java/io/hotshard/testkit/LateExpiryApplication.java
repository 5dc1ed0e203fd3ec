package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TicketingApplication;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;

/**
 * Ticketing in which the holds of every fourth fan expire LAG_MS before their scheduled calls run. That stands in for a
 * backlog of expiries, which a random simulation has too few holds to cause.
 */
final class LateExpiryApplication implements Application {
    private static final long LAG_MS = Simulation.SCHEDULED_CALL_HORIZON_MS - 5;
    private static final TransactionFunction<?, ?> HOLD_SEATS = TransactionFunction.define(
                    Functions.HOLD_SEATS.getName(), SeatRequest.class, HeldSeats.class)
            .rejectWith(Rejection.class)
            .homeIn(Tables.EVENT, SeatRequest::eventId)
            .writes(LateExpiryApplication::holdSeats);

    private final Application ticketing = new TicketingApplication();

    @Override
    public List<Table<?>> getTables() {
        return ticketing.getTables();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return ticketing.getFunctions().stream()
                .<TransactionFunction<?, ?>>map(function -> function == Functions.HOLD_SEATS ? HOLD_SEATS : function)
                .toList();
    }

    private static Result<HeldSeats> holdSeats(TransactionContext context, SeatRequest request) {
        return Functions.HOLD_SEATS.getBody().execute(request.fanId() % 4 == 1 ? shiftTime(context) : context, request);
    }

    /** Returns a view of context in which all times are LAG_MS earlier. */
    private static TransactionContext shiftTime(TransactionContext context) {
        InvocationHandler handler = (_, method, arguments) -> {
            try {
                return switch (method.getName()) {
                    case "getTimeMs" -> context.getTimeMs() - LAG_MS;
                    case "schedule" -> {
                        arguments[0] = (long) arguments[0] + LAG_MS;
                        ScheduledCall call = (ScheduledCall) method.invoke(context, arguments);
                        yield new ScheduledCall(call.timeMs() - LAG_MS, call.callId());
                    }
                    default -> method.invoke(context, arguments);
                };
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        };
        return (TransactionContext) Proxy.newProxyInstance(
                TransactionContext.class.getClassLoader(), new Class<?>[] {TransactionContext.class}, handler);
    }
}
