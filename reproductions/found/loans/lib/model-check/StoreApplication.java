package promisecheck;

import io.hotshard.api.*;
import java.util.*;

/** Applies runs of puts and deletions, and returns a digest of the rows that they have replaced. */
public final class StoreApplication implements Application {
    public record Item(@PartitionId long siteId, @Key long firstKey, @Key long secondKey, byte[] value) {}
    public record SharedItem(@PartitionId long siteId, @Key long firstKey, @Key long secondKey, byte[] value) {}
    public record Counter(@PartitionId long siteId, long sequence, long scheduledCount, long executedCount) {}
    /** A negative valueBytes deletes the rows. */
    public record Run(long firstKey, long secondKey, long firstStep, long secondStep, int rowCount, int valueBytes, int seed) {}
    public record Mutation(long homeId, long ownerId, boolean isShared, int timerCount, List<Run> runs) {}
    public record Receipt(long sequence, long replacedDigest, long transactionId, byte[] padding) {}
    public record Page(long siteId, boolean isShared, long firstKey, long secondKey, int limit) {}
    public record PageDigest(int rowCount, long digest) {}
    public record Site(long siteId) {}

    static final PartitionKind SITE = PartitionKind.define("site");
    static final Table<Item> ITEMS = Table.define(1, "items", SITE, Item.class);
    static final Table<SharedItem> SHARED_ITEMS = Table.defineLendable(2, "sharedItems", SITE, SharedItem.class);
    static final Table<Counter> COUNTERS = Table.define(3, "counters", SITE, Counter.class);

    static final TransactionFunction<Site, Counter> RUN_TIMER = TransactionFunction.define("runTimer", Site.class, Counter.class)
            .homeIn(SITE, Site::siteId).makeInternal().writes((context, site) -> {
                Counter counter = getCounter(context, site.siteId());
                context.put(COUNTERS, new Counter(site.siteId(), counter.sequence(), counter.scheduledCount(), counter.executedCount() + 1));
                return Result.ok(counter);
            });
    public static final TransactionFunction<Site, Counter> GET_COUNTER = TransactionFunction.define("getCounter", Site.class, Counter.class)
            .homeIn(SITE, Site::siteId).reads((context, site) -> Result.ok(getCounter(context, site.siteId())));
    public static final TransactionFunction<Mutation, Receipt> APPLY_CHANGE = TransactionFunction.define("applyChange", Mutation.class, Receipt.class)
            .homeIn(SITE, Mutation::homeId).writes(StoreApplication::applyChange);
    public static final TransactionFunction<Page, PageDigest> DIGEST_PAGE = TransactionFunction.define("digestPage", Page.class, PageDigest.class)
            .homeIn(SITE, Page::siteId).reads(StoreApplication::digestPage);

    @Override
    public List<Table<?>> getTables() {
        return List.of(ITEMS, SHARED_ITEMS, COUNTERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(RUN_TIMER, GET_COUNTER, APPLY_CHANGE, DIGEST_PAGE);
    }

    public static byte[] createValue(Run run, int index) {
        byte[] value = new byte[run.valueBytes()];
        Arrays.fill(value, (byte) run.seed());
        for (int offset = 0; offset < value.length; offset += 61) {
            value[offset] = (byte) (run.seed() / 256 + index + offset);
        }
        return value;
    }

    public static int hashValue(byte[] value) {
        int hash = value.length;
        for (int offset = 0; offset < value.length; offset += value.length < 64 ? 1 : 122 + offset % 3) {
            hash = hash * 31 + value[offset];
        }
        return hash;
    }

    public static long addRow(long digest, long firstKey, long secondKey, int valueHash) {
        return ((digest * 1_000_003 + firstKey) * 999_983 + secondKey) * 31 + valueHash + 1;
    }

    static Counter getCounter(TransactionContext context, long siteId) {
        return Objects.requireNonNullElse(context.get(COUNTERS, siteId), new Counter(siteId, 0, 0, 0));
    }

    static Result<Receipt> applyChange(TransactionContext context, Mutation change) {
        long digest = 0;
        long ownerId = change.ownerId();
        for (Run run : change.runs()) {
            for (int index = 0; index < run.rowCount(); index++) {
                long firstKey = run.firstKey() + index * run.firstStep();
                long secondKey = run.secondKey() + index * run.secondStep();
                Record row = change.isShared() ? context.get(SHARED_ITEMS, ownerId, firstKey, secondKey) : context.get(ITEMS, ownerId, firstKey, secondKey);
                if (row != null) {
                    digest = addRow(digest, firstKey, secondKey, hashValue(row instanceof Item item ? item.value() : ((SharedItem) row).value()));
                }
                if (run.valueBytes() < 0) {
                    context.delete(change.isShared() ? SHARED_ITEMS : ITEMS, ownerId, firstKey, secondKey);
                } else if (change.isShared()) {
                    context.put(SHARED_ITEMS, new SharedItem(ownerId, firstKey, secondKey, createValue(run, index)));
                } else {
                    context.put(ITEMS, new Item(ownerId, firstKey, secondKey, createValue(run, index)));
                }
            }
        }
        for (int index = 0; index < change.timerCount(); index++) {
            context.schedule(context.getTimeMs() + index * 7919L % 8000, RUN_TIMER, new Site(change.homeId()));
        }
        Counter counter = getCounter(context, change.homeId());
        context.put(COUNTERS, new Counter(change.homeId(), counter.sequence() + 1, counter.scheduledCount() + change.timerCount(), counter.executedCount()));
        return Result.ok(new Receipt(counter.sequence() + 1, digest, context.getTransactionId(), new byte[(int) (counter.sequence() % 5 * 500)]));
    }

    static Result<PageDigest> digestPage(TransactionContext context, Page page) {
        long digest = 0;
        int rowCount = 0;
        if (page.isShared()) {
            for (SharedItem item : context.scan(SHARED_ITEMS, page.siteId(), page.firstKey(), page.secondKey(), page.limit())) {
                digest = addRow(digest, item.firstKey(), item.secondKey(), hashValue(item.value()));
                rowCount++;
            }
        } else {
            for (Item item : context.scan(ITEMS, page.siteId(), page.firstKey(), page.secondKey(), page.limit())) {
                digest = addRow(digest, item.firstKey(), item.secondKey(), hashValue(item.value()));
                rowCount++;
            }
        }
        return Result.ok(new PageDigest(rowCount, digest));
    }
}
