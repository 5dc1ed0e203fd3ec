package io.hotshard.client.core;

import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.LoanUpdate;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The loans and fences of one shard at a consumer's cursors, and the positions from which a replay finds them again. A
 * partition with neither is settled.
 */
final class OpenLoans {
    /** The cursors before a page that has a loan record or a fence. */
    private static final class PageStart {
        final long timeNs;
        List<RangeCursor> cursors;
        int referenceCount;

        PageStart(List<RangeCursor> cursors, long timeNs) {
            this.cursors = cursors;
            this.timeNs = timeNs;
        }
    }

    private static final class Partition {
        /** The page of each loan's latest record, oldest first. */
        final Map<Long, PageStart> startsByLoanId = new LinkedHashMap<>();

        /** Precedes the partition's withheld changes, and a record of each loan that has withheld them. */
        PageStart start;

        Partition(PageStart start) {
            this.start = start;
        }
    }

    private record Fence(int borrowerShardId, ShardRange range, PageStart start) {}

    private final Map<Long, List<Long>> hashesByLoanId = new HashMap<>();
    private final Map<Long, Partition> partitionsByHash = new HashMap<>();

    // Both have the oldest first.
    private final List<Fence> fences = new ArrayList<>();
    private final Set<PageStart> referencedStarts = new LinkedHashSet<>();

    private PageStart currentStart = new PageStart(List.of(), 0);

    boolean isEmpty() {
        return referencedStarts.isEmpty();
    }

    boolean hasFence() {
        return !fences.isEmpty();
    }

    boolean isSettled(long partitionHash) {
        return !partitionsByHash.containsKey(partitionHash) && findFence(partitionHash) == null;
    }

    /** Returns when the consumer read the oldest page that a replay needs, or Long.MAX_VALUE. */
    long getOldestStartNs() {
        return isEmpty() ? Long.MAX_VALUE : referencedStarts.iterator().next().timeNs;
    }

    /** Returns the cursors before each page that a replay must include, oldest first. */
    List<RangeCursor> listStartCursors() {
        return referencedStarts.stream()
                .flatMap(start -> start.cursors.stream())
                .toList();
    }

    /** Must precede the updates of the page that follows cursors. */
    void startPage(List<RangeCursor> cursors, long nowNs) {
        currentStart = new PageStart(cursors, nowNs);
    }

    /** Returns the partitions whose last loan has ended. Further ones are settled if update ends a fence. */
    List<Long> applyUpdate(LoanUpdate update, LongPredicate hasWithheldChanges) {
        update.isFencedByShardId().forEach((shardId, isFenced) -> {
            if (isFenced) {
                update.ranges().forEach(range -> fences.add(new Fence(shardId, range, retainStart(currentStart))));
            }
        });
        List<Long> endedHashes = new ArrayList<>();
        update.lentHashesByLoanId()
                .forEach((loanId, hashes) -> replaceHashes(loanId, update::containsHash, hashes, endedHashes));
        boolean hasEndedFence = false;
        for (ShardRange range : update.ranges()) {
            hasEndedFence |= removeFences(
                    range,
                    shardId -> Boolean.FALSE.equals(update.isFencedByShardId().get(shardId)));
        }
        if (hasEndedFence) {
            endedHashes.addAll(partitionsByHash.keySet());
        }
        endedHashes.stream().filter(hash -> !hasWithheldChanges.test(hash)).forEach(this::advanceStart);
        endedHashes.removeIf(hash -> !tryRemovePartition(hash));
        return endedHashes;
    }

    /** Forgets a range that the consumer no longer reads from this shard. */
    void removeRange(ShardRange range) {
        List<Long> endedHashes = new ArrayList<>(partitionsByHash.keySet());
        List.copyOf(hashesByLoanId.keySet())
                .forEach(loanId -> replaceHashes(loanId, range::containsHash, List.of(), endedHashes));
        removeFences(range, shardId -> true);
        endedHashes.forEach(this::tryRemovePartition);
        currentStart.cursors = RangeCursor.subtractRange(currentStart.cursors, range);
        referencedStarts.forEach(start -> start.cursors = RangeCursor.subtractRange(start.cursors, range));
    }

    /** Replaces those partitions of a loan that match isReplaced, and adds them to replacedHashes. */
    private void replaceHashes(long loanId, LongPredicate isReplaced, List<Long> newHashes, List<Long> replacedHashes) {
        List<Long> hashes = new ArrayList<>(newHashes);
        for (long hash : newHashes) {
            Partition partition = partitionsByHash.computeIfAbsent(hash, this::createPartition);
            removeLoan(partition, loanId);
            partition.startsByLoanId.put(loanId, retainStart(currentStart));
        }
        for (long hash : hashesByLoanId.getOrDefault(loanId, List.of())) {
            if (isReplaced.test(hash)) {
                if (!newHashes.contains(hash)) {
                    removeLoan(Objects.requireNonNull(partitionsByHash.get(hash)), loanId);
                }
                replacedHashes.add(hash);
            } else {
                hashes.add(hash);
            }
        }
        hashesByLoanId.compute(loanId, (id, previous) -> hashes.isEmpty() ? null : hashes);
    }

    private void removeLoan(Partition partition, long loanId) {
        PageStart start = partition.startsByLoanId.remove(loanId);
        if (start != null) {
            releaseStart(start);
        }
    }

    /** A partition without withheld changes needs only the latest record of each open loan, which its owner keeps recent. */
    private void advanceStart(long partitionHash) {
        Partition partition = Objects.requireNonNull(partitionsByHash.get(partitionHash));
        if (!partition.startsByLoanId.isEmpty() && findFence(partitionHash) == null) {
            PageStart previous = partition.start;
            partition.start =
                    retainStart(partition.startsByLoanId.values().iterator().next());
            releaseStart(previous);
        }
    }

    /** A loan continues the unsettled period that a fence has begun. */
    private Partition createPartition(long partitionHash) {
        Fence fence = findFence(partitionHash);
        return new Partition(retainStart(fence == null ? currentStart : fence.start));
    }

    private boolean tryRemovePartition(long partitionHash) {
        Partition partition = partitionsByHash.get(partitionHash);
        if (partition == null || !partition.startsByLoanId.isEmpty() || findFence(partitionHash) != null) {
            return false;
        }
        partitionsByHash.remove(partitionHash);
        releaseStart(partition.start);
        return true;
    }

    private @Nullable Fence findFence(long partitionHash) {
        for (Fence fence : fences) {
            if (fence.range.containsHash(partitionHash)) {
                return fence;
            }
        }
        return null;
    }

    /** Ends the fences of the matching borrowers within range, and keeps their other hashes. Returns whether there was one. */
    private boolean removeFences(ShardRange range, IntPredicate isBorrower) {
        boolean hasRemoved = false;
        for (ListIterator<Fence> iterator = fences.listIterator(); iterator.hasNext(); ) {
            Fence fence = iterator.next();
            if (isBorrower.test(fence.borrowerShardId) && fence.range.overlapsAny(List.of(range))) {
                iterator.remove();
                for (RangeCursor part :
                        RangeCursor.subtractRange(List.of(RangeCursor.createUnlocated(fence.range, false)), range)) {
                    iterator.add(new Fence(fence.borrowerShardId, part.range(), retainStart(fence.start)));
                }
                releaseStart(fence.start);
                hasRemoved = true;
            }
        }
        return hasRemoved;
    }

    private PageStart retainStart(PageStart start) {
        start.referenceCount++;
        referencedStarts.add(start);
        return start;
    }

    private void releaseStart(PageStart start) {
        if (--start.referenceCount == 0) {
            referencedStarts.remove(start);
        }
    }
}
