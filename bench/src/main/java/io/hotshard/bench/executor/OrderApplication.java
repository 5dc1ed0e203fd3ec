package io.hotshard.bench.executor;

import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.TicketingApplication;
import java.util.List;
import java.util.stream.Stream;

/**
 * A seller's order in two forms: one borrows only the fan's wallet, and the other six rows of up to three shards. It includes
 * the ticketing application, so that a deploy removes nothing.
 */
public final class OrderApplication implements Application {
    public enum Rejection {
        SHOW_EXISTS,
        NOT_FOUND,
        SOLD_OUT,
        INSUFFICIENT_FUNDS,
        BARCODE_IN_USE
    }

    public record Show(@PartitionId long showId, long priceCents, int seatCount, int soldCount, long revenueCents) {}

    public record SeatRow(@PartitionId long showId, @Key long rowIndex, long soldSeatMask) {}

    public record Order(@PartitionId long showId, @Key long orderId, long fanId, int seat, long totalCents) {}

    public record Wallet(@PartitionId long fanId, long balanceCents) {}

    public record LedgerEntry(@PartitionId long fanId, @Key long orderId, long amountCents, long timeMs) {}

    public record HistoryRow(
            @PartitionId long fanId, @Key long showId, @Key long orderId, int seat) {}

    public record TourCount(@PartitionId long fanId, @Key long tourId, int orderCount) {}

    public record Barcode(@PartitionId long barcode, long showId, long orderId) {}

    public record WalletOrder(long showId, long fanId) {}

    public record FullOrder(long showId, long fanId, long tourId, long entryBarcode, long parkingBarcode) {}

    public record PartitionKey(long id) {}

    public record FanKey(long fanId, long tourId) {}

    public record FanTotals(long balanceCents, long ledgerCents, long historyOrderIdSum, int tourOrderCount) {}

    private static final int MAX_SCANNED_ROW_COUNT = 1_000;

    static final PartitionKind SHOW = PartitionKind.define("show");
    private static final PartitionKind BUYER = PartitionKind.define("buyer");
    private static final PartitionKind BARCODE = PartitionKind.define("barcode");

    private static final Table<Show> SHOWS = Table.define(111, "shows", SHOW, Show.class);
    private static final Table<SeatRow> SEAT_ROWS = Table.define(112, "showSeatRows", SHOW, SeatRow.class);
    private static final Table<Order> ORDERS = Table.define(113, "showOrders", SHOW, Order.class);
    private static final Table<Wallet> WALLETS = Table.defineLendable(114, "buyerWallets", BUYER, Wallet.class);
    private static final Table<LedgerEntry> LEDGER = Table.defineLendable(115, "buyerLedger", BUYER, LedgerEntry.class);
    private static final Table<HistoryRow> HISTORY = Table.defineLendable(116, "buyerHistory", BUYER, HistoryRow.class);
    private static final Table<TourCount> TOUR_COUNTS = Table.defineLendable(117, "tourCounts", BUYER, TourCount.class);
    private static final Table<Barcode> BARCODES = Table.defineLendable(118, "barcodes", BARCODE, Barcode.class);

    static final TransactionFunction<Show, Show> CREATE_SHOW = TransactionFunction.define(
                    "createShow", Show.class, Show.class)
            .homeIn(SHOW, Show::showId)
            .rejectWith(Rejection.class)
            .writes(OrderApplication::createShow);

    static final TransactionFunction<Wallet, Wallet> SET_WALLET = TransactionFunction.define(
                    "setBuyerWallet", Wallet.class, Wallet.class)
            .homeIn(BUYER, Wallet::fanId)
            .writes(OrderApplication::setWallet);

    static final TransactionFunction<WalletOrder, Order> PLACE_WALLET_ORDER = TransactionFunction.define(
                    "placeWalletOrder", WalletOrder.class, Order.class)
            .homeIn(SHOW, WalletOrder::showId)
            .rejectWith(Rejection.class)
            .writes((context, request) -> sellSeat(context, request.showId(), request.fanId()));

    static final TransactionFunction<FullOrder, Order> PLACE_FULL_ORDER = TransactionFunction.define(
                    "placeFullOrder", FullOrder.class, Order.class)
            .homeIn(SHOW, FullOrder::showId)
            .rejectWith(Rejection.class)
            .writes(OrderApplication::placeFullOrder);

    static final TransactionFunction<PartitionKey, Show> GET_SHOW = TransactionFunction.define(
                    "getShow", PartitionKey.class, Show.class)
            .homeIn(SHOW, PartitionKey::id)
            .rejectWith(Rejection.class)
            .reads((context, key) -> getRow(context, SHOWS, key));

    static final TransactionFunction<PartitionKey, Barcode> GET_BARCODE = TransactionFunction.define(
                    "getBarcode", PartitionKey.class, Barcode.class)
            .homeIn(BARCODE, PartitionKey::id)
            .rejectWith(Rejection.class)
            .reads((context, key) -> getRow(context, BARCODES, key));

    static final TransactionFunction<FanKey, FanTotals> GET_FAN_TOTALS = TransactionFunction.define(
                    "getBuyerTotals", FanKey.class, FanTotals.class)
            .homeIn(BUYER, FanKey::fanId)
            .reads(OrderApplication::getFanTotals);

    private final Application ticketing = new TicketingApplication();

    @Override
    public List<Table<?>> getTables() {
        return Stream.<Table<?>>concat(
                        ticketing.getTables().stream(),
                        Stream.of(SHOWS, SEAT_ROWS, ORDERS, WALLETS, LEDGER, HISTORY, TOUR_COUNTS, BARCODES))
                .toList();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return Stream.<TransactionFunction<?, ?>>concat(
                        ticketing.getFunctions().stream(),
                        Stream.of(
                                CREATE_SHOW,
                                SET_WALLET,
                                PLACE_WALLET_ORDER,
                                PLACE_FULL_ORDER,
                                GET_SHOW,
                                GET_BARCODE,
                                GET_FAN_TOTALS))
                .toList();
    }

    private static Result<Show> createShow(TransactionContext context, Show show) {
        if (context.get(SHOWS, show.showId()) != null) {
            return Result.reject(Rejection.SHOW_EXISTS);
        }
        context.put(SHOWS, show);
        return Result.ok(show);
    }

    private static Result<Wallet> setWallet(TransactionContext context, Wallet wallet) {
        context.put(WALLETS, wallet);
        return Result.ok(wallet);
    }

    /** Names all lendable rows before it depends on one, so that a single round trip borrows them. */
    private static Result<Order> placeFullOrder(TransactionContext context, FullOrder request) {
        long fanId = request.fanId();
        long orderId = context.getTransactionId();
        context.prefetch(WALLETS, fanId);
        context.prefetch(LEDGER, fanId, orderId);
        context.prefetch(HISTORY, fanId, request.showId(), orderId);
        TourCount tourCount = context.get(TOUR_COUNTS, fanId, request.tourId());
        if (context.get(BARCODES, request.entryBarcode()) != null
                || context.get(BARCODES, request.parkingBarcode()) != null) {
            return Result.reject(Rejection.BARCODE_IN_USE);
        }
        Result<Order> result = sellSeat(context, request.showId(), fanId);
        if (result.isOk()) {
            Order order = result.getValue();
            context.put(LEDGER, new LedgerEntry(fanId, orderId, -order.totalCents(), context.getTimeMs()));
            context.put(HISTORY, new HistoryRow(fanId, order.showId(), orderId, order.seat()));
            context.put(
                    TOUR_COUNTS,
                    new TourCount(fanId, request.tourId(), tourCount == null ? 1 : tourCount.orderCount() + 1));
            context.put(BARCODES, new Barcode(request.entryBarcode(), order.showId(), orderId));
            context.put(BARCODES, new Barcode(request.parkingBarcode(), order.showId(), orderId));
        }
        return result;
    }

    /** Sells the best available seat, which is the lowest. */
    private static Result<Order> sellSeat(TransactionContext context, long showId, long fanId) {
        Show show = context.get(SHOWS, showId);
        if (show == null) {
            return Result.reject(Rejection.NOT_FOUND);
        }
        if (show.soldCount() >= show.seatCount()) {
            return Result.reject(Rejection.SOLD_OUT);
        }
        long priceCents = show.priceCents();
        Wallet wallet = context.get(WALLETS, fanId);
        if (wallet == null || wallet.balanceCents() < priceCents) {
            return Result.reject(Rejection.INSUFFICIENT_FUNDS);
        }
        int rowIndex = show.soldCount() / Long.SIZE;
        SeatRow row = context.get(SEAT_ROWS, showId, rowIndex);
        long soldSeatMask = row == null ? 0 : row.soldSeatMask();
        int seatInRow = Long.numberOfTrailingZeros(~soldSeatMask);
        Order order =
                new Order(showId, context.getTransactionId(), fanId, rowIndex * Long.SIZE + seatInRow, priceCents);
        context.put(
                SHOWS,
                new Show(showId, priceCents, show.seatCount(), show.soldCount() + 1, show.revenueCents() + priceCents));
        context.put(SEAT_ROWS, new SeatRow(showId, rowIndex, soldSeatMask | 1L << seatInRow));
        context.put(WALLETS, new Wallet(fanId, wallet.balanceCents() - priceCents));
        context.put(ORDERS, order);
        return Result.ok(order);
    }

    private static <R extends Record> Result<R> getRow(TransactionContext context, Table<R> table, PartitionKey key) {
        R row = context.get(table, key.id());
        return row == null ? Result.reject(Rejection.NOT_FOUND) : Result.ok(row);
    }

    private static Result<FanTotals> getFanTotals(TransactionContext context, FanKey key) {
        Wallet wallet = context.get(WALLETS, key.fanId());
        TourCount tourCount = context.get(TOUR_COUNTS, key.fanId(), key.tourId());
        return Result.ok(new FanTotals(
                wallet == null ? 0 : wallet.balanceCents(),
                context.scan(LEDGER, key.fanId(), 0, MAX_SCANNED_ROW_COUNT).stream()
                        .mapToLong(LedgerEntry::amountCents)
                        .sum(),
                context.scan(HISTORY, key.fanId(), 0, 0, MAX_SCANNED_ROW_COUNT).stream()
                        .mapToLong(HistoryRow::orderId)
                        .sum(),
                tourCount == null ? 0 : tourCount.orderCount()));
    }
}
