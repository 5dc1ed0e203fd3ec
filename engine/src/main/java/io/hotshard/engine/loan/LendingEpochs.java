package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.move.Ownership;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Decides which grants may be sent before their loan records commit. See journal/design/early-grants.md.
 *
 * <p>A lending epoch is a committed row which tells later leaders that one borrower may hold loans whose records they
 * lack. This class has the epochs of the current term, and {@link Fences} those of earlier terms.
 */
final class LendingEpochs {
    /** A borrower that misses two requests is idle, or cannot commit. */
    private static final long TIMEOUT_NS = 3 * EpochRequester.REQUEST_INTERVAL_NS;

    /** At most 100 commits/s for loans alone, while a returned row is rarely requested again this soon. */
    private static final long MAX_COMMIT_DELAY_NS = 10_000_000;

    // What has changed in a table. The key (0, 0) has its own type, so that a row without key components costs one
    // entry.
    private static final int ZERO_KEY = 1;
    private static final int OTHER_KEY = 2;
    private static final int INTERVAL = 4;

    private static final class Epoch {
        final int borrowerShardId;
        /** A later leader of the borrower may not know of a fence, and so would accept a deposed owner's grant. */
        final long borrowerTerm;
        /** The ID counter when the epoch was logged. */
        final long openingId;

        long deadlineNs;

        Epoch(int borrowerShardId, long borrowerTerm, long openingId) {
            this.borrowerShardId = borrowerShardId;
            this.borrowerTerm = borrowerTerm;
            this.openingId = openingId;
        }
    }

    private final CommitPipeline pipeline;
    private final EffectWriter effects;
    private final ShardMetadata metadata;
    private final Ownership ownership;
    private final UncommittedRows uncommittedRows = new UncommittedRows();
    private final Int2ObjectHashMap<Epoch> epochsByShardId = new Int2ObjectHashMap<>();
    private final KeyInterval lentKey = new KeyInterval();
    private int observedOwnershipEpoch;
    /** At least the ID counter when the served ranges last changed. */
    private long rangeChangeId;

    LendingEpochs(CommitPipeline pipeline, ShardMetadata metadata, Ownership ownership) {
        this.pipeline = pipeline;
        this.effects = pipeline.getEffects();
        this.metadata = metadata;
        this.ownership = ownership;
    }

    int getEpochCount() {
        return epochsByShardId.size();
    }

    Set<Integer> getBorrowerShardIds() {
        return epochsByShardId.keySet();
    }

    /** Opens or prolongs the epoch of the link's shard. No fence may be pending. */
    void renewEpoch(ShardLink link, long nowNs) {
        Epoch epoch = epochsByShardId.get(link.getShardId());
        if (epoch == null || epoch.borrowerTerm != link.getTerm()) {
            epoch = new Epoch(link.getShardId(), link.getTerm(), metadata.getLastId());
            epochsByShardId.put(epoch.borrowerShardId, epoch);
            effects.putSystemRow(SystemTables.LENDING_EPOCHS, epoch.borrowerShardId, 0, new ByteWriter());
        }
        epoch.deadlineNs = nowNs + TIMEOUT_NS;
    }

    /** Closes the epochs that expire by timeNs. Their loan records precede the close in the log. */
    void closeEpochs(long timeNs) {
        if (epochsByShardId.isEmpty()) {
            return;
        }
        List<Epoch> expiredEpochs = epochsByShardId.values().stream()
                .filter(epoch -> epoch.deadlineNs <= timeNs)
                .toList();
        for (Epoch epoch : expiredEpochs) {
            epochsByShardId.remove(epoch.borrowerShardId);
            effects.deleteSystemRow(SystemTables.LENDING_EPOCHS, epoch.borrowerShardId, 0);
        }
    }

    /** Lets a hot borrower's loan records and returns, for which no call waits, share a later commit. */
    void postponeCommit(ShardLink link, long nowNs) {
        if (epochsByShardId.containsKey(link.getShardId())) {
            pipeline.postponeBatch(nowNs + MAX_COMMIT_DELAY_NS);
        }
    }

    /** Loads the marks of key's table into the processor's cache. The caller must store the meaningless result. */
    long prefetchRow(KeyView key) {
        return uncommittedRows.prefetchBucket(hashTable(key));
    }

    /** Reports that the open batch may write a row, or ends its loan. */
    void markRowUncommitted(KeyView key) {
        if (isZeroKey(key)) {
            markUncommitted(hashTable(key), ZERO_KEY);
        } else {
            markUncommitted(hashTable(key), OTHER_KEY);
            markUncommitted(key.hashKey(), OTHER_KEY);
        }
    }

    /** Reports that the open batch ends the loan of interval. */
    void markIntervalUncommitted(KeyView interval) {
        markUncommitted(hashTable(interval), INTERVAL);
    }

    /** An epoch that opens later commits no earlier. */
    private void markUncommitted(int hash, int changeType) {
        if (!epochsByShardId.isEmpty()) {
            uncommittedRows.addRow(hash, changeType, metadata.getLastId(), pipeline.getCommittedLastId());
        }
    }

    /** The tables of one partition get adjacent buckets, which share a cache line. */
    private static int hashTable(KeyView key) {
        return RowKey.hashKey(key.partitionHash, -1, 0, 0) + key.tableId;
    }

    private static boolean isZeroKey(KeyView key) {
        return (key.firstKey | key.secondKey) == 0;
    }

    /** Returns whether every later leader will have the values of the loan's rows, and will learn of the loan. */
    boolean canGrantEarly(Loan loan) {
        Epoch epoch = epochsByShardId.get(loan.borrowerShardId);
        if (epoch == null) {
            return false;
        }
        if (observedOwnershipEpoch != ownership.getEpoch()) {
            observedOwnershipEpoch = ownership.getEpoch();
            rangeChangeId = metadata.getLastId();
        }
        // Each logged batch ends by taking an ID, so whatever saw a lower counter has committed.
        long committedId = pipeline.getCommittedLastId();
        return epoch.borrowerTerm == loan.borrowerTerm
                && epoch.openingId < committedId
                && rangeChangeId < committedId
                && loan.loanId <= committedId + ShardMetadata.RESERVED_ID_COUNT
                && !hasUncommittedRow(loan, committedId);
    }

    private boolean hasUncommittedRow(Loan loan, long committedId) {
        for (long mask = loan.rowMask; mask != 0; mask &= mask - 1) {
            if (isUncommitted(loan.keys.readKey(Long.numberOfTrailingZeros(mask), lentKey), committedId)) {
                return true;
            }
        }
        return false;
    }

    /** An interval counts as overlapping every key of its table. */
    private boolean isUncommitted(KeyInterval key, long committedId) {
        if (!key.isSingleKey()) {
            return uncommittedRows.containsRow(hashTable(key), ZERO_KEY | OTHER_KEY | INTERVAL, committedId);
        } else if (isZeroKey(key)) {
            return uncommittedRows.containsRow(hashTable(key), ZERO_KEY | INTERVAL, committedId);
        }
        return uncommittedRows.containsRow(key.hashKey(), OTHER_KEY, committedId)
                || uncommittedRows.containsRow(hashTable(key), INTERVAL, committedId);
    }
}
