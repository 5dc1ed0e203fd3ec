package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Table;
import io.hotshard.client.core.ExportRange;
import io.hotshard.protocol.RangeMap;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.Tables;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ExportTest {
    /** Enough for several pages, whose ends fall at different rows of a partition. */
    private static final int FAN_COUNT = 1_500;

    private static final int ORDERS_PER_SELECTED_FAN = 22;

    @Test
    void exportsEachRowOnceBetweenRunsOfOtherTables() {
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 1)) {
            long eventId = scenario.createEvent(0);
            long[] fanIds = scenario.createWallets(0, FAN_COUNT);
            int orderCount = 0;
            for (int fanIndex = 0; fanIndex < FAN_COUNT; fanIndex++) {
                for (int count = 0; count < fanIndex % 7; count++, orderCount++) {
                    SeatRequest request = SeatRequest.ofQuantity(eventId, fanIds[fanIndex], 1);
                    var _ = scenario.submitCall(Functions.PURCHASE_SEATS, request);
                }
            }
            scenario.cluster.runFor(1_000);
            assertDistinctRowCount(scenario, Tables.EVENTS, 1);
            assertDistinctRowCount(scenario, Tables.WALLETS, FAN_COUNT);
            assertDistinctRowCount(scenario, Tables.ORDERS, orderCount);
            assertDistinctRowCount(scenario, Tables.FAN_ORDERS, orderCount);
        }
    }

    @Test
    void exportsOnlySelectedPartitionsAcrossPagesAndShards() {
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 2)) {
            long[] fanIds = LongStream.concat(
                            Arrays.stream(scenario.createWallets(0, 300)),
                            Arrays.stream(scenario.createWallets(1, 150)))
                    .toArray();
            // The orders of one group of partitions exceed a page.
            for (int round = 0; round < ORDERS_PER_SELECTED_FAN; round++) {
                long eventId = scenario.createEvent(0);
                for (long fanId : fanIds) {
                    var _ = scenario.submitCall(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(eventId, fanId, 1));
                }
                scenario.cluster.runFor(200);
            }
            Set<Long> selectedIds = IntStream.range(0, fanIds.length)
                    .filter(index -> index % 3 != 0)
                    .mapToObj(index -> fanIds[index])
                    .collect(Collectors.toSet());
            // With this stale map, a group spans both shards.
            List<ExportRange> ranges = ExportRange.selectPartitions(
                    selectedIds.stream().mapToLong(Tables.FAN::hashPartition), RangeMap.divideEqually(1));

            List<FanOrder> rows = ranges.stream()
                    .flatMap(range -> scenario.requests.exportRange(Tables.FAN_ORDERS, range).stream())
                    .toList();

            assertEquals(2, ranges.size());
            assertEquals(ORDERS_PER_SELECTED_FAN * selectedIds.size(), rows.size());
            assertEquals(
                    scenario.requests.exportTable(Tables.FAN_ORDERS).stream()
                            .filter(row -> selectedIds.contains(row.fanId()))
                            .map(FanOrder::orderId)
                            .toList(),
                    rows.stream().map(FanOrder::orderId).toList());
        }
    }

    private static void assertDistinctRowCount(TicketingScenario scenario, Table<?> table, int expectedCount) {
        List<?> rows = scenario.requests.exportTable(table);
        assertEquals(expectedCount, rows.size(), table.toString());
        assertEquals(expectedCount, Set.copyOf(rows).size(), table.toString());
    }
}
