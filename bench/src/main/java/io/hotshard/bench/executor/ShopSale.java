package io.hotshard.bench.executor;

import io.hotshard.bench.executor.ShopApplication.Account;
import io.hotshard.bench.executor.ShopApplication.AccountKey;
import io.hotshard.bench.executor.ShopApplication.Credit;
import io.hotshard.bench.executor.ShopApplication.NewOrder;
import io.hotshard.bench.executor.ShopApplication.NewProduct;
import io.hotshard.bench.executor.ShopApplication.Order;
import io.hotshard.bench.executor.ShopApplication.Product;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The arguments of one product's sale in {@link ShopApplication}, and the rows that its results imply. */
public final class ShopSale {
    private static final int SIZE_COUNT = 12;
    private static final long PRICE_CENTS = 12_000;
    private static final long INITIAL_CREDIT_CENTS = 10_000_000;

    private final long productId;
    private final long firstCustomerId;
    private final long[] spentCentsByCustomer;
    private final int[] stockBySize = new int[SIZE_COUNT];
    private final SplittableRandom random = new SplittableRandom(1);

    public ShopSale(long productId, int stockCount, long firstCustomerId, int customerCount) {
        this.productId = productId;
        this.firstCustomerId = firstCustomerId;
        this.spentCentsByCustomer = new long[customerCount];
        Arrays.fill(stockBySize, Math.ceilDiv(stockCount, SIZE_COUNT));
    }

    public long getProductId() {
        return productId;
    }

    public NewProduct createProduct() {
        return new NewProduct(productId, "Tour jacket, limited edition", PRICE_CENTS, stockBySize.clone());
    }

    public Credit createCredit(int customerIndex) {
        return new Credit(firstCustomerId + customerIndex, INITIAL_CREDIT_CENTS);
    }

    public AccountKey createAccountKey(int customerIndex) {
        return new AccountKey(firstCustomerId + customerIndex);
    }

    public NewOrder drawOrder(int maxQuantity) {
        long customerId = firstCustomerId + random.nextInt(spentCentsByCustomer.length);
        return new NewOrder(productId, customerId, random.nextInt(SIZE_COUNT), 1 + random.nextInt(maxQuantity));
    }

    public void recordOrder(Order order) {
        addQuantity(order, order.quantity());
    }

    void recordCancellation(Order order) {
        addQuantity(order, -order.quantity());
    }

    /** Throws IllegalStateException unless product matches the recorded orders. */
    public void auditProduct(Product product) {
        CallMix.requireEqual("revenueCents", Arrays.stream(spentCentsByCustomer).sum(), product.revenueCents());
        for (int sizeIndex = 0; sizeIndex < SIZE_COUNT; sizeIndex++) {
            CallMix.requireEqual("stock", stockBySize[sizeIndex], product.stockBySize()[sizeIndex]);
            CallMix.requireEqual("oversoldCount", 0, Math.max(0, -stockBySize[sizeIndex]));
        }
    }

    /** Throws IllegalStateException unless account matches the recorded orders. */
    public void auditAccount(int customerIndex, Account account) {
        CallMix.requireEqual(
                "creditCents", INITIAL_CREDIT_CENTS - spentCentsByCustomer[customerIndex], account.creditCents());
    }

    private void addQuantity(Order order, int quantity) {
        spentCentsByCustomer[Math.toIntExact(order.customerId() - firstCustomerId)] += quantity * PRICE_CENTS;
        stockBySize[order.sizeIndex()] -= quantity;
    }
}
