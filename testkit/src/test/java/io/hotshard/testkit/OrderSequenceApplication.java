package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Application;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Makes a ticketing application also record whether each event's order IDs increase in commit order. */
record OrderSequenceApplication(Application ticketing) implements Application {
    record OrderSequence(@PartitionId long eventId, long lastOrderId, int inversionCount) {}

    private static final Table<OrderSequence> ORDER_SEQUENCES =
            Table.define(200, "orderSequences", Tables.EVENT, OrderSequence.class);

    static void checkIdOrder(Requests requests) {
        for (OrderSequence sequence : requests.exportTable(ORDER_SEQUENCES)) {
            assertEquals(0, sequence.inversionCount(), "orders out of ID order in eventId=" + sequence.eventId());
        }
    }

    @Override
    public List<Table<?>> getTables() {
        return Stream.concat(ticketing.getTables().stream(), Stream.of(ORDER_SEQUENCES))
                .toList();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        List<TransactionFunction<?, ?>> functions = new ArrayList<>(ticketing.getFunctions());
        replaceFunction(functions, Functions.PURCHASE_SEATS, SeatRequest::eventId);
        replaceFunction(functions, Functions.CHECKOUT_HOLD, HoldRequest::eventId);
        return functions;
    }

    private static <A extends Record> void replaceFunction(
            List<TransactionFunction<?, ?>> functions,
            TransactionFunction<A, Purchase> original,
            ToLongFunction<A> eventSelector) {
        functions.set(
                functions.indexOf(original),
                TransactionFunction.define(original.getName(), original.getArgumentType(), Purchase.class)
                        .homeIn(Tables.EVENT, eventSelector)
                        .rejectWith(Rejection.class)
                        .withPriority(original.getPriority())
                        .writes((context, request) -> {
                            Result<Purchase> result = original.getBody().execute(context, request);
                            if (result.isOk()) {
                                recordOrder(
                                        context,
                                        eventSelector.applyAsLong(request),
                                        result.getValue().orderId());
                            }
                            return result;
                        }));
    }

    private static void recordOrder(TransactionContext context, long eventId, long orderId) {
        OrderSequence last =
                Objects.requireNonNullElse(context.get(ORDER_SEQUENCES, eventId), new OrderSequence(eventId, 0, 0));
        context.put(
                ORDER_SEQUENCES,
                new OrderSequence(eventId, orderId, last.inversionCount() + (orderId > last.lastOrderId() ? 0 : 1)));
    }
}
