package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.EVENT;
import static io.hotshard.ticketing.Tables.FAN;

import io.hotshard.api.PartitionKind;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A generated history of sold-out events, their orders and the fans who paid for them. Every order is a function of
 * its index, so an event's shard and a fan's shard compute the same order without a message between them.
 *
 * <p>Partition hashes ascend with the indexes of events and fans, so consecutive indexes share a shard. All IDs are
 * at least {@link #MIN_ID}.
 */
public record PastSales(long seed, int eventCount) {
    public static final long MIN_ID = 1L << 62;
    public static final int ORDERS_PER_EVENT = 4_000;
    public static final int ORDERS_PER_FAN = 25;
    public static final int FANS_PER_EVENT = ORDERS_PER_EVENT / ORDERS_PER_FAN;

    private static final int MAX_EVENT_COUNT = Integer.MAX_VALUE / FANS_PER_EVENT;

    /** Two consecutive orders divide this many adjacent seats between them. */
    private static final int SEATS_PER_ORDER_PAIR = 8;

    private static final int SEATS_PER_ROW = 5 * SEATS_PER_ORDER_PAIR;
    public static final int SEATS_PER_EVENT = ORDERS_PER_EVENT / 2 * SEATS_PER_ORDER_PAIR;

    public PastSales {
        Arguments.requireRange("eventCount", eventCount, 1, MAX_EVENT_COUNT);
    }

    public int getFanCount() {
        return eventCount * FANS_PER_EVENT;
    }

    public long getEventId(int eventIndex) {
        return findPartitionId(EVENT, eventIndex, eventCount);
    }

    public long getFanId(int fanIndex) {
        return findPartitionId(FAN, fanIndex, getFanCount());
    }

    public SectionSpec createSection(int eventIndex) {
        return new SectionSpec("floor", SEATS_PER_EVENT / SEATS_PER_ROW, SEATS_PER_ROW, getPriceCents(eventIndex));
    }

    public List<Order> createEventOrders(int eventIndex) {
        return IntStream.range(0, ORDERS_PER_EVENT)
                .mapToObj(offset -> createOrder((long) eventIndex * ORDERS_PER_EVENT + offset))
                .toList();
    }

    public List<Order> createFanOrders(int fanIndex) {
        return IntStream.range(0, ORDERS_PER_FAN)
                .mapToObj(round -> createOrder((long) round * getFanCount() + fanIndex))
                .toList();
    }

    /** Returns the wallet of a fan who paid for orders. */
    public Wallet createWallet(int fanIndex, List<Order> orders) {
        long paidCents = orders.stream().mapToLong(Order::totalCents).sum();
        return new Wallet(getFanId(fanIndex), drawNumber(fanIndex, 100_000), paidCents);
    }

    private Order createOrder(long orderIndex) {
        int eventIndex = (int) (orderIndex / ORDERS_PER_EVENT);
        int offset = (int) (orderIndex % ORDERS_PER_EVENT);
        int firstQuantity = 1 + (int) drawNumber(orderIndex / 2, SEATS_PER_ORDER_PAIR - 1);
        boolean isFirstOfPair = offset % 2 == 0;
        int firstSeat = offset / 2 * SEATS_PER_ORDER_PAIR + (isFirstOfPair ? 0 : firstQuantity);
        int[] seats = new int[isFirstOfPair ? firstQuantity : SEATS_PER_ORDER_PAIR - firstQuantity];
        for (int index = 0; index < seats.length; index++) {
            seats[index] = firstSeat + index;
        }
        long fanId = getFanId((int) (orderIndex % getFanCount()));
        long totalCents = seats.length * getPriceCents(eventIndex);
        // Transaction IDs count up from 1, so a later purchase never reuses this order ID.
        return new Order(getEventId(eventIndex), MIN_ID + offset, fanId, fanId, seats, totalCents, false);
    }

    private long getPriceCents(int eventIndex) {
        return 100 * (20 + drawNumber(eventIndex, 180));
    }

    /** Returns an ID whose hash is in part number index of partCount equal parts of all hashes. */
    private long findPartitionId(PartitionKind kind, int index, int partCount) {
        long partLength = Long.divideUnsigned(-1, partCount);
        long hash = Long.MIN_VALUE + index * partLength + (EVENT.hashPartition(seed) >>> 40);
        while (kind.getPartitionId(hash) < MIN_ID) {
            hash++;
        }
        return kind.getPartitionId(hash);
    }

    private long drawNumber(long index, int bound) {
        return (EVENT.hashPartition(seed + index) >>> 1) % bound;
    }
}
