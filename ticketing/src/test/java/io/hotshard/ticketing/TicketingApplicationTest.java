package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.PURCHASE_SEATS;
import static io.hotshard.ticketing.Tables.FAN;
import static io.hotshard.ticketing.Tables.FAN_ORDERS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.Catalog;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TicketingApplicationTest {
    private final Application application =
            ServiceLoader.load(Application.class).findFirst().orElseThrow();

    @Test
    void declaresConsistentCatalog() {
        Catalog catalog = new Catalog(application);
        assertEquals(PURCHASE_SEATS, catalog.findFunction("purchaseSeats"));
        for (Table<?> table : catalog.getTables()) {
            assertEquals(table.getPartitionKind().equals(FAN), table.isLendable(), table.getName());
        }
    }

    @Test
    void warmsUpEveryFunctionAndRejectionWithoutExhaustingSeats() {
        MapDatabase database = new MapDatabase();
        Set<String> outcomes = new HashSet<>();
        int roundCount = 60;
        for (int round = 0; round < roundCount; round++) {
            if (round == roundCount - 10) {
                outcomes.clear();
            }
            Queue<Call<?, ?>> calls = new ArrayDeque<>(application.createWarmUpCalls(round));
            while (!calls.isEmpty()) {
                calls.addAll(database.runCall(calls.remove(), outcomes));
            }
            database.advanceTime(1);
        }
        for (TransactionFunction<?, ?> function : application.getFunctions()) {
            assertTrue(
                    function.isInternal() || function.isBulk() || outcomes.contains(function + ":OK"),
                    function.getName());
        }
        for (Rejection rejection : Rejection.values()) {
            assertTrue(outcomes.stream().anyMatch(outcome -> outcome.endsWith(":" + rejection)), rejection.name());
        }
        Set<Long> eventIdsWithOrders =
                database.exportTable(FAN_ORDERS).stream().map(FanOrder::eventId).collect(Collectors.toSet());
        assertEquals(Set.of(WarmUpCalls.FIRST_SALE_EVENT_ID, WarmUpCalls.FIRST_SALE_EVENT_ID + 1), eventIdsWithOrders);
        assertTrue(database.getRowCount() < 300 * roundCount, "rowCount=" + database.getRowCount());
    }
}
