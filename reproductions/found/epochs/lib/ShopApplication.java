package sample;

import io.hotshard.api.*;
import java.util.List;

/** All rows of a shop are in its partition. The key of an invoice line is a multiple of the transaction ID. */
public final class ShopApplication implements Application {
    static final PartitionKind SHOP = PartitionKind.define("shop");
    static final int MAX_LINE_COUNT = 100;

    public record Order(@PartitionId long shopId, @Key long orderId) {}
    public record InvoiceLine(@PartitionId long shopId, @Key long lineId) {}
    public record Click(@PartitionId long shopId, @Key long clickId) {}
    public record Request(long shopId) {}
    public record ScanRequest(long shopId, long lastOrderId) {}
    public record Count(int rowCount) {}

    static final Table<Order> ORDERS = Table.define(1, "orders", SHOP, Order.class);
    static final Table<InvoiceLine> INVOICE_LINES = Table.define(2, "invoiceLines", SHOP, InvoiceLine.class);
    static final Table<Click> CLICKS = Table.define(3, "clicks", SHOP, Click.class);

    @Override
    public List<Table<?>> getTables() {
        return List.of(ORDERS, INVOICE_LINES, CLICKS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TransactionFunction.define("createOrder", Request.class, Order.class)
                        .homeIn(SHOP, Request::shopId)
                        .writes((context, request) -> {
                            Order order = new Order(request.shopId(), context.getTransactionId());
                            context.put(ORDERS, order);
                            return Result.ok(order);
                        }),
                TransactionFunction.define("createInvoice", Request.class, InvoiceLine.class)
                        .homeIn(SHOP, Request::shopId)
                        .writes((context, request) -> {
                            long lineId = Math.multiplyExact(context.getTransactionId(), MAX_LINE_COUNT);
                            InvoiceLine line = new InvoiceLine(request.shopId(), lineId);
                            context.put(INVOICE_LINES, line);
                            return Result.ok(line);
                        }),
                TransactionFunction.define("countLaterOrders", ScanRequest.class, Count.class)
                        .homeIn(SHOP, ScanRequest::shopId)
                        .reads((context, request) -> Result.ok(new Count(
                                context.scan(ORDERS, request.shopId(), request.lastOrderId() + 1, 100).size()))));
    }
}
