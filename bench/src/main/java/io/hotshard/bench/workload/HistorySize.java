package io.hotshard.bench.workload;

import static io.hotshard.bench.workload.Ranges.requireRange;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.PastSales;
import io.hotshard.ticketing.Tables;
import java.util.List;

/**
 * The past sales that the cluster holds besides a run's own rows. Runs with equal values share them.
 *
 * @param encodedBytes before replication; a row counts as its encoded value plus 8 bytes per key component
 */
public record HistorySize(long encodedBytes, long seed) {
    private static final int SAMPLE_EVENT_COUNT = 100;

    public HistorySize {
        requireRange("encodedBytes", (double) encodedBytes, 0, 4e12);
    }

    public boolean isEnabled() {
        return encodedBytes > 0;
    }

    public PastSales createSales() {
        return new PastSales(seed, (int) Math.ceilDiv(encodedBytes, measureBytesPerEvent()));
    }

    /** Encodes a sample of the orders, order lists and wallets. Seat maps add under 1%, and are not counted. */
    public long measureBytesPerEvent() {
        PastSales sample = new PastSales(seed, SAMPLE_EVENT_COUNT);
        long byteCount = 0;
        for (int fanIndex = 0; fanIndex < sample.getFanCount(); fanIndex++) {
            List<Order> orders = sample.createFanOrders(fanIndex);
            byteCount += measureRows(Tables.WALLETS, List.of(sample.createWallet(fanIndex, orders)), 1)
                    + measureRows(Tables.ORDERS, orders, 2)
                    + measureRows(
                            Tables.FAN_ORDERS,
                            orders.stream().map(Order::toFanOrder).toList(),
                            3);
        }
        return byteCount / SAMPLE_EVENT_COUNT;
    }

    private static <R extends Record> long measureRows(Table<R> table, List<R> rows, int keyComponentCount) {
        ByteWriter values = new ByteWriter();
        rows.forEach(row -> table.getRowCodec().encodeValue(row, values));
        return values.getLength() + (long) rows.size() * keyComponentCount * Long.BYTES;
    }
}
