package io.hotshard.ticketing;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.Table;

/** The ticketing tables. Only a fan's rows are lendable, so an event's rows never leave its shard. */
public final class Tables {
    public static final PartitionKind EVENT = PartitionKind.define("event");
    public static final PartitionKind FAN = PartitionKind.define("fan");

    public static final Table<Event> EVENTS = Table.define(1, "events", EVENT, Event.class);
    public static final Table<Section> SECTIONS = Table.define(2, "sections", EVENT, Section.class);
    public static final Table<SeatBlock> SEAT_BLOCKS = Table.define(3, "seatBlocks", EVENT, SeatBlock.class);
    public static final Table<FreeRunNode> FREE_RUN_NODES = Table.define(4, "freeRunNodes", EVENT, FreeRunNode.class);
    public static final Table<Order> ORDERS = Table.define(5, "orders", EVENT, Order.class);
    public static final Table<Hold> HOLDS = Table.define(6, "holds", EVENT, Hold.class);
    public static final Table<FanSeatCount> FAN_SEAT_COUNTS =
            Table.define(7, "fanSeatCounts", EVENT, FanSeatCount.class);

    public static final Table<Wallet> WALLETS = Table.defineLendable(8, "wallets", FAN, Wallet.class);
    public static final Table<FanOrder> FAN_ORDERS = Table.defineLendable(9, "fanOrders", FAN, FanOrder.class);

    private Tables() {}
}
