package io.hotshard.client.core;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ExpiryProof;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The cursors of the ranges that a consumer reads from one shard, and its one request in flight. */
final class ShardFeed {
    private static final int MAX_WAIT_MS = 400;

    /** Added to the wait. It doubles with each timeout, until a request succeeds. */
    private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int MAX_TIMEOUT_DOUBLINGS = 5;
    private static final long CONNECT_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long EXHAUSTED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    final int shardId;
    private final ConnectionPool pool;
    private final ReplicaRotation rotation = new ReplicaRotation();

    private final Map<ShardRange, ExpiryProof> expiryProofsByRange = new HashMap<>();

    private List<RangeCursor> cursors = List.of();

    /** A log index that follows the consumer's start, or NO_INDEX. */
    private long presentIndex = RangeCursor.NO_INDEX;

    private boolean hasAnswered;
    private boolean hasMore;
    private boolean followsCostRefusal;
    private @Nullable NodeConnection requestNode;
    private int requestId;
    private int timeoutCount;
    private long sendTimeNs = Long.MIN_VALUE / 2;
    private long connectDeadlineNs = Long.MAX_VALUE;
    private long failureStartNs = Long.MAX_VALUE;
    private String lastFailure = "no replica has answered";

    ShardFeed(int shardId, ConnectionPool pool) {
        this.shardId = shardId;
        this.pool = pool;
    }

    List<RangeCursor> getCursors() {
        return cursors;
    }

    void addCursor(RangeCursor added) {
        List<RangeCursor> sorted = new ArrayList<>(cursors);
        sorted.add(added);
        sorted.sort(Comparator.comparingLong(cursor -> cursor.range().firstHash()));
        ArrayDeque<RangeCursor> merged = new ArrayDeque<>();
        for (RangeCursor cursor : sorted) {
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
        return hasMore;
    }

    boolean isAwaitingReply() {
        return requestNode != null;
    }

    boolean hasReachedPresent() {
        return cursors.stream()
                .allMatch(cursor -> presentIndex != RangeCursor.NO_INDEX
                        && cursor.logIndex() >= presentIndex
                        && cursor.snapshotKey() == null);
    }

    /** Returns since when all attempts have failed, or Long.MAX_VALUE. */
    long getFailureStartNs() {
        return cursors.isEmpty() ? Long.MAX_VALUE : failureStartNs;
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
            recordFailure("nodeId=" + node.getNodeId() + " did not answer in time", nowNs);
        }
    }

    void handleDisconnect(NodeConnection node, long nowNs) {
        if (node.equals(requestNode)) {
            recordFailure("the connection to nodeId=" + node.getNodeId() + " has closed", nowNs);
        }
    }

    /** Sends the next request if its node is connected. Returns when to continue at the latest. */
    long sendRequest(Subscription subscription, int maxBytes, long nowNs) {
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
            recordFailure(
                    "nodeId=" + node.getNodeId() + " is not connected" + pool.describeFailures(List.of(node)), nowNs);
        } else {
            requestNode = node;
            requestId++;
            node.sendRequest(createRequest(subscription, maxBytes).encodeFrame(shardId), nowNs);
        }
        return nowNs + MIN_INTERVAL_NS;
    }

    private ChangeMessage createRequest(Subscription subscription, int maxBytes) {
        if (cursors.stream().anyMatch(RangeCursor::isUnlocated)
                || (subscription.exitWhenIdle() && hasAnswered && presentIndex == RangeCursor.NO_INDEX)) {
            return new ChangeMessage.Locate(requestId);
        }
        // The first request only checks the cursors.
        return new ChangeMessage.Read(
                requestId,
                subscription.tableIds(),
                cursors,
                hasAnswered ? maxBytes : 1,
                hasAnswered ? MAX_WAIT_MS : 0,
                rotation.getMaxCost());
    }

    boolean isAwaitedReply(NodeConnection node, ChangeMessage reply) {
        return node.equals(requestNode) && reply.requestId() == requestId;
    }

    void recordPresent(ChangeMessage.Present present) {
        presentIndex = present.logIndex();
        hasMore = cursors.stream().anyMatch(cursor -> cursor.snapshotKey() != null);
        rotation.selectPreferredReplica();
        recordAnswer();
    }

    void recordPage(ChangeMessage.Page page, long nowNs) {
        hasMore = page.hasMore();
        if (!page.ranges().equals(cursors)) {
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

    void recordFailure(String reason, long nowNs) {
        requestNode = null;
        lastFailure = reason;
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
        timeoutCount = 0;
        failureStartNs = Long.MAX_VALUE;
    }

    /** Returns no nodes for a shard that is newer than the directory, or that has been abandoned. */
    private List<Integer> getReplicaNodeIds() {
        Directory directory = Objects.requireNonNull(pool.getDirectory());
        return shardId < directory.getShardCount() ? directory.getReplicaNodeIds(shardId) : List.of();
    }
}
