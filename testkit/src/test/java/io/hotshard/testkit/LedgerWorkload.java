package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Shops add units to ledgers, under keys that change while a call waits, so most loans are of intervals. Other calls move
 * units between entries. A lost write or a stale read changes a ledger's total.
 */
final class LedgerWorkload implements Workload {
    enum KeyLayout {
        SHOP_AND_ID,
        ID_AND_SHOP,
        SCALED_ID,
        NEGATED_ID,
        TIME_AND_ID,
        COARSE_TIME,
        NEGATED_TIME,
        COUNTER_AND_SHOP,
        /** Most of its keys have rows, which another shop has inserted. */
        SHOP_COUNTER,
        /** Its calls reserve IDs instead of borrowing intervals, so this workload does not draw it. */
        HASHED_ID
    }

    /** lastEntry names the entry to which the shop has added last. */
    record Shop(
            @PartitionId long shopId, long unitCount, long lastTransactionId, int inversionCount, EntryKey lastEntry) {}

    record EntryKey(long ledgerId, long firstKey, long secondKey) {}

    record Entry(
            @PartitionId long ledgerId,
            @Key long firstKey,
            @Key long secondKey,
            long unitCount) {}

    /** Adds one unit for each element of ledgerIds. With updatesFixedKey, the first ledger gets another, under a constant key. */
    record Order(long shopId, List<Long> ledgerIds, KeyLayout layout, boolean updatesFixedKey) {}

    record Home(long partitionId) {}

    record Total(long unitCount) {}

    private static final int MAX_COMPACTED_ENTRY_COUNT = 20;
    private static final long FIXED_KEY = 500;

    private static final Table<Shop> SHOPS = Table.define(1, "shops", PARTITION, Shop.class);
    private static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", PARTITION, Entry.class);

    static final TransactionFunction<Order, Empty> ADD_UNITS = TransactionFunction.define(
                    "addUnits", Order.class, Empty.class)
            .homeIn(PARTITION, Order::shopId)
            .writes(LedgerWorkload::executeOrder);

    private static final TransactionFunction<Home, Empty> MOVE_LAST_ENTRY = TransactionFunction.define(
                    "moveLastEntry", Home.class, Empty.class)
            .homeIn(PARTITION, Home::partitionId)
            .writes((context, home) -> {
                Shop shop = context.get(SHOPS, home.partitionId());
                if (shop != null) {
                    EntryKey key = shop.lastEntry();
                    moveUnits(context, key, new EntryKey(key.ledgerId(), key.firstKey() + 3, key.secondKey()));
                }
                return Result.ok();
            });

    private static final TransactionFunction<Home, Empty> COMPACT_LEDGER = TransactionFunction.define(
                    "compactLedger", Home.class, Empty.class)
            .homeIn(PARTITION, Home::partitionId)
            .writes((context, home) -> {
                List<EntryKey> keys =
                        context.scan(ENTRIES, home.partitionId(), Long.MIN_VALUE, MAX_COMPACTED_ENTRY_COUNT).stream()
                                .map(entry -> new EntryKey(entry.ledgerId(), entry.firstKey(), entry.secondKey()))
                                .toList();
                keys.forEach(key -> moveUnits(context, key, keys.getLast()));
                return Result.ok();
            });

    private static final TransactionFunction<Home, Total> SUM_LEDGER = TransactionFunction.define(
                    "sumLedger", Home.class, Total.class)
            .homeIn(PARTITION, Home::partitionId)
            .reads((context, home) -> Result.ok(
                    new Total(sumUnits(context.scan(ENTRIES, home.partitionId(), Long.MIN_VALUE, Integer.MAX_VALUE)))));

    private final RandomGenerator random;
    private final int shopCount;
    private final List<KeyLayout> layouts;
    private final long[] acknowledgedUnitCounts;
    private final Set<RequestId> acknowledgedRequestIds = new HashSet<>();

    LedgerWorkload(RandomGenerator random) {
        this.random = random;
        shopCount = random.nextInt(2, 8);
        acknowledgedUnitCounts = new long[random.nextInt(1, 4)];
        layouts = random.ints(random.nextInt(1, 4), 0, KeyLayout.values().length - 1)
                .mapToObj(index -> KeyLayout.values()[index])
                .toList();
    }

    @Override
    public Application getApplication() {
        return new CatalogUpdateTest.Version(
                List.of(SHOPS, ENTRIES), List.of(ADD_UNITS, MOVE_LAST_ENTRY, COMPACT_LEDGER, SUM_LEDGER));
    }

    @Override
    public void submitRequest(Requests requests) {
        int ledgerId = random.nextInt(acknowledgedUnitCounts.length);
        int choice = random.nextInt(100);
        if (choice < 70) {
            submitOrder(requests);
        } else if (choice < 85) {
            requests.submitRequest(MOVE_LAST_ENTRY, new Home(random.nextInt(shopCount)), _ -> {});
        } else if (choice < 90) {
            requests.submitRequest(COMPACT_LEDGER, new Home(ledgerId), _ -> {});
        } else {
            long minUnitCount = acknowledgedUnitCounts[ledgerId];
            requests.submitRequest(
                    SUM_LEDGER,
                    new Home(ledgerId),
                    outcome -> assertTrue(
                            outcome.result() == null
                                    || outcome.result().getValue().unitCount() >= minUnitCount,
                            () -> "a scan of ledgerId=" + ledgerId + " has under minUnitCount=" + minUnitCount + ": "
                                    + outcome));
        }
    }

    @Override
    public void checkInvariants(Requests requests) {
        for (int ledgerId = 0; ledgerId < acknowledgedUnitCounts.length; ledgerId++) {
            Total total = requests.executeRequest(SUM_LEDGER, new Home(ledgerId))
                    .requireResult()
                    .getValue();
            assertEquals(acknowledgedUnitCounts[ledgerId], total.unitCount(), "unitCount of ledgerId=" + ledgerId);
        }
        checkIdOrder(requests);
    }

    static void checkIdOrder(Requests requests) {
        for (Shop shop : requests.exportTable(SHOPS)) {
            assertEquals(0, shop.inversionCount(), "commits out of ID order in shopId=" + shop.shopId());
        }
    }

    @Override
    public boolean checksBackups() {
        return true;
    }

    @Override
    public void checkBackup(BackupContent content) {
        assertEquals(
                content.tables().exportTable(SHOPS).stream()
                        .mapToLong(Shop::unitCount)
                        .sum(),
                sumUnits(content.tables().exportTable(ENTRIES)),
                "unitCount of the backup's ledgers");
    }

    private void submitOrder(Requests requests) {
        List<Long> ledgerIds = random.longs(random.nextInt(1, 4), 0, acknowledgedUnitCounts.length)
                .boxed()
                .toList();
        Order order = new Order(
                random.nextInt(shopCount),
                ledgerIds,
                layouts.get(random.nextInt(layouts.size())),
                random.nextInt(4) == 0);
        requests.submitRequest(ADD_UNITS, order, outcome -> {
            if (outcome.result() != null && acknowledgedRequestIds.add(outcome.requestId())) {
                ledgerIds.forEach(ledgerId -> acknowledgedUnitCounts[ledgerId.intValue()]++);
                acknowledgedUnitCounts[ledgerIds.getFirst().intValue()] += order.updatesFixedKey() ? 1 : 0;
            }
        });
    }

    private static Result<Empty> executeOrder(TransactionContext context, Order order) {
        Shop shop = Objects.requireNonNullElse(
                context.get(SHOPS, order.shopId()), new Shop(order.shopId(), 0, 0, 0, new EntryKey(0, 0, 0)));
        long transactionId = context.getTransactionId();
        List<EntryKey> keys = new ArrayList<>();
        if (order.updatesFixedKey()) {
            keys.add(new EntryKey(order.ledgerIds().getFirst(), FIXED_KEY, 0));
        }
        for (long ledgerId : order.ledgerIds()) {
            int lineNumber = keys.size();
            keys.add(
                    switch (order.layout()) {
                        case SHOP_AND_ID -> new EntryKey(ledgerId, order.shopId(), transactionId);
                        case ID_AND_SHOP -> new EntryKey(ledgerId, transactionId, order.shopId());
                        case SCALED_ID ->
                            new EntryKey(ledgerId, 1024 * transactionId + 8 * order.shopId() - lineNumber, 0);
                        case NEGATED_ID -> new EntryKey(ledgerId, -transactionId, 8 * order.shopId() + lineNumber);
                        case HASHED_ID -> new EntryKey(ledgerId, Long.reverse(transactionId), order.shopId());
                        case TIME_AND_ID -> new EntryKey(ledgerId, context.getTimeMs(), transactionId);
                        case COARSE_TIME -> new EntryKey(ledgerId, context.getTimeMs() / 4, 0);
                        case NEGATED_TIME ->
                            new EntryKey(ledgerId, Long.MAX_VALUE - context.getTimeMs(), shop.unitCount());
                        case COUNTER_AND_SHOP -> new EntryKey(ledgerId, shop.unitCount() + lineNumber, order.shopId());
                        case SHOP_COUNTER -> new EntryKey(ledgerId, shop.unitCount() + lineNumber, 0);
                    });
        }
        keys.forEach(key -> addUnits(context, key, 1));
        int inversionCount = shop.inversionCount() + (transactionId > shop.lastTransactionId() ? 0 : 1);
        context.put(
                SHOPS,
                new Shop(
                        order.shopId(), shop.unitCount() + keys.size(), transactionId, inversionCount, keys.getLast()));
        return Result.ok();
    }

    private static void moveUnits(TransactionContext context, EntryKey source, EntryKey destination) {
        Entry entry = context.get(ENTRIES, source.ledgerId(), source.firstKey(), source.secondKey());
        context.delete(ENTRIES, source.ledgerId(), source.firstKey(), source.secondKey());
        addUnits(context, destination, entry == null ? 0 : entry.unitCount());
    }

    private static void addUnits(TransactionContext context, EntryKey key, long unitCount) {
        Entry entry = context.get(ENTRIES, key.ledgerId(), key.firstKey(), key.secondKey());
        context.put(
                ENTRIES,
                new Entry(
                        key.ledgerId(),
                        key.firstKey(),
                        key.secondKey(),
                        unitCount + (entry == null ? 0 : entry.unitCount())));
    }

    private static long sumUnits(List<Entry> entries) {
        return entries.stream().mapToLong(Entry::unitCount).sum();
    }
}
