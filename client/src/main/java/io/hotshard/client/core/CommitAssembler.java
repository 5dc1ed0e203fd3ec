package io.hotshard.client.core;

import io.hotshard.api.ChangeType;
import io.hotshard.api.Table;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.protocol.feed.ChangeWriter;
import io.hotshard.protocol.feed.CommitHeader;
import io.hotshard.protocol.feed.LoanUpdate;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SnapshotKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the changes of one shard's unsettled partitions, and releases them as a part of the commit that settles each. See
 * journal/design/feed-and-loans.md.
 */
final class CommitAssembler {
    /** Each partition with withheld snapshot rows adds two ranges to the consumer's cursor. */
    private static final int MAX_WITHHELD_SNAPSHOT_COUNT = 16;

    private static final class WithheldChanges {
        final long firstCommitId;
        final BitSet tableIds = new BitSet();
        boolean hasDeletion;

        /** Null once they are discarded. */
        @Nullable
        ChangeWriter rows = new ChangeWriter();

        WithheldChanges(long firstCommitId) {
            this.firstCommitId = firstCommitId;
        }

        int getLength() {
            return rows == null ? 0 : rows.getLength();
        }
    }

    /** A commit whose changes were discarded. Those from nextCommitId on are passed on as they are read again. */
    private record OversizedCommit(long nextCommitId, CommitHeader header) {}

    private final Map<Long, WithheldChanges> withheldByHash = new LinkedHashMap<>();

    /** The first withheld snapshot row of each partition, or its last key if the scan can only have missed deleted rows. */
    private final Map<Long, SnapshotKey> snapshotKeysByHash = new LinkedHashMap<>();

    /** How many partitions have withheld changes of each table. */
    private final Map<Integer, Integer> partitionCountsByTableId = new HashMap<>();

    /** For partitions that are being replayed, the lowest commit ID that the replay must deliver once it is settled. */
    private final Map<Long, Long> undeliveredCommitIdsByHash = new HashMap<>();

    private OpenLoans loans = new OpenLoans();
    private Map<Long, OversizedCommit> oversizedByHash = new HashMap<>();
    private long withheldBytes;
    private int discardedCount;

    long getWithheldBytes() {
        return withheldBytes;
    }

    BitSet listWithheldTableIds() {
        BitSet tableIds = new BitSet();
        partitionCountsByTableId.keySet().forEach(tableIds::set);
        return tableIds;
    }

    Map<Long, Long> getUndeliveredCommitIds() {
        return undeliveredCommitIdsByHash;
    }

    /** See {@link WithheldPartitions}. */
    void addUndeliveredCommits(long partitionHash, long firstCommitId) {
        undeliveredCommitIdsByHash.put(partitionHash, firstCommitId);
    }

    void retainUndeliveredCommits(LongPredicate isReplaying) {
        undeliveredCommitIdsByHash.keySet().removeIf(hash -> !isReplaying.test(hash));
    }

    /** Adds the withheld partitions that match isIncluded. Returns false if a cursor cannot list that many. */
    boolean tryAddWithheldPartitions(Map<Long, Long> firstCommitIdsByHash, LongPredicate isIncluded) {
        for (Map.Entry<Long, WithheldChanges> entry : withheldByHash.entrySet()) {
            if (isIncluded.test(entry.getKey())) {
                firstCommitIdsByHash.put(entry.getKey(), entry.getValue().firstCommitId);
            }
            if (firstCommitIdsByHash.size() > WithheldPartitions.MAX_PARTITION_COUNT) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@link #assemblePage} can return null. */
    boolean hasDiscardedChanges() {
        return discardedCount > 0;
    }

    /** Returns whether the output so far can end within a commit. */
    boolean hasOversizedCommit() {
        return !oversizedByHash.isEmpty();
    }

    boolean hasWithheldSnapshot() {
        return !snapshotKeysByHash.isEmpty();
    }

    /** During a fence, every partition that changes would have its snapshot withheld. */
    boolean mustPauseSnapshot() {
        return snapshotKeysByHash.size() >= MAX_WITHHELD_SNAPSHOT_COUNT
                || loans.hasFence()
                || (hasDiscardedChanges()
                        && snapshotKeysByHash.keySet().stream()
                                .anyMatch(hash -> Objects.requireNonNull(withheldByHash.get(hash)).rows == null));
    }

    /** See {@link OpenLoans#getOldestStartNs}. */
    long getOldestLoanNs() {
        return loans.getOldestStartNs();
    }

    /** See {@link OpenLoans#listStartCursors}. */
    List<RangeCursor> listStartCursors() {
        return loans.listStartCursors();
    }

    /** Returns cursors from which the withheld snapshot rows are read again. */
    List<RangeCursor> rewindSnapshots(List<RangeCursor> cursors) {
        List<RangeCursor> rewound = cursors;
        for (SnapshotKey key : snapshotKeysByHash.values()) {
            RangeCursor cursor = Objects.requireNonNull(RangeCursor.findByHash(rewound, key.partitionHash()));
            ShardRange partition = new ShardRange(
                    key.partitionHash(), key.partitionHash(), cursor.range().shardId());
            rewound = new ArrayList<>(RangeCursor.subtractRange(rewound, partition));
            rewound.add(cursor.withSnapshotKey(key).intersectWith(partition));
        }
        return rewound;
    }

    /**
     * Returns the changes to deliver for the page that follows cursors. Returns null if the page releases discarded changes. It
     * then counts as unread, and this object has forgotten all loans, so a replay must precede it.
     *
     * @param isReplay whether the page's commits were delivered before, except those of {@link #addUndeliveredCommits}
     */
    byte @Nullable [] assemblePage(List<RangeCursor> cursors, ChangeMessage.Page page, boolean isReplay, long nowNs) {
        loans.startPage(cursors, nowNs);
        List<LoanUpdate> updates = Objects.requireNonNullElse(page.loanUpdates(), List.of());
        if (updates.isEmpty() && loans.isEmpty() && oversizedByHash.isEmpty() && !isReplay) {
            // This saves two copies of a page that can be large.
            return page.changes();
        }
        PageOutput output = new PageOutput(isReplay);
        int offset = 0;
        for (LoanUpdate update : updates) {
            output.addChanges(page.changes(), offset, update.changeOffset());
            output.applyUpdate(update);
            offset = update.changeOffset();
        }
        output.addChanges(page.changes(), offset, page.changes().length);
        if (output.newOversizedByHash.isEmpty()) {
            oversizedByHash = output.remainingOversizedByHash;
            undeliveredCommitIdsByHash.putAll(output.nextUndeliveredIdsByHash);
            if (!isReplay) {
                withholdSnapshotEnds(cursors, page.ranges());
            }
            return output.changes.toByteArray();
        }
        oversizedByHash.putAll(output.newOversizedByHash);
        List.copyOf(withheldByHash.keySet()).forEach(this::removeChanges);
        loans = new OpenLoans();
        return null;
    }

    /** A scan misses the rows of withheld deletions, so the snapshot of their partition is complete only with their release. */
    private void withholdSnapshotEnds(List<RangeCursor> startCursors, List<RangeCursor> endCursors) {
        if (startCursors.stream().allMatch(cursor -> cursor.snapshotKey() == null)) {
            return;
        }
        withheldByHash.forEach((hash, withheld) -> {
            if (withheld.hasDeletion
                    && matchesCursor(startCursors, hash, true)
                    && matchesCursor(endCursors, hash, false)) {
                snapshotKeysByHash.putIfAbsent(
                        hash, new SnapshotKey(hash, Table.MAX_ID, Long.MAX_VALUE, Long.MAX_VALUE));
            }
        });
    }

    /** Returns whether a cursor has the partition, and its snapshot has yet to pass it exactly if isSnapshotPending. */
    private static boolean matchesCursor(List<RangeCursor> cursors, long partitionHash, boolean isSnapshotPending) {
        RangeCursor cursor = RangeCursor.findByHash(cursors, partitionHash);
        if (cursor == null) {
            return false;
        }
        SnapshotKey key = cursor.snapshotKey();
        return isSnapshotPending == (key != null && key.partitionHash() <= partitionHash);
    }

    /** Halves the withheld bytes. It discards the largest partitions, since the release of each costs a replay. */
    void discardChanges() {
        long maxBytes = withheldBytes / 2;
        List<WithheldChanges> partitions = new ArrayList<>(withheldByHash.values());
        partitions.sort(Comparator.comparingInt(WithheldChanges::getLength));
        while (withheldBytes > maxBytes) {
            WithheldChanges largest = partitions.remove(partitions.size() - 1);
            withheldBytes -= largest.getLength();
            largest.rows = null;
            discardedCount++;
        }
    }

    /** Forgets a range whose history the consumer cannot continue. */
    void removeRange(ShardRange range) {
        loans.removeRange(range);
        oversizedByHash.keySet().removeIf(range::containsHash);
        undeliveredCommitIdsByHash.keySet().removeIf(range::containsHash);
        List.copyOf(withheldByHash.keySet()).stream()
                .filter(range::containsHash)
                .forEach(this::removeChanges);
    }

    private void withholdChange(ChangeReader change) {
        long hash = change.getPartitionHash();
        WithheldChanges withheld =
                withheldByHash.computeIfAbsent(hash, unused -> new WithheldChanges(change.getCommitId()));
        ChangeWriter rows = withheld.rows;
        if (!withheld.tableIds.get(change.getTableId())) {
            withheld.tableIds.set(change.getTableId());
            partitionCountsByTableId.merge(change.getTableId(), 1, Integer::sum);
        }
        withheld.hasDeletion |= change.getType() == ChangeType.DELETE;
        if (change.getType() == ChangeType.SNAPSHOT) {
            snapshotKeysByHash.putIfAbsent(
                    hash, new SnapshotKey(hash, change.getTableId(), change.getFirstKey(), change.getSecondKey()));
        }
        if (rows != null) {
            int previousLength = rows.getLength();
            rows.copyRow(change, CommitHeader.NONE);
            withheldBytes += rows.getLength() - previousLength;
        }
    }

    private @Nullable WithheldChanges removeChanges(long partitionHash) {
        WithheldChanges withheld = withheldByHash.remove(partitionHash);
        if (withheld != null) {
            snapshotKeysByHash.remove(partitionHash);
            withheld.tableIds.stream()
                    .forEach(tableId -> partitionCountsByTableId.computeIfPresent(
                            tableId, (id, count) -> count == 1 ? null : count - 1));
            withheldBytes -= withheld.getLength();
            discardedCount -= withheld.rows == null ? 1 : 0;
        }
        return withheld;
    }

    /** The output of one page, which is dropped if that page counts as unread. */
    private final class PageOutput {
        final ChangeWriter changes = new ChangeWriter();
        final Map<Long, OversizedCommit> remainingOversizedByHash = new HashMap<>(oversizedByHash);
        final Map<Long, OversizedCommit> newOversizedByHash = new HashMap<>();
        final Map<Long, Long> nextUndeliveredIdsByHash = new HashMap<>();
        private final boolean isReplay;

        PageOutput(boolean isReplay) {
            this.isReplay = isReplay;
        }

        void addChanges(byte[] page, int offset, int endOffset) {
            if (!loans.isEmpty() || !remainingOversizedByHash.isEmpty() || !undeliveredCommitIdsByHash.isEmpty()) {
                for (ChangeReader change = new ChangeReader(page, offset, endOffset - offset);
                        change.readNextChange(); ) {
                    addChange(change);
                }
            } else if (!isReplay) {
                changes.appendChanges(page, offset, endOffset - offset);
            }
        }

        void applyUpdate(LoanUpdate update) {
            boolean hadFence = loans.hasFence();
            List<Long> endedHashes = loans.applyUpdate(update, withheldByHash::containsKey);
            if (update.isHandoff()) {
                update.ranges().forEach(loans::removeRange);
            }
            boolean settlesRanges = update.isHandoff()
                    || (hadFence && !update.isFencedByShardId().isEmpty());
            for (long hash : settlesRanges ? List.copyOf(withheldByHash.keySet()) : endedHashes) {
                if (loans.isSettled(hash)) {
                    releaseChanges(hash, update.commit());
                }
            }
            remainingOversizedByHash
                    .entrySet()
                    .removeIf(entry -> update.containsHash(entry.getKey())
                            && loans.isSettled(entry.getKey())
                            && (!isReplay
                                    || update.commit().commitId()
                                            >= entry.getValue().header.commitId())
                            && tryDeliverCommit(
                                    entry.getKey(), entry.getValue().header.commitId()));
        }

        /** Returns false if the partition's commit was delivered before this page. */
        private boolean tryDeliverCommit(long partitionHash, long commitId) {
            if (!isReplay) {
                return true;
            }
            boolean isUndelivered = commitId >= undeliveredCommitIdsByHash.getOrDefault(partitionHash, Long.MAX_VALUE);
            if (isUndelivered) {
                nextUndeliveredIdsByHash.put(partitionHash, commitId + 1);
            }
            return isUndelivered;
        }

        private void addChange(ChangeReader change) {
            long hash = change.getPartitionHash();
            boolean isSnapshot = change.getType() == ChangeType.SNAPSHOT;
            OversizedCommit oversized = remainingOversizedByHash.isEmpty() ? null : remainingOversizedByHash.get(hash);
            if (oversized != null) {
                if (!isReplay
                        || change.getCommitId() >= Objects.requireNonNull(oversizedByHash.get(hash)).nextCommitId) {
                    changes.copyRow(change, oversized.header);
                    remainingOversizedByHash.put(hash, new OversizedCommit(change.getCommitId() + 1, oversized.header));
                }
            } else if (isSnapshot ? withheldByHash.containsKey(hash) : !loans.isSettled(hash)) {
                // Without withheld changes, a snapshot shows the rows as they were when the partition was last settled.
                withholdChange(change);
            } else if (tryDeliverCommit(hash, change.getCommitId())) {
                changes.copyRow(change, change.getCommit());
            }
        }

        private void releaseChanges(long partitionHash, CommitHeader commit) {
            WithheldChanges withheld = removeChanges(partitionHash);
            if (withheld == null || !tryDeliverCommit(partitionHash, commit.commitId())) {
                return;
            }
            if (withheld.rows == null) {
                newOversizedByHash.put(partitionHash, new OversizedCommit(withheld.firstCommitId, commit));
                return;
            }
            for (ChangeReader change = new ChangeReader(withheld.rows.toByteArray()); change.readNextChange(); ) {
                changes.copyRow(change, commit);
            }
        }
    }
}
