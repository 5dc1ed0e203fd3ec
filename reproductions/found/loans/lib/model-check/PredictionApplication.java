package promisecheck;

import io.hotshard.api.*;
import java.util.*;

/** The keys of transfer are its arguments and its transaction ID, so a hot shard predicts them. They can be equal. */
public final class PredictionApplication implements Application {
    public static final int WALLET_COUNT = 3;
    static final int AUDIT_ROW_COUNT = 55;

    public record Wallet(@PartitionId long siteId, @Key long walletId, long version, long timeMs) {}
    public record Entry(@PartitionId long siteId, @Key long transactionId, @Key long homeId, long count) {}
    public record Tally(@PartitionId long siteId, long count) {}
    public record Transfer(long homeId, long firstSiteId, long firstWalletId, long secondSiteId, long secondWalletId, long mode) {}
    public record Versions(long firstVersion, long secondVersion, long timeDecreaseMs) {}
    public record Site(long siteId) {}
    public record Audit(boolean isComplete, long entryCount, long[] versions) {}

    static final PartitionKind SITE = PartitionKind.define("site");
    static final Table<Wallet> WALLETS = Table.defineLendable(1, "wallets", SITE, Wallet.class);
    static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", SITE, Entry.class);
    static final Table<Tally> TALLIES = Table.define(3, "tallies", SITE, Tally.class);

    public static final TransactionFunction<Transfer, Versions> TRANSFER = TransactionFunction.define("transfer", Transfer.class, Versions.class)
            .homeIn(SITE, Transfer::homeId).writes(PredictionApplication::applyTransfer);
    public static final TransactionFunction<Site, Audit> AUDIT = TransactionFunction.define("audit", Site.class, Audit.class)
            .homeIn(SITE, Site::siteId).writes(PredictionApplication::auditSite);

    @Override
    public List<Table<?>> getTables() {
        return List.of(WALLETS, ENTRIES, TALLIES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(TRANSFER, AUDIT);
    }

    /** mode 1 uses no row, and mode 2 one wallet, so their predictions are wrong. */
    static Result<Versions> applyTransfer(TransactionContext context, Transfer transfer) {
        Wallet first = transfer.mode() == 1 ? null : updateWallet(context, transfer.homeId(), transfer.firstSiteId(), transfer.firstWalletId());
        Wallet second = transfer.mode() != 0 ? null : updateWallet(context, transfer.homeId(), transfer.secondSiteId(), transfer.secondWalletId());
        long timeMs = Math.max(first == null ? 0 : first.timeMs(), second == null ? 0 : second.timeMs());
        return Result.ok(new Versions(first == null ? -1 : first.version(), second == null ? -1 : second.version(), timeMs - context.getTimeMs()));
    }

    /** Returns the replaced row. */
    static Wallet updateWallet(TransactionContext context, long homeId, long siteId, long walletId) {
        Wallet wallet = Objects.requireNonNullElse(context.get(WALLETS, siteId, walletId), new Wallet(siteId, walletId, 0, 0));
        context.put(WALLETS, new Wallet(siteId, walletId, wallet.version() + 1, context.getTimeMs()));
        Entry entry = context.get(ENTRIES, siteId, context.getTransactionId(), homeId);
        context.put(ENTRIES, new Entry(siteId, context.getTransactionId(), homeId, entry == null ? 1 : entry.count() + 1));
        return wallet;
    }

    static Result<Audit> auditSite(TransactionContext context, Site site) {
        long count = Objects.requireNonNullElse(context.get(TALLIES, site.siteId()), new Tally(site.siteId(), 0)).count();
        List<Entry> entries = context.scan(ENTRIES, site.siteId(), Long.MIN_VALUE, Long.MIN_VALUE, 20_000);
        long totalCount = count + entries.stream().mapToLong(Entry::count).sum();
        for (Entry entry : entries.subList(0, Math.min(entries.size(), AUDIT_ROW_COUNT))) {
            count += entry.count();
            context.delete(ENTRIES, site.siteId(), entry.transactionId(), entry.homeId());
        }
        context.put(TALLIES, new Tally(site.siteId(), count));
        long[] versions = new long[WALLET_COUNT];
        context.scan(WALLETS, site.siteId(), Long.MIN_VALUE, WALLET_COUNT).forEach(wallet -> versions[(int) wallet.walletId() - 1000] = wallet.version());
        return Result.ok(new Audit(entries.size() < 20_000, totalCount, versions));
    }
}
