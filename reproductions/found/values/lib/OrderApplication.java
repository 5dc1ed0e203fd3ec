package sample;

import io.hotshard.api.*;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shop's call adds an order to an account, with the transaction ID as its key. */
public final class OrderApplication implements Application {
    static final PartitionKind SHOP = PartitionKind.define("shop");
    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final PartitionKind DEVICE = PartitionKind.define("device");
    static final PartitionKind VENUE = PartitionKind.define("venue");

    public record Order(@PartitionId long accountId, @Key long orderId, String origin) {}
    public record Receipt(@PartitionId long orderId, String origin) {}
    public record Device(@PartitionId long imei, String model) {}
    public record Venue(@PartitionId long venueId, String name, @Nullable String note) {}
    public record Tag(@PartitionId String tag) {}
    public record Label(@PartitionId String label, @Nullable String note) {}
    public record OrderRequest(long shopId, long accountId, String origin) {}

    static final Table<Order> ORDERS = Table.defineLendable(1, "orders", ACCOUNT, Order.class);
    static final Table<Receipt> RECEIPTS = Table.defineLendable(6, "receipts", PartitionKind.define("receipt"), Receipt.class);
    static final Table<Device> DEVICES = Table.define(2, "devices", DEVICE, Device.class);
    static final Table<Venue> VENUES = Table.define(3, "venues", VENUE, Venue.class);
    static final Table<Tag> TAGS = Table.define(4, "tags", PartitionKind.define("tag"), Tag.class);
    static final Table<Label> LABELS = Table.define(5, "labels", PartitionKind.define("label"), Label.class);

    @Override
    public List<Table<?>> getTables() {
        return List.of(ORDERS, DEVICES, VENUES, TAGS, LABELS, RECEIPTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(TransactionFunction.define("createOrder", OrderRequest.class, Order.class)
                .homeIn(SHOP, OrderRequest::shopId)
                .writes((context, request) -> {
                    Order order = new Order(request.accountId(), context.getTransactionId(), request.origin());
                    context.put(ORDERS, order);
                    return Result.ok(order);
                }),
                TransactionFunction.define("createReceipt", OrderRequest.class, Receipt.class)
                .homeIn(SHOP, OrderRequest::shopId)
                .writes((context, request) -> {
                    Receipt receipt = new Receipt(context.getTransactionId(), request.origin());
                    context.put(RECEIPTS, receipt);
                    return Result.ok(receipt);
                }));
    }
}
