package io.hotshard.bench.executor;

import static io.hotshard.bench.executor.CallMix.requireEqual;

import io.hotshard.api.Result;
import io.hotshard.bench.executor.OrderApplication.FanKey;
import io.hotshard.bench.executor.OrderApplication.FanTotals;
import io.hotshard.bench.executor.OrderApplication.FullOrder;
import io.hotshard.bench.executor.OrderApplication.Order;
import io.hotshard.bench.executor.OrderApplication.PartitionKey;
import io.hotshard.bench.executor.OrderApplication.Show;
import io.hotshard.bench.executor.OrderApplication.Wallet;
import io.hotshard.bench.executor.OrderApplication.WalletOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One show's sale in {@link OrderApplication}, in which every order is paid. An order's index determines its arguments. */
public final class OrderSale {
    private static final long PRICE_CENTS = 5_000;
    private static final long INITIAL_BALANCE_CENTS = 10_000_000;
    private static final long TOUR_ID = 7;

    private final BulkCaller caller;
    private final boolean isFullOrder;
    private final long showId;
    private final long firstFanId;
    private final int fanCount;
    private final long[] orderIds;
    private final int[] seats;

    /** The fans and the barcodes are derived from the IDs above showId, of which they take max(fanCount, 2 * maxOrderCount). */
    public OrderSale(BulkCaller caller, boolean isFullOrder, long showId, int fanCount, int maxOrderCount) {
        this.caller = caller;
        this.isFullOrder = isFullOrder;
        this.showId = showId;
        this.firstFanId = showId + 1;
        this.fanCount = fanCount;
        this.orderIds = new long[maxOrderCount];
        this.seats = new int[maxOrderCount];
    }

    public void loadRows() {
        Show show = new Show(showId, PRICE_CENTS, seats.length, 0, 0);
        caller.runCalls(1, _ -> caller.sendCall(OrderApplication.CREATE_SHOW, show, Result::getValue));
        caller.runCalls(
                fanCount,
                fanIndex -> caller.sendCall(
                        OrderApplication.SET_WALLET,
                        new Wallet(firstFanId + fanIndex, INITIAL_BALANCE_CENTS),
                        Result::getValue));
    }

    public void sendOrder(int orderIndex) {
        long fanId = firstFanId + getFanIndex(orderIndex);
        Consumer<Result<Order>> onResult = result -> {
            orderIds[orderIndex] = result.getValue().orderId();
            seats[orderIndex] = result.getValue().seat();
        };
        if (isFullOrder) {
            FullOrder order =
                    new FullOrder(showId, fanId, TOUR_ID, getBarcode(2 * orderIndex), getBarcode(2 * orderIndex + 1));
            caller.sendCall(OrderApplication.PLACE_FULL_ORDER, order, onResult);
        } else {
            caller.sendCall(OrderApplication.PLACE_WALLET_ORDER, new WalletOrder(showId, fanId), onResult);
        }
    }

    /** Throws IllegalStateException unless the show, each fan and each barcode match the results of the first orderCount orders. */
    public void auditRows(int orderCount) {
        BitSet soldSeats = new BitSet();
        Arrays.stream(seats, 0, orderCount).forEach(soldSeats::set);
        requireEqual("distinctSeatCount", orderCount, soldSeats.cardinality());
        caller.runCalls(
                1,
                _ -> caller.sendCall(OrderApplication.GET_SHOW, new PartitionKey(showId), result -> {
                    requireEqual("soldCount", orderCount, result.getValue().soldCount());
                    requireEqual(
                            "revenueCents",
                            orderCount * PRICE_CENTS,
                            result.getValue().revenueCents());
                }));
        int[] orderCountsByFan = new int[fanCount];
        long[] orderIdSumsByFan = new long[fanCount];
        for (int orderIndex = 0; orderIndex < orderCount; orderIndex++) {
            orderCountsByFan[getFanIndex(orderIndex)]++;
            orderIdSumsByFan[getFanIndex(orderIndex)] += orderIds[orderIndex];
        }
        caller.runCalls(fanCount, index -> auditFan(index, orderCountsByFan[index], orderIdSumsByFan[index]));
        caller.runCalls(isFullOrder ? 2 * orderCount : 0, this::auditBarcode);
    }

    private void auditFan(int fanIndex, int orderCount, long orderIdSum) {
        caller.sendCall(OrderApplication.GET_FAN_TOTALS, new FanKey(firstFanId + fanIndex, TOUR_ID), result -> {
            FanTotals totals = result.getValue();
            requireEqual("balanceCents", INITIAL_BALANCE_CENTS - orderCount * PRICE_CENTS, totals.balanceCents());
            if (isFullOrder) {
                requireEqual("ledgerCents", -orderCount * PRICE_CENTS, totals.ledgerCents());
                requireEqual("historyOrderIdSum", orderIdSum, totals.historyOrderIdSum());
                requireEqual("tourOrderCount", orderCount, totals.tourOrderCount());
            }
        });
    }

    private void auditBarcode(int barcodeIndex) {
        caller.sendCall(
                OrderApplication.GET_BARCODE,
                new PartitionKey(getBarcode(barcodeIndex)),
                result -> requireEqual(
                        "barcodeOrderId",
                        orderIds[barcodeIndex / 2],
                        result.getValue().orderId()));
    }

    private int getFanIndex(int orderIndex) {
        return new SplittableRandom(showId + orderIndex).nextInt(fanCount);
    }

    /** Multiplication by an odd number permutes the 52-bit integers, so barcodes look random and never repeat. */
    private long getBarcode(int barcodeIndex) {
        return ((firstFanId + barcodeIndex) * 0x9E3779B97F4A7C15L) & ((1L << 52) - 1);
    }
}
