package io.hotshard.client.core;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MemoryLease;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RateLimitedLog;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ChangeWriter;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A consumer of the change feed without I/O. It reads all shards into one buffer, whose content ends at its cursor. One
 * thread makes all calls and delivers all connection events, and calls {@link #poll} after each group of them.
 */
public final class ChangeConsumer {
    /**
     * Each chunk is the output of a {@link ChangeWriter}. No page follows the last.
     *
     * @param isPartial whether chunks end within a commit that is too large to buffer. They then belong to the next page, and
     *     cursor is that of the previous one.
     * @param discardsParts whether the reader must discard the partial pages before this one, whose changes arrive again
     */
    public record EncodedPage(
            List<byte[]> chunks, String cursor, boolean isLast, boolean isPartial, boolean discardsParts) {}

    // Together these allow 2,000 requests a second.
    private static final long INTERVAL_NS_PER_SHARD = TimeUnit.SECONDS.toNanos(1) / 1_500;
    private static final long LARGE_REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1) / 500;

    /** This many shards with a backlog each get a large part of the buffer at a time. */
    private static final int MAX_LARGE_REQUESTS = 4;

    /** How long the start waits for a shard to check its part of the cursor. */
    private static final long CHECK_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** The limit on withheld changes, as a multiple of the buffer. A withheld snapshot pauses there, and doubles the limit. */
    private static final int WITHHELD_BUFFER_COUNT = 4;

    /** Longer than an election, which needs no operator's attention. */
    private static final long MIN_STALL_NS = TimeUnit.SECONDS.toNanos(5);

    /** Exceeds the longest timeout of a request, so that a shard answers in time after an outage. */
    private static final long UNREACHABLE_SHARD_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

    private static final int REPLAY_DURATIONS_PER_TIMEOUT = 5;

    private final RateLimitedLog waitLog =
            new RateLimitedLog(LoggerFactory.getLogger(ChangeConsumer.class)::warn, "The change feed waits");
    private final Subscription subscription;

    /** Has the slice, and the tables whose loans withhold changes. */
    private final ChangeMessage.Locate loanSelection;

    private final UUID clusterId;
    private final Clock clock;
    private final ConnectionPool pool;
    private final long creationTimeNs;

    /** When the last page arrived of the replays with which this consumer has started. */
    private long lastReplayNs;

    /** In the order of their last large requests. */
    private final Map<Integer, ShardFeed> shardsById = new LinkedHashMap<>();

    private final Set<ShardFeed> shardsWithLargeRequest = new HashSet<>();
    private final LargePageAdmission largePages = new LargePageAdmission();

    /** The unlocated ranges whose shard the directory must name. */
    private final List<RangeCursor> unroutedCursors = new ArrayList<>();

    private List<byte[]> chunks = new ArrayList<>();
    private long bufferedBytes;

    /** The cursor that the buffered changes follow. A new feed has none, and reads nothing, until all ranges are located. */
    private @Nullable String startCursor;

    /** Whether the next whole page has an oversized commit. Other shards then wait, or their own could postpone it forever. */
    private boolean hasOversizedPage;

    /** Whether the reader has taken changes that follow startCursor. */
    private boolean hasTakenParts;

    private boolean discardsParts;

    /** How long a shard may fail within an oversized commit. It doubles with each restart, until such a commit has ended. */
    private long commitStallTimeoutNs = MIN_STALL_NS;

    private long nextLargeRequestNs = Long.MIN_VALUE;
    private @Nullable HotshardException failure;

    /** Throws InvalidArgumentException if the subscription's cursor is malformed, or does not match it. */
    public ChangeConsumer(
            Map<Integer, String> seedAddressesByNodeId,
            @Nullable UUID clusterId,
            String token,
            Subscription subscription,
            Connector connector,
            Clock clock,
            RandomGenerator random) {
        this.subscription = subscription;
        this.clusterId = Objects.requireNonNullElse(clusterId, FeedCursor.UNKNOWN_CLUSTER);
        this.clock = clock;
        this.creationTimeNs = clock.getMonotonicNs();
        this.lastReplayNs = creationTimeNs;
        this.pool = new ConnectionPool(
                seedAddressesByNodeId, clusterId, token, connector, clock, random, new EventHandler());
        String cursorText = subscription.cursor();
        if (cursorText == null) {
            ShardRange slice = Objects.requireNonNullElse(subscription.slice(), RangeMap.UNASSIGNED.findRange(0));
            addCursor(RangeCursor.createUnlocated(slice, subscription.snapshot()));
            loanSelection = new ChangeMessage.Locate(0, subscription.tableIds(), slice, false);
            return;
        }
        FeedCursor cursor = FeedCursor.parseText(cursorText);
        cursor.checkCoverage(subscription);
        startCursor = cursorText;
        loanSelection = new ChangeMessage.Locate(
                0, cursor.selectLoanTableIds(subscription.tableIds()), cursor.getSlice(), false);
        loadCursor(cursor);
    }

    /** Charges large pages to lease, until {@link #releaseTakenPage}. It must precede the first poll. */
    public void setPageLease(@Nullable MemoryLease lease) {
        largePages.setLease(lease);
    }

    /** Reports that the reader has dropped all pages that it has taken. */
    public void releaseTakenPage() {
        largePages.releaseTakenPage(clock.getMonotonicNs());
    }

    /** Sends requests and times them out. Returns the monotonic time by which to call it again. */
    public long poll() {
        if (failure != null) {
            return Long.MAX_VALUE;
        }
        long nowNs = clock.getMonotonicNs();
        restartIfCommitHasStalled(nowNs);
        pool.poll(nowNs);
        Directory directory = pool.getDirectory();
        long wakeTimeNs = Long.MAX_VALUE;
        if (directory != null) {
            routeCursors(directory);
            if (startCursor == null && listCursors().noneMatch(RangeCursor::isUnlocated)) {
                startCursor = formatCursor();
            }
            for (ShardFeed shard : List.copyOf(shardsById.values())) {
                wakeTimeNs = Math.min(wakeTimeNs, pollShard(shard, directory, nowNs));
            }
        }
        return unroutedCursors.isEmpty() || directory == null ? Math.min(wakeTimeNs, pool.getNextCheckTimeNs()) : nowNs;
    }

    /** Returns whether {@link #takePage} may be called. The feed then includes every later commit. */
    public boolean isStarted() {
        return failure != null
                || (pool.getDirectory() != null
                        && startCursor != null
                        && (clock.getMonotonicNs() >= creationTimeNs + CHECK_TIMEOUT_NS
                                || shardsById.values().stream().allMatch(ShardFeed::hasAnswered)));
    }

    /** Returns whether {@link #takePage} would return or discard changes, return the last page, or throw. */
    public boolean hasPage() {
        return !chunks.isEmpty() || discardsParts || failure != null || hasEnded();
    }

    /** Returns the error that has ended the feed, or null. The buffered changes precede it. */
    public @Nullable HotshardException getFailure() {
        return failure;
    }

    /** Returns the buffered changes, of which there can be none, or else throws the failure. */
    public EncodedPage takePage() {
        boolean isPartial = shardsById.values().stream().anyMatch(shard -> shard.assembler.hasOversizedCommit());
        if (failure != null && (chunks.isEmpty() || isPartial)) {
            throw failure;
        }
        routeCursors(Objects.requireNonNull(pool.getDirectory()));
        startCursor = isPartial ? Objects.requireNonNull(startCursor) : formatCursor();
        commitStallTimeoutNs = hasOversizedPage && !isPartial ? MIN_STALL_NS : commitStallTimeoutNs;
        hasOversizedPage = isPartial;
        EncodedPage page = new EncodedPage(chunks, startCursor, hasEnded(), isPartial, discardsParts);
        hasTakenParts = isPartial && (hasTakenParts || !chunks.isEmpty());
        discardsParts = false;
        chunks = new ArrayList<>();
        bufferedBytes = 0;
        largePages.markPageTaken();
        return page;
    }

    /**
     * Returns whether a shard has served other nodes, but not this consumer, for so long that another node should be tried.
     * That node repeats this consumer's first replays, so the timeout grows with their duration. Call it periodically.
     *
     * @param isServing must not block
     */
    public boolean detectUnreachableShard(Predicate<UnreadableShard> isServing) {
        long nowNs = clock.getMonotonicNs();
        long timeoutNs =
                Math.max(UNREACHABLE_SHARD_TIMEOUT_NS, REPLAY_DURATIONS_PER_TIMEOUT * (lastReplayNs - creationTimeNs));
        long stallStartNs = nowNs - MIN_STALL_NS;
        boolean hasWithheldChanges = shardsById.values().stream()
                .anyMatch(shard -> shard.getFailureStartNs() > stallStartNs
                        ? shard.hasWithheldChangesSince(stallStartNs)
                        : shard.holdsWithheldChangesSince(shard.getFailureStartNs() - MIN_STALL_NS));
        boolean hasTimedOut = false;
        for (ShardFeed shard : shardsById.values()) {
            boolean isUnreachable = shard.getFailureStartNs() <= stallStartNs
                    && isServing.test(
                            new UnreadableShard(shard.shardId, shard.listSourceNodeIds(), hasWithheldChanges));
            hasTimedOut |= shard.updateUnreachableStartNs(isUnreachable, nowNs) <= nowNs - timeoutNs
                    && shard.hasRepeatedFailures();
        }
        return hasTimedOut && !hasOversizedPage;
    }

    /** Returns whether every shard with a range has failed for longer than an election. */
    public boolean isStalled() {
        long maxStartNs = clock.getMonotonicNs() - MIN_STALL_NS;
        return shardsById.values().stream()
                        .filter(shard -> !shard.getCursors().isEmpty() && !isWaitingForOtherShard(shard))
                        .mapToLong(ShardFeed::getFailureStartNs)
                        .max()
                        .orElse(Long.MAX_VALUE)
                <= maxStartNs;
    }

    public boolean hasConnection() {
        return pool.getNodes().stream().anyMatch(NodeConnection::isReady);
    }

    /** Adds nodes that the directory may not list yet. */
    public void addSeeds(Map<Integer, String> addressesByNodeId) {
        pool.addSeeds(addressesByNodeId);
    }

    /** Explains why the consumer has not started, or makes no progress. */
    public String describeWait() {
        return shardsById.values().stream()
                .filter(shard -> pool.getDirectory() != null)
                .min(Comparator.comparingLong(ShardFeed::getFailureStartNs).thenComparing(ShardFeed::hasReachedPresent))
                .map(ShardFeed::describeFailure)
                .orElseGet(() -> "no node has answered" + pool.describeFailures(pool.getNodes()));
    }

    public void close() {
        failure = new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the change feed is closed");
        chunks.clear();
        List.copyOf(pool.getNodes()).forEach(node -> node.closeConnection("the change feed is closed"));
    }

    private void loadCursor(FeedCursor cursor) {
        if (cursor.isOfAnotherCluster(clusterId)) {
            failRange(cursor.getSlice(), ErrorCode.HISTORY_LOST, "the cursor is of clusterId=" + cursor.clusterId());
        } else {
            cursor.ranges().forEach(this::addCursor);
            shardsById.values().forEach(shard -> shard.loadReplay(cursor));
        }
    }

    /** No cursor can follow a part of a commit, so a shard that fails within one would stop all others. */
    private void restartIfCommitHasStalled(long nowNs) {
        if (!hasOversizedPage
                || shardsById.values().stream()
                        .noneMatch(shard -> shard.assembler.hasOversizedCommit()
                                && shard.getFailureStartNs() <= nowNs - commitStallTimeoutNs)) {
            return;
        }
        commitStallTimeoutNs *= 2;
        shardsById.keySet().forEach(shardId -> largePages.endRequest(shardId, nowNs));
        shardsById.clear();
        shardsWithLargeRequest.clear();
        unroutedCursors.clear();
        // A late reply could have the ID of a new request.
        List.copyOf(pool.getNodes())
                .forEach(node -> node.closeConnection("the change feed restarts from its last cursor"));
        chunks.clear();
        bufferedBytes = 0;
        hasOversizedPage = false;
        discardsParts |= hasTakenParts;
        hasTakenParts = false;
        loadCursor(FeedCursor.parseText(Objects.requireNonNull(startCursor)));
    }

    private String formatCursor() {
        List<RangeCursor> cursors = new ArrayList<>(unroutedCursors);
        List<RangeCursor> replayStarts = new ArrayList<>();
        BitSet withheldTableIds = new BitSet();
        for (ShardFeed shard : shardsById.values()) {
            withheldTableIds.or(shard.listWithheldTableIds());
            cursors.addAll(shard.assembler.rewindSnapshots(shard.getCursors()));
            replayStarts.addAll(shard.listReplayStarts());
        }
        return new FeedCursor(
                        clusterId,
                        subscription.tableIds(),
                        RangeCursor.sortByHash(cursors),
                        loanSelection.loanTableIds(),
                        withheldTableIds,
                        RangeCursor.sortByHash(replayStarts),
                        listWithheldPartitions())
                .formatText();
    }

    /** The partitions of an unfinished replay are always listed, since it can lack their loans. */
    private WithheldPartitions listWithheldPartitions() {
        Map<Long, Long> replayed = new TreeMap<>();
        shardsById.values().forEach(shard -> replayed.putAll(shard.assembler.getUndeliveredCommitIds()));
        Map<Long, Long> all = new TreeMap<>(replayed);
        // The cursor of a single table can omit none.
        boolean isComplete = loanSelection.loanTableIds().cardinality() > 1
                && shardsById.values().stream().allMatch(shard -> shard.tryAddWithheldPartitions(all));
        return new WithheldPartitions(isComplete ? all : replayed, isComplete);
    }

    private boolean hasEnded() {
        return subscription.exitWhenIdle()
                && failure == null
                && unroutedCursors.isEmpty()
                && shardsById.values().stream().allMatch(ShardFeed::hasReachedPresent);
    }

    private Stream<RangeCursor> listCursors() {
        return Stream.concat(
                unroutedCursors.stream(), shardsById.values().stream().flatMap(shard -> shard.getCursors().stream()));
    }

    private void addCursor(RangeCursor cursor) {
        int shardId = cursor.range().shardId();
        if (shardId == Frames.NO_SHARD) {
            unroutedCursors.add(cursor);
        } else {
            shardsById.computeIfAbsent(shardId, id -> new ShardFeed(id, pool)).addCursor(cursor);
        }
    }

    private void routeCursors(Directory directory) {
        List<RangeCursor> cursors = List.copyOf(unroutedCursors);
        unroutedCursors.clear();
        for (RangeCursor cursor : cursors) {
            divideCursor(cursor, directory.getRangeMap().getRanges()).forEach(this::addCursor);
        }
    }

    private static List<RangeCursor> divideCursor(RangeCursor cursor, List<ShardRange> ranges) {
        return ranges.stream()
                .map(cursor::intersectWith)
                .filter(Objects::nonNull)
                .toList();
    }

    private long pollShard(ShardFeed shard, Directory directory, long nowNs) {
        if (shard.shardId < directory.getShardCount()
                && directory.getReplicaNodeIds(shard.shardId).isEmpty()) {
            abandonShard(shard, ErrorCode.CURSOR_EXPIRED);
        } else if (shard.shardId >= directory.getShardCount()
                && shard.getFailureStartNs() <= nowNs - CHECK_TIMEOUT_NS
                && shard.confirmLoss(nowNs)) {
            abandonShard(shard, ErrorCode.HISTORY_LOST);
        }
        if (shard.isAwaitingReply() && nowNs >= shard.getDueTimeNs(0)) {
            shard.handleTimeout(nowNs);
        }
        if (shard.isAwaitingReply()) {
            return shard.getDueTimeNs(0);
        }
        largePages.endRequest(shard.shardId, nowNs);
        if (shardsWithLargeRequest.remove(shard)) {
            // The shards that have waited longer come first in the next poll.
            return nowNs;
        }
        if (bufferedBytes >= subscription.bufferBytes() || isWaitingForOtherShard(shard)) {
            return Long.MAX_VALUE;
        }
        long largeTimeNs = shard.hasMore() && shardsWithLargeRequest.size() < MAX_LARGE_REQUESTS
                ? Math.max(nextLargeRequestNs, shard.getDueTimeNs(0))
                : Long.MAX_VALUE;
        long dueTimeNs = Math.min(largeTimeNs, shard.getDueTimeNs(INTERVAL_NS_PER_SHARD * shardsById.size()));
        return nowNs < dueTimeNs ? dueTimeNs : sendRequest(shard, nowNs >= largeTimeNs, nowNs);
    }

    private boolean isWaitingForOtherShard(ShardFeed shard) {
        return startCursor == null
                ? !shard.hasUnlocatedCursor()
                : hasOversizedPage && !shard.assembler.hasOversizedCommit();
    }

    private long sendRequest(ShardFeed shard, boolean isLarge, long nowNs) {
        if (!largePages.tryStartRequest(shard.shardId, nowNs)) {
            if (largePages.hasTimedOut(nowNs)) {
                failure = new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        Outcome.NOT_APPLIED,
                        "other streams have held this node's memory for large pages for "
                                + LargePageAdmission.TIMEOUT_SECONDS + " s; continue on another node");
            }
            return nowNs + LargePageAdmission.RETRY_INTERVAL_NS;
        }
        if (shard.getFailureStartNs() <= nowNs - MIN_STALL_NS) {
            waitLog.logWarning(nowNs, shard::describeFailure);
        } else if (!shard.hasMore() && shard.assembler.getOldestLoanNs() <= nowNs - MIN_STALL_NS) {
            waitLog.logWarning(
                    nowNs,
                    () -> "shardId=" + shard.shardId
                            + ": it withholds the changes of partitions whose lent rows have not returned");
        }
        int shareCount = isLarge ? MAX_LARGE_REQUESTS : Math.max(MAX_LARGE_REQUESTS, shardsById.size());
        long wakeTimeNs = shard.sendRequest(
                subscription,
                loanSelection,
                subscription.bufferBytes() / shareCount,
                largePages.acceptsLargePage(shard.shardId),
                shard.assembler.mustPauseSnapshot()
                        || (shard.assembler.hasWithheldSnapshot() && exceedsWithheldLimit(1)),
                nowNs);
        if (isLarge && shard.isAwaitingReply()) {
            nextLargeRequestNs = nowNs + LARGE_REQUEST_INTERVAL_NS;
            shardsWithLargeRequest.add(shard);
            shardsById.remove(shard.shardId);
            shardsById.put(shard.shardId, shard);
        }
        return shard.isAwaitingReply() ? shard.getDueTimeNs(0) : wakeTimeNs;
    }

    private void abandonShard(ShardFeed shard, ErrorCode code) {
        unroutedCursors.addAll(shard.removeCursors(RangeCursor::isUnlocated));
        for (RangeCursor cursor : shard.getCursors()) {
            failRange(cursor.range(), code, "shardId=" + shard.shardId + " no longer exists");
        }
    }

    private void handleReply(ShardFeed shard, NodeConnection node, ChangeMessage reply) {
        long nowNs = clock.getMonotonicNs();
        if (reply instanceof ChangeMessage.Page page && !shard.canApplyPage(page)) {
            shard.recordFailure("nodeId=" + node.getNodeId() + " has not activated cluster version 3", nowNs);
        } else if (reply instanceof ChangeMessage.Page page && exceedsBuffer(shard, page)) {
            shard.recordDroppedPage();
        } else if (reply instanceof ChangeMessage.Page page) {
            if (shard.isInFirstReplay()) {
                lastReplayNs = nowNs;
            }
            byte[] chunk = shard.applyPage(page, this::addCursor, nowNs);
            addChunk(chunk);
            largePages.recordPage(shard.shardId, chunk.length);
            hasOversizedPage |= shard.assembler.hasOversizedCommit();
            limitWithheldBytes();
        } else if (reply instanceof ChangeMessage.Present present) {
            handlePresent(shard, present);
        } else if (reply instanceof ChangeMessage.CostRefusal refusal) {
            shard.recordCostRefusal(refusal.cost());
        } else if (reply instanceof ChangeMessage.Failure refusal
                && refusal.error().code() == ErrorCode.TOO_LARGE
                && !largePages.acceptsLargePage(shard.shardId)) {
            largePages.recordRefusal(shard.shardId);
            shard.recordDroppedPage();
        } else if (reply instanceof ChangeMessage.Failure refusal) {
            CallError error = refusal.error();
            ShardRange range = error.redirect();
            shard.recordRefusal(error, nowNs);
            if (range != null
                    && (error.code() == ErrorCode.HISTORY_LOST || shard.recordExpiry(range, node.getNodeId()))) {
                failRange(range, error.code(), error.message());
            } else if (range == null && !error.code().isRetryable()) {
                failure = new HotshardException(error.code(), Outcome.NOT_APPLIED, error.message());
            }
        }
    }

    private void handlePresent(ShardFeed shard, ChangeMessage.Present present) {
        shard.recordPresent(present);
        for (RangeCursor cursor : shard.removeCursors(RangeCursor::isUnlocated)) {
            for (RangeCursor part : divideCursor(cursor, present.claims())) {
                boolean isOwned = part.range().shardId() == shard.shardId;
                addCursor(isOwned ? part.withPosition(present.logIndex(), present.position()) : part);
                if (isOwned && present.replayStart() != null) {
                    shard.addReplayStarts(
                            divideCursor(present.replayStart(), List.of(part.range())), subscription.tableIds());
                }
            }
        }
    }

    private void limitWithheldBytes() {
        List<CommitAssembler> assemblers =
                shardsById.values().stream().map(shard -> shard.assembler).toList();
        int limitFactor = assemblers.stream().anyMatch(CommitAssembler::hasWithheldSnapshot) ? 2 : 1;
        while (exceedsWithheldLimit(limitFactor)) {
            Collections.max(assemblers, Comparator.comparingLong(CommitAssembler::getWithheldBytes))
                    .discardChanges();
        }
    }

    private boolean exceedsWithheldLimit(int limitFactor) {
        return shardsById.values().stream()
                        .mapToLong(shard -> shard.assembler.getWithheldBytes())
                        .sum()
                > (long) limitFactor * WITHHELD_BUFFER_COUNT * subscription.bufferBytes();
    }

    /** A page has at least one batch, whatever its share. So the small requests of many shards have no bound of their own. */
    private boolean exceedsBuffer(ShardFeed shard, ChangeMessage.Page page) {
        return page.changes().length > 0
                && bufferedBytes >= 2L * subscription.bufferBytes()
                && !shardsWithLargeRequest.contains(shard);
    }

    private void failRange(ShardRange failedRange, ErrorCode code, String cause) {
        ShardFeed shard = shardsById.get(failedRange.shardId());
        ShardRange range = shard == null || !subscription.reset() ? failedRange : shard.removeFailedCursor(failedRange);
        if (!subscription.reset()) {
            failure = new HotshardException(
                    code,
                    Outcome.NOT_APPLIED,
                    cause + "; the option reset continues with a snapshot from firstHash=" + range.firstHash()
                            + " to lastHash=" + range.lastHash());
            return;
        }
        addChunk(ChangeWriter.encodeReset(range));
        unroutedCursors.add(RangeCursor.createUnlocated(range, true));
    }

    private void addChunk(byte[] chunk) {
        if (chunk.length > 0) {
            chunks.add(chunk);
            bufferedBytes += chunk.length;
        }
    }

    private final class EventHandler implements ConnectionPool.Handler {
        @Override
        public void handleReplies(NodeConnection node, byte[] frame) {
            if (Frames.getType(frame) != FrameType.CHANGES) {
                throw new MalformedDataException("a consumer makes no calls");
            }
            ChangeMessage reply = ChangeMessage.decodeFrame(frame);
            ShardFeed shard = shardsById.get(Frames.getShardId(frame));
            if (shard != null && failure == null && shard.isAwaitedReply(node, reply)) {
                handleReply(shard, node, reply);
            }
        }

        @Override
        public void handleDisconnect(NodeConnection node, List<PendingCall<?>> unansweredCalls) {
            shardsById.values().forEach(shard -> shard.handleDisconnect(node, clock.getMonotonicNs()));
        }

        @Override
        public void handleRefusal(CallError error) {
            failure = new HotshardException(error.code(), Outcome.NOT_APPLIED, error.message());
        }

        @Override
        public void handleDirectory(Directory directory) {}

        @Override
        public void handleRelayNotice(NodeConnection node, RelayFrame notice) {}
    }
}
