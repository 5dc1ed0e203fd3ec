package io.hotshard.cluster.feed;

import io.hotshard.api.ChangeType;
import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.move.Claim;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage.LoanOptions;
import io.hotshard.protocol.feed.ChangeWriter;
import io.hotshard.protocol.feed.CommitHeader;
import io.hotshard.protocol.feed.LoanUpdate;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.replication.Replica;
import io.hotshard.storage.log.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges log entries and snapshot steps into the changes of some ranges, and advances their cursors. Any one thread. */
final class PageBuilder implements EffectSink {
    private static final byte[] NO_VALUE = {};

    private final int shardId;
    private final BitSet tableIds;
    private final long minCatalogVersion;
    private final @Nullable LoanOptions loanOptions;
    private final List<LoanUpdate> loanUpdates = new ArrayList<>();

    /** The ranges that get the effects of the current batch. */
    private final List<ShardRange> deliveredRanges = new ArrayList<>();

    private ChangeWriter changes = new ChangeWriter();
    private List<RangeCursor> cursors;
    private @Nullable ShardRange lostRange;
    private boolean hasHandoff;
    private long firstBatchTimeMs = Long.MAX_VALUE;

    /** A cursor with a handoff has the position of its arrival, or NO_INDEX. */
    PageBuilder(
            int shardId,
            BitSet tableIds,
            @Nullable LoanOptions loanOptions,
            long minCatalogVersion,
            List<RangeCursor> cursors) {
        this.loanOptions = loanOptions;
        this.minCatalogVersion = minCatalogVersion;
        this.shardId = shardId;
        this.tableIds = tableIds;
        this.cursors = new ArrayList<>(cursors);
    }

    /** entries must follow the lowest cursor. Ignores the steps that they do not reach, and everything after a handoff. */
    PageBuilder mergeChanges(List<LogEntry> entries, List<SnapshotStep> steps) {
        ArrayDeque<SnapshotStep> remainingSteps = new ArrayDeque<>(steps);
        addDueSteps(remainingSteps);
        for (LogEntry entry : entries) {
            addEntry(entry);
            if (hasHandoff || lostRange != null) {
                break;
            }
            addDueSteps(remainingSteps);
        }
        return this;
    }

    /** A range has no position on its destination before its activation batch has been read. */
    List<RangeCursor> getCursors() {
        return cursors.stream()
                .map(cursor -> cursor.handoff() == null
                        ? cursor
                        : cursor.withPosition(RangeCursor.NO_INDEX, HistoryPosition.NONE))
                .toList();
    }

    int getChangeBytes() {
        return changes.getLength();
    }

    /** Also drops the buffer, which can be large. */
    byte[] takeChanges() {
        byte[] encodedChanges = changes.toByteArray();
        changes = new ChangeWriter();
        return encodedChanges;
    }

    /** Returns null if there are no loan options. */
    @Nullable
    List<LoanUpdate> getLoanUpdates() {
        return loanOptions == null ? null : loanUpdates;
    }

    /** Returns a range whose history the entries do not continue, or null. The changes are then invalid. */
    @Nullable
    ShardRange getLostRange() {
        return lostRange;
    }

    /** Returns Long.MAX_VALUE if there was no batch. */
    long getFirstBatchTimeMs() {
        return firstBatchTimeMs;
    }

    private void addDueSteps(ArrayDeque<SnapshotStep> steps) {
        cursors.replaceAll(cursor -> {
            RangeCursor advanced = cursor;
            while (!steps.isEmpty()
                    && steps.getFirst().range().equals(cursor.range())
                    && steps.getFirst().logIndex() == cursor.logIndex()) {
                SnapshotStep step = steps.removeFirst();
                changes.appendChanges(step.rows());
                advanced = cursor.withSnapshotKey(step.nextKey());
            }
            return advanced;
        });
    }

    private void addEntry(LogEntry entry) {
        BatchSummary batch = Replica.isBatch(entry) ? new BatchSummary(entry.payload()) : null;
        List<RangeCursor> previousCursors = cursors;
        cursors = new ArrayList<>();
        deliveredRanges.clear();
        long previousCommitId = 0;
        for (RangeCursor cursor : previousCursors) {
            if (cursor.logIndex() + 1 != entry.index() || isReplayed(cursor)) {
                cursors.add(cursor);
            } else if (batch == null) {
                cursors.add(cursor.withPosition(entry.index(), cursor.position()));
            } else if (batch.continuesHistory(cursor)) {
                RangeCursor advanced = cursor.withPosition(entry.index(), batch.getPosition(cursor.position()));
                divideByOwner(advanced.withHandoff(null), batch.getClaims());
                previousCommitId = cursor.position().lastId();
            } else {
                lostRange = cursor.range();
            }
        }
        if (batch != null) {
            BatchCounters counters = batch.getCounters();
            firstBatchTimeMs = Math.min(firstBatchTimeMs, counters.timeMs());
            CommitHeader commit = new CommitHeader(
                    counters.timeMs(), counters.lastId(), Math.max(minCatalogVersion, counters.catalogVersion()));
            addLoanUpdates(batch, commit, previousCommitId);
            changes.startCommit(commit);
            BatchFormat.applyBatch(entry.payload(), this);
        }
    }

    private boolean isReplayed(RangeCursor cursor) {
        RangeCursor end = loanOptions == null
                ? null
                : RangeCursor.findByHash(
                        loanOptions.replayEnds(), cursor.range().firstHash());
        return end != null && cursor.logIndex() >= end.logIndex();
    }

    private void addLoanUpdates(BatchSummary batch, CommitHeader commit, long previousCommitId) {
        if (loanOptions == null) {
            return;
        }
        if (hasHandoff) {
            List<ShardRange> movedRanges = cursors.stream()
                    .map(RangeCursor::range)
                    .filter(range -> range.shardId() != shardId)
                    .toList();
            // The destination's IDs exceed those of the previous batch, but can be below this one's.
            CommitHeader lastCommit = new CommitHeader(commit.timeMs(), previousCommitId, commit.catalogVersion());
            loanUpdates.add(new LoanUpdate(changes.getLength(), lastCommit, movedRanges, true, Map.of(), Map.of()));
        }
        if (batch.changesLoans() && !deliveredRanges.isEmpty()) {
            loanUpdates.add(batch.createLoanUpdate(
                    changes.getLength(), commit, List.copyOf(deliveredRanges), loanOptions.tableIds()));
        }
    }

    /** The only effects on a range in the batch of its handoff are the deletions of its old copy. */
    private void divideByOwner(RangeCursor cursor, @Nullable List<Claim> claims) {
        if (claims == null
                || claims.stream()
                        .map(Claim::range)
                        .allMatch(range -> range.shardId() == shardId || cursor.intersectWith(range) == null)) {
            addOwnedRange(cursor);
            return;
        }
        hasHandoff = true;
        for (Claim claim : claims) {
            RangeCursor part = cursor.intersectWith(claim.range());
            if (part != null && claim.range().shardId() == shardId) {
                addOwnedRange(part);
            } else if (part != null) {
                cursors.add(part.withHandoff(new RangeCursor.Handoff(shardId, claim.generation())));
            }
        }
    }

    private void addOwnedRange(RangeCursor cursor) {
        cursors.add(cursor);
        deliveredRanges.add(cursor.range());
    }

    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        if (isDelivered(partitionHash, tableId)) {
            changes.writeKey(ChangeType.PUT, partitionHash, tableId, firstKey, secondKey);
            changes.writeValue(value, offset, length);
        }
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        deleteRow(partitionHash, tableId, firstKey, secondKey, NO_VALUE, 0, 0);
    }

    @Override
    public void deleteRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        if (isDelivered(partitionHash, tableId)) {
            changes.writeKey(ChangeType.DELETE, partitionHash, tableId, firstKey, secondKey);
            changes.writeValue(value, offset, length);
        }
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {}

    private boolean isDelivered(long partitionHash, int tableId) {
        return tableIds.get(tableId) && ShardRange.containsHash(deliveredRanges, partitionHash);
    }
}
