package io.hotshard.bench.executor;

import io.hotshard.api.Application;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.Arrays;
import java.util.List;

/**
 * A shop that sells products in several sizes. It represents a user's application, so it is deliberately not tuned: its
 * hot row holds a string and an array, and it declares no access hints and no warm-up calls.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class ShopApplication implements Application {
    public enum Rejection {
        PRODUCT_EXISTS,
        PRODUCT_NOT_FOUND,
        SIZE_NOT_FOUND,
        SIZE_SOLD_OUT,
        SOLD_OUT,
        INSUFFICIENT_CREDIT,
        ORDER_NOT_FOUND
    }

    public record Product(
            @PartitionId long productId, String name, long priceCents, int[] stockBySize, long revenueCents) {
        /** A negative quantity reverses a sale. */
        Product recordSale(int sizeIndex, int quantity) {
            int[] newStockBySize = stockBySize.clone();
            newStockBySize[sizeIndex] -= quantity;
            return new Product(productId, name, priceCents, newStockBySize, revenueCents + quantity * priceCents);
        }

        boolean isSoldOut() {
            for (int stock : stockBySize) {
                if (stock > 0) {
                    return false;
                }
            }
            return true;
        }
    }

    public record Account(@PartitionId long customerId, long creditCents) {
        Account addCents(long amountCents) {
            return new Account(customerId, Math.addExact(creditCents, amountCents));
        }
    }

    public record Order(
            @PartitionId long productId,
            @Key long orderId,
            long customerId,
            int sizeIndex,
            int quantity,
            long totalCents) {}

    public record NewProduct(long productId, String name, long priceCents, int[] stockBySize) {
        public NewProduct {
            requireAtLeast("priceCents", priceCents, 1);
            requireAtLeast("stockBySize.length", stockBySize.length, 1);
            Arrays.stream(stockBySize).forEach(stock -> requireAtLeast("stockBySize", stock, 0));
        }
    }

    public record Credit(long customerId, long amountCents) {
        public Credit {
            requireAtLeast("amountCents", amountCents, 1);
        }
    }

    public record NewOrder(long productId, long customerId, int sizeIndex, int quantity) {
        public NewOrder {
            requireAtLeast("sizeIndex", sizeIndex, 0);
            requireAtLeast("quantity", quantity, 1);
        }
    }

    public record ProductKey(long productId) {}

    public record AccountKey(long customerId) {}

    public record OrderKey(long productId, long orderId) {}

    public static final PartitionKind PRODUCT = PartitionKind.define("product");
    public static final PartitionKind CUSTOMER = PartitionKind.define("customer");

    public static final Table<Product> PRODUCTS = Table.define(101, "products", PRODUCT, Product.class);
    public static final Table<Order> ORDERS = Table.define(102, "productOrders", PRODUCT, Order.class);
    public static final Table<Account> ACCOUNTS = Table.defineLendable(103, "accounts", CUSTOMER, Account.class);

    public static final TransactionFunction<NewProduct, Product> CREATE_PRODUCT = TransactionFunction.define(
                    "createProduct", NewProduct.class, Product.class)
            .homeIn(PRODUCT, NewProduct::productId)
            .rejectWith(Rejection.class)
            .writes(ShopApplication::createProduct);

    public static final TransactionFunction<ProductKey, Product> GET_PRODUCT = TransactionFunction.define(
                    "getProduct", ProductKey.class, Product.class)
            .homeIn(PRODUCT, ProductKey::productId)
            .rejectWith(Rejection.class)
            .reads(ShopApplication::getProduct);

    public static final TransactionFunction<Credit, Account> ADD_CREDIT = TransactionFunction.define(
                    "addCredit", Credit.class, Account.class)
            .homeIn(CUSTOMER, Credit::customerId)
            .writes(ShopApplication::addCredit);

    public static final TransactionFunction<AccountKey, Account> GET_ACCOUNT = TransactionFunction.define(
                    "getAccount", AccountKey.class, Account.class)
            .homeIn(CUSTOMER, AccountKey::customerId)
            .reads((context, key) -> Result.ok(getAccount(context, key.customerId())));

    public static final TransactionFunction<NewOrder, Order> PLACE_ORDER = TransactionFunction.define(
                    "placeOrder", NewOrder.class, Order.class)
            .homeIn(PRODUCT, NewOrder::productId)
            .rejectWith(Rejection.class)
            .writes(ShopApplication::placeOrder);

    public static final TransactionFunction<OrderKey, Order> CANCEL_ORDER = TransactionFunction.define(
                    "cancelOrder", OrderKey.class, Order.class)
            .homeIn(PRODUCT, OrderKey::productId)
            .rejectWith(Rejection.class)
            .writes(ShopApplication::cancelOrder);

    @Override
    public List<Table<?>> getTables() {
        return List.of(PRODUCTS, ORDERS, ACCOUNTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(CREATE_PRODUCT, GET_PRODUCT, ADD_CREDIT, GET_ACCOUNT, PLACE_ORDER, CANCEL_ORDER);
    }

    private static Result<Product> createProduct(TransactionContext context, NewProduct request) {
        if (context.get(PRODUCTS, request.productId()) != null) {
            return Result.reject(Rejection.PRODUCT_EXISTS);
        }
        Product product =
                new Product(request.productId(), request.name(), request.priceCents(), request.stockBySize(), 0);
        context.put(PRODUCTS, product);
        return Result.ok(product);
    }

    private static Result<Product> getProduct(TransactionContext context, ProductKey key) {
        Product product = context.get(PRODUCTS, key.productId());
        return product == null ? Result.reject(Rejection.PRODUCT_NOT_FOUND) : Result.ok(product);
    }

    private static Result<Account> addCredit(TransactionContext context, Credit credit) {
        Account account = getAccount(context, credit.customerId()).addCents(credit.amountCents());
        context.put(ACCOUNTS, account);
        return Result.ok(account);
    }

    private static Result<Order> placeOrder(TransactionContext context, NewOrder request) {
        Product product = context.get(PRODUCTS, request.productId());
        if (product == null) {
            return Result.reject(Rejection.PRODUCT_NOT_FOUND);
        }
        if (request.sizeIndex() >= product.stockBySize().length) {
            return Result.reject(Rejection.SIZE_NOT_FOUND);
        }
        if (product.stockBySize()[request.sizeIndex()] < request.quantity()) {
            return Result.reject(product.isSoldOut() ? Rejection.SOLD_OUT : Rejection.SIZE_SOLD_OUT);
        }
        long totalCents = Math.multiplyExact(product.priceCents(), request.quantity());
        Account account = getAccount(context, request.customerId());
        if (account.creditCents() < totalCents) {
            return Result.reject(Rejection.INSUFFICIENT_CREDIT);
        }
        Order order = new Order(
                product.productId(),
                context.getTransactionId(),
                request.customerId(),
                request.sizeIndex(),
                request.quantity(),
                totalCents);
        context.put(PRODUCTS, product.recordSale(order.sizeIndex(), order.quantity()));
        context.put(ACCOUNTS, account.addCents(-totalCents));
        context.put(ORDERS, order);
        return Result.ok(order);
    }

    private static Result<Order> cancelOrder(TransactionContext context, OrderKey key) {
        Product product = context.get(PRODUCTS, key.productId());
        Order order = context.get(ORDERS, key.productId(), key.orderId());
        if (product == null || order == null) {
            return Result.reject(Rejection.ORDER_NOT_FOUND);
        }
        context.put(PRODUCTS, product.recordSale(order.sizeIndex(), -order.quantity()));
        context.put(ACCOUNTS, getAccount(context, order.customerId()).addCents(order.totalCents()));
        context.delete(ORDERS, key.productId(), key.orderId());
        return Result.ok(order);
    }

    private static Account getAccount(TransactionContext context, long customerId) {
        Account account = context.get(ACCOUNTS, customerId);
        return account == null ? new Account(customerId, 0) : account;
    }

    private static void requireAtLeast(String name, long value, long minValue) {
        if (value < minValue) {
            throw new InvalidArgumentException(name + "=" + value + " is below " + minValue);
        }
    }
}
