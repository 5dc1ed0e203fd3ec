package io.hotshard.client.core;

import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ExpiryProof;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cursors of the ranges that a consumer reads from one shard, and its one request in flight. */
final class ShardFeed {
    private static final int MAX_WAIT_MS = 400;

    /** Added to the wait. It doubles with each timeout, until a request succeeds. */
    private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int MAX_TIMEOUT_DOUBLINGS = 5;
    private static final int MIN_REPEATED_FAILURE_COUNT = 5;
    private static final long CONNECT_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long EXHAUSTED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    final int shardId;
    final CommitAssembler assembler = new CommitAssembler();
    private final ConnectionPool pool;
    private final ReplicaRotation rotation = new ReplicaRotation();

    private final Map<ShardRange, ExpiryProof> expiryProofsByRange = new HashMap<>();

    private List<RangeCursor> cursors = List.of();

    /** Each lies within one of cursors, and precedes it. While there are any, only they are read. */
    private List<RangeCursor> replayCursors = List.of();

    /** The tables in which the replay can find withheld changes. */
    private final BitSet replayedTableIds = new BitSet();

    /** Whether the replay can find withheld changes in partitions that the assembler does not list as undelivered. */
    private boolean replaysUnlistedPartitions;

    private @Nullable DirectoryCheck directoryCheck;
    private boolean hasLoanUpdates;

    /** A log index that follows the consumer's start, or NO_INDEX. */
    private long presentIndex = RangeCursor.NO_INDEX;

    private boolean hasAnswered;
    private boolean hasReadChanges;
    private boolean hasMore;
    private boolean followsCostRefusal;

    /** Whether a replica, which can be the leader, has been unreachable since the last Present. */
    private boolean hasUnreachableReplica;

    private @Nullable NodeConnection requestNode;
    private int requestId;
    private int timeoutCount;
    private long failureCount;
    private long sendTimeNs = Long.MIN_VALUE / 2;
    private long connectDeadlineNs = Long.MAX_VALUE;
    private long failureStartNs = Long.MAX_VALUE;

    /** Since when, during the present failures, other nodes have reported that the shard serves, or Long.MAX_VALUE. */
    private long unreachableStartNs = Long.MAX_VALUE;

    private String lastFailure = "no replica has answered";

    ShardFeed(int shardId, ConnectionPool pool) {
        this.shardId = shardId;
        this.pool = pool;
    }

    List<RangeCursor> getCursors() {
        return cursors;
    }

    void addCursor(RangeCursor added) {
        List<RangeCursor> allCursors = new ArrayList<>(cursors);
        allCursors.add(added);
        mergeCursors(allCursors);
    }

    private void mergeCursors(List<RangeCursor> newCursors) {
        ArrayDeque<RangeCursor> merged = new ArrayDeque<>();
        for (RangeCursor cursor : RangeCursor.sortByHash(newCursors)) {
            RangeCursor union = merged.isEmpty() ? null : merged.getLast().mergeWith(cursor);
            if (union != null) {
                merged.removeLast();
            }
            merged.add(union != null ? union : cursor);
        }
        setCursors(List.copyOf(merged));
    }

    List<RangeCursor> removeCursors(Predicate<RangeCursor> filter) {
        List<RangeCursor> removed = cursors.stream().filter(filter).toList();
        setCursors(cursors.stream().filter(filter.negate()).toList());
        return removed;
    }

    /** Removes the cursor that has a hash of failedRange with all that it withholds, and returns its range. */
    ShardRange removeFailedCursor(ShardRange failedRange) {
        RangeCursor failed = RangeCursor.findByHash(cursors, failedRange.firstHash());
        ShardRange range = failed == null ? failedRange : failed.range();
        setCursors(RangeCursor.subtractRange(cursors, range));
        replayCursors = RangeCursor.subtractRange(replayCursors, range);
        assembler.removeRange(range);
        return range;
    }

    /**
     * Makes the next requests read the ranges of starts again, up to their cursors, to find the changes that those withhold.
     *
     * @param withheldTableIds includes the tables of those changes
     */
    void addReplayStarts(List<RangeCursor> starts, BitSet withheldTableIds) {
        if (replayCursors.isEmpty()) {
            replayedTableIds.clear();
            replaysUnlistedPartitions = false;
        }
        replayedTableIds.or(withheldTableIds);
        replayCursors = selectReplayStarts(replayCursors, starts);
        hasLoanUpdates |= !replayCursors.isEmpty();
        requestNode = null;
    }

    /** Starts the replay of a stored cursor, whose ranges have been added. */
    void loadReplay(FeedCursor cursor) {
        addReplayStarts(cursor.replayStarts(), cursor.withheldTableIds());
        replaysUnlistedPartitions = !cursor.withheldPartitions().isComplete();
        cursor.withheldPartitions().firstCommitIdsByHash().forEach((hash, commitId) -> {
            if (isReplaying(hash)) {
                assembler.addUndeliveredCommits(hash, commitId);
            }
        });
    }

    /** Adds the partitions that have withheld changes at the cursors. Returns false if they are unknown or too many. */
    boolean tryAddWithheldPartitions(Map<Long, Long> firstCommitIdsByHash) {
        return (replayCursors.isEmpty() || !replaysUnlistedPartitions)
                && assembler.tryAddWithheldPartitions(firstCommitIdsByHash, hash -> !isReplaying(hash));
    }

    private boolean isReplaying(long partitionHash) {
        return RangeCursor.findByHash(replayCursors, partitionHash) != null;
    }

    /** Returns the positions from which a replay restores this object's state. */
    List<RangeCursor> listReplayStarts() {
        return selectReplayStarts(assembler.listStartCursors(), replayCursors);
    }

    /** Returns at least the tables that have withheld changes at the cursors. */
    BitSet listWithheldTableIds() {
        BitSet tableIds = assembler.listWithheldTableIds();
        if (!replayCursors.isEmpty()) {
            tableIds.or(replayedTableIds);
        }
        return tableIds;
    }

    /** Returns whether changes are withheld, and a loan has been open since timeNs or a replay has yet to tell. */
    boolean hasWithheldChangesSince(long timeNs) {
        return !listWithheldTableIds().isEmpty() && (!replayCursors.isEmpty() || assembler.getOldestLoanNs() <= timeNs);
    }

    /** Returns whether a loan has been open since timeNs, and this object has read withheld changes, which the log can lack. */
    boolean holdsWithheldChangesSince(long timeNs) {
        return !assembler.listWithheldTableIds().isEmpty() && assembler.getOldestLoanNs() <= timeNs;
    }

    /** Returns the replicas that have not reported an expiry of the cursors. */
    List<Integer> listSourceNodeIds() {
        return getReplicaNodeIds().stream()
                .filter(nodeId -> expiryProofsByRange.values().stream().noneMatch(proof -> proof.hasExpired(nodeId)))
                .toList();
    }

    /** Returns the first of the candidates for each hash, unless it has reached that hash's cursor. */
    private List<RangeCursor> selectReplayStarts(List<RangeCursor> earlier, List<RangeCursor> later) {
        List<RangeCursor> remainingEnds = cursors;
        List<RangeCursor> starts = new ArrayList<>();
        for (RangeCursor candidate :
                Stream.concat(earlier.stream(), later.stream()).toList()) {
            for (RangeCursor end : remainingEnds) {
                RangeCursor start = candidate.withSnapshotKey(null).intersectWith(end.range());
                if (start != null && start.logIndex() < end.logIndex()) {
                    starts.add(start);
                }
            }
            remainingEnds = RangeCursor.subtractRange(remainingEnds, candidate.range());
        }
        return RangeCursor.sortByHash(starts);
    }

    /** The reply in flight would replace the previous cursors, so it is ignored. */
    private void setCursors(List<RangeCursor> newCursors) {
        cursors = newCursors;
        requestNode = null;
        expiryProofsByRange.clear();
    }

    boolean hasAnswered() {
        return hasAnswered || cursors.isEmpty();
    }

    /** Returns whether the last page left entries or rows unread. */
    boolean hasMore() {
        return hasMore || !replayCursors.isEmpty();
    }

    /** Returns whether the next page belongs to a replay that precedes all new changes. */
    boolean isInFirstReplay() {
        return !replayCursors.isEmpty() && !hasReadChanges;
    }

    boolean isAwaitingReply() {
        return requestNode != null;
    }

    boolean hasReachedPresent() {
        return replayCursors.isEmpty()
                && !assembler.hasWithheldSnapshot()
                && !assembler.hasOversizedCommit()
                && cursors.stream()
                        .allMatch(cursor -> presentIndex != RangeCursor.NO_INDEX
                                && cursor.logIndex() >= presentIndex
                                && cursor.snapshotKey() == null);
    }

    /** Returns since when all attempts have failed, or Long.MAX_VALUE. */
    long getFailureStartNs() {
        return cursors.isEmpty() ? Long.MAX_VALUE : failureStartNs;
    }

    /** A slow reader can delay the attempt that follows a single failure. */
    boolean hasRepeatedFailures() {
        return failureCount >= MIN_REPEATED_FAILURE_COUNT;
    }

    /** Returns since when isServing has been true without an answer from the shard, or Long.MAX_VALUE. */
    long updateUnreachableStartNs(boolean isServing, long nowNs) {
        unreachableStartNs = isServing ? Math.min(unreachableStartNs, nowNs) : Long.MAX_VALUE;
        return unreachableStartNs;
    }

    /** Returns whether the cluster has lost this shard, which the directory lacks. */
    boolean confirmLoss(long nowNs) {
        if (directoryCheck == null) {
            directoryCheck = new DirectoryCheck(pool, nowNs);
        }
        return directoryCheck.confirmDirectory(nowNs);
    }

    String describeFailure() {
        return "shardId=" + shardId + ": " + lastFailure;
    }

    /** Returns when the request in flight times out, or else when the next one is due. */
    long getDueTimeNs(long intervalNs) {
        if (requestNode != null) {
            return sendTimeNs + TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS) + (MIN_TIMEOUT_NS << timeoutCount);
        }
        if (cursors.isEmpty()) {
            return Long.MAX_VALUE;
        }
        boolean isExhausted = rotation.isExhausted(getReplicaNodeIds().size());
        if (followsCostRefusal && !isExhausted) {
            return sendTimeNs;
        }
        if (failureStartNs == Long.MAX_VALUE) {
            return sendTimeNs + Math.max(MIN_INTERVAL_NS, intervalNs);
        }
        return sendTimeNs + (isExhausted ? Math.max(EXHAUSTED_INTERVAL_NS, intervalNs) : MIN_INTERVAL_NS);
    }

    void handleTimeout(long nowNs) {
        NodeConnection node = Objects.requireNonNull(requestNode);
        if (node.isReceivingFrame(nowNs)) {
            sendTimeNs = nowNs;
        } else {
            timeoutCount = Math.min(timeoutCount + 1, MAX_TIMEOUT_DOUBLINGS);
            hasUnreachableReplica = true;
            recordFailure("nodeId=" + node.getNodeId() + " did not answer in time", nowNs);
        }
    }

    void handleDisconnect(NodeConnection node, long nowNs) {
        if (node.equals(requestNode)) {
            hasUnreachableReplica = true;
            recordFailure("the connection to nodeId=" + node.getNodeId() + " has closed", nowNs);
        }
    }

    /** Sends the next request if its node is connected. Returns when to continue at the latest. */
    long sendRequest(
            Subscription subscription,
            ChangeMessage.Locate selection,
            int maxBytes,
            boolean acceptsLargePage,
            boolean pausesSnapshot,
            long nowNs) {
        List<Integer> nodeIds = getReplicaNodeIds();
        NodeConnection node = nodeIds.isEmpty() ? null : pool.getNode(rotation.getNodeId(nodeIds));
        if (node != null) {
            node.ensureOpen(nowNs);
            connectDeadlineNs = Math.min(connectDeadlineNs, nowNs + CONNECT_WAIT_NS);
            if (node.isConnecting() && nowNs < connectDeadlineNs) {
                return connectDeadlineNs;
            }
        }
        connectDeadlineNs = Long.MAX_VALUE;
        followsCostRefusal = false;
        sendTimeNs = nowNs;
        if (node == null) {
            recordFailure("the directory has no replica", nowNs);
        } else if (!node.isReady()) {
            hasUnreachableReplica = true;
            recordFailure(
                    "nodeId=" + node.getNodeId() + " is not connected" + pool.describeFailures(List.of(node)), nowNs);
        } else {
            requestNode = node;
            requestId++;
            node.sendRequest(
                    createRequest(subscription, selection, maxBytes, acceptsLargePage, pausesSnapshot)
                            .encodeFrame(shardId),
                    nowNs);
        }
        return nowNs + MIN_INTERVAL_NS;
    }

    private ChangeMessage createRequest(
            Subscription subscription,
            ChangeMessage.Locate selection,
            int maxBytes,
            boolean acceptsLargePage,
            boolean pausesSnapshot) {
        if (hasUnlocatedCursor()
                || (subscription.exitWhenIdle() && hasAnswered && presentIndex == RangeCursor.NO_INDEX)) {
            return new ChangeMessage.Locate(
                    requestId, selection.loanTableIds(), selection.slice(), hasUnreachableReplica);
        }
        List<ShardRange> replayedRanges =
                replayCursors.stream().map(RangeCursor::range).toList();
        List<RangeCursor> replayEnds = cursors.stream()
                .filter(cursor -> cursor.range().overlapsAny(replayedRanges))
                .toList();
        // The first request only checks the cursors.
        return new ChangeMessage.Read(
                requestId,
                subscription.tableIds(),
                getRequestedCursors(),
                hasAnswered ? maxBytes : 1,
                hasAnswered ? MAX_WAIT_MS : 0,
                rotation.getMaxCost(),
                new ChangeMessage.LoanOptions(selection.loanTableIds(), replayEnds, pausesSnapshot),
                acceptsLargePage);
    }

    boolean hasUnlocatedCursor() {
        return cursors.stream().anyMatch(RangeCursor::isUnlocated);
    }

    private List<RangeCursor> getRequestedCursors() {
        return replayCursors.isEmpty() ? cursors : replayCursors;
    }

    boolean isAwaitedReply(NodeConnection node, ChangeMessage reply) {
        return node.equals(requestNode) && reply.requestId() == requestId;
    }

    void recordPresent(ChangeMessage.Present present) {
        presentIndex = present.logIndex();
        hasUnreachableReplica = false;
        hasMore = cursors.stream().anyMatch(cursor -> cursor.snapshotKey() != null);
        rotation.selectPreferredReplica();
        recordAnswer();
    }

    /** Returns false for a page without loan updates after one with them. Its node has yet to learn the cluster's version. */
    boolean canApplyPage(ChangeMessage.Page page) {
        return page.loanUpdates() != null || !hasLoanUpdates;
    }

    /** Advances the cursors, and returns the changes to deliver. onHandoff takes the cursors that now belong to other shards. */
    byte[] applyPage(ChangeMessage.Page page, Consumer<RangeCursor> onHandoff, long nowNs) {
        recordPage(page, nowNs);
        boolean isReplay = !replayCursors.isEmpty();
        hasReadChanges |= !isReplay;
        boolean canRewind = assembler.hasDiscardedChanges();
        List<RangeCursor> rewoundCursors = canRewind ? assembler.rewindSnapshots(cursors) : List.of();
        List<RangeCursor> replayStarts = canRewind ? listReplayStarts() : List.of();
        BitSet withheldTableIds = canRewind ? listWithheldTableIds() : replayedTableIds;
        byte[] changes = assembler.assemblePage(getRequestedCursors(), page, isReplay, nowNs);
        if (changes == null) {
            mergeCursors(rewoundCursors);
            replayCursors = List.of();
            addReplayStarts(replayStarts, withheldTableIds);
            replaysUnlistedPartitions = true;
            return new byte[0];
        }
        List<RangeCursor> ownCursors = page.ranges().stream()
                .filter(cursor -> cursor.range().shardId() == shardId)
                .toList();
        if (isReplay) {
            setCursors(cursors);
            replayCursors = selectReplayStarts(ownCursors, List.of());
            assembler.retainUndeliveredCommits(this::isReplaying);
        } else {
            mergeCursors(ownCursors);
            page.ranges().stream()
                    .filter(cursor -> cursor.range().shardId() != shardId)
                    .forEach(onHandoff);
        }
        return changes;
    }

    private void recordPage(ChangeMessage.Page page, long nowNs) {
        hasMore = page.hasMore();
        hasLoanUpdates |= page.loanUpdates() != null;
        if (!page.ranges().equals(getRequestedCursors())) {
            rotation.recordProgress(page.cost(), nowNs);
        } else if (hasAnswered) {
            rotation.selectNextReplica(getReplicaNodeIds().size());
        }
        recordAnswer();
    }

    /** The cursors stay, so a large request will read the page again. */
    void recordDroppedPage() {
        hasMore = true;
        recordAnswer();
    }

    /** Returns whether all replicas have now reported the expiry of range. */
    boolean recordExpiry(ShardRange range, int nodeId) {
        return expiryProofsByRange
                .computeIfAbsent(range, unused -> new ExpiryProof())
                .recordExpiry(nodeId, getReplicaNodeIds());
    }

    /** The next replica is asked at once, so the search for the cheapest one adds little to the lag. */
    void recordCostRefusal(int cost) {
        requestNode = null;
        followsCostRefusal = true;
        rotation.recordRefusal(cost);
        rotation.selectNextReplica(getReplicaNodeIds().size());
    }

    /** The leader's reason says more than that another replica does not lead. */
    void recordRefusal(CallError error, long nowNs) {
        boolean keepsReason = error.leaderNodeId() != Frames.NO_NODE && failureStartNs != Long.MAX_VALUE;
        recordFailure(keepsReason ? lastFailure : error.message(), nowNs);
    }

    void recordFailure(String reason, long nowNs) {
        requestNode = null;
        lastFailure = reason;
        failureCount++;
        // A single refusal is usual, since a Locate can go to a follower.
        if (failureStartNs != Long.MAX_VALUE) {
            pool.refreshDirectory(nowNs);
        }
        failureStartNs = Math.min(failureStartNs, nowNs);
        rotation.selectNextReplica(getReplicaNodeIds().size());
    }

    private void recordAnswer() {
        requestNode = null;
        hasAnswered = true;
        lastFailure = "its last request has succeeded";
        timeoutCount = 0;
        failureCount = 0;
        unreachableStartNs = Long.MAX_VALUE;
        failureStartNs = Long.MAX_VALUE;
    }

    /** Returns no nodes for a shard that is newer than the directory, or that has been abandoned. */
    private List<Integer> getReplicaNodeIds() {
        Directory directory = Objects.requireNonNull(pool.getDirectory());
        return shardId < directory.getShardCount() ? directory.getReplicaNodeIds(shardId) : List.of();
    }
}
