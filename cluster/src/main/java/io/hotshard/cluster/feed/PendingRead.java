package io.hotshard.cluster.feed;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SnapshotKey;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.MutableInteger;

/** One request for changes. It scans the next rows of a snapshot or waits for an entry, and then reads the log. */
final class PendingRead {
    private static final int MAX_PAGE_BYTES = 1024 * 1024;

    /** A page can exceed its request's maxBytes by one entry. Above this, the request must accept large pages. */
    private static final int MAX_SMALL_PAGE_BYTES = 2 * MAX_PAGE_BYTES;

    /** The pages of a consumer that keeps up are smaller, so slow readers do not delay it. */
    private static final int MAX_UNRESERVED_PAGE_BYTES = 128 * 1024;

    private static final long MAX_WAIT_MS = 1_000;

    /** How long a replica may take to reach a cursor that another one has advanced. */
    private static final long MAX_CATCH_UP_WAIT_MS = 100;

    /** A step takes about 50 microseconds, after which the replica's other work runs. */
    private static final int STEP_BYTES = 16 * 1024;

    private static final int MIN_STEP_COUNT = 4;

    /** A step is wasted unless its page also has all earlier entries. So such a page can have this many times more of them. */
    private static final int SNAPSHOT_LOG_FACTOR = 4;

    private final ChangeSource source;
    private final ClientConnection connection;
    private final ChangeMessage.Read request;
    private final int maxBytes;
    private final long deadlineNs;
    private final List<SnapshotStep> steps = new ArrayList<>();
    private long stepTerm;
    private int scannedBytes;

    /** The readable index at which there was nothing to do but wait. */
    private long idleIndex = RangeCursor.NO_INDEX;

    private boolean isAnswered;

    PendingRead(ChangeSource source, ClientConnection connection, ChangeMessage.Read request, long nowNs) {
        this.source = source;
        this.connection = connection;
        this.request = request;
        this.maxBytes = Math.clamp(request.maxBytes(), MIN_STEP_COUNT, MAX_PAGE_BYTES);
        boolean isBehind =
                request.ranges().stream().anyMatch(cursor -> cursor.logIndex() > source.log.getReadableIndex());
        long waitMs = Math.min(request.maxWaitMs(), isBehind ? MAX_CATCH_UP_WAIT_MS : MAX_WAIT_MS);
        this.deadlineNs = nowNs + TimeUnit.MILLISECONDS.toNanos(waitMs);
    }

    /** Returns whether the reply has been sent or needs no further poll. */
    boolean isAnswered() {
        return isAnswered;
    }

    /** Runs between batches, and returns when to run again. readCount is incremented while this request reads the log. */
    long poll(long nowNs, MutableInteger readCount) {
        long readableIndex = source.log.getReadableIndex();
        if (readableIndex == idleIndex && nowNs < deadlineNs) {
            return deadlineNs;
        }
        CallError error = connection.isWritable()
                ? source.findReadError(request)
                : source.createRefusal("has unsent replies for this consumer");
        int cost = source.getCost();
        if (error != null || cost > request.maxCost()) {
            isAnswered = true;
            connection.sendFrame(
                    error != null
                            ? encodeFailure(error)
                            : new ChangeMessage.CostRefusal(request.requestId(), cost).encodeFrame(source.shardId));
            return Long.MAX_VALUE;
        }
        if (stepTerm != source.replica.getTerm()) {
            // A leader undoes its uncommitted batches when it steps down.
            stepTerm = source.replica.getTerm();
            steps.clear();
        }
        List<RangeCursor> cursors = source.locateArrivals(request.ranges());
        long afterIndex = cursors.stream()
                .mapToLong(RangeCursor::logIndex)
                .filter(index -> index != RangeCursor.NO_INDEX)
                .min()
                .orElse(readableIndex);
        boolean isNearEnd = afterIndex >= readableIndex
                || source.log.getBytesAfter(afterIndex) <= (long) SNAPSHOT_LOG_FACTOR * maxBytes / 2;
        if (isNearEnd && !isSnapshotPaused() && scannedBytes < maxBytes && tryScanRows(cursors)) {
            return nowNs;
        }
        boolean isReady =
                steps.isEmpty() ? afterIndex < readableIndex : steps.getLast().logIndex() <= readableIndex;
        if (!isReady && nowNs < deadlineNs) {
            idleIndex = readableIndex;
            return deadlineNs;
        }
        isAnswered = true;
        sendPage(cursors, afterIndex, nowNs, readCount);
        return Long.MAX_VALUE;
    }

    private boolean isSnapshotPaused() {
        return request.loans() != null && request.loans().pausesSnapshot();
    }

    /** Adds a step for the first unfinished snapshot, and returns whether there was one. */
    private boolean tryScanRows(List<RangeCursor> cursors) {
        long appliedIndex = source.replica.getAppliedPosition().index();
        RangeCursor cursor = cursors.stream()
                .filter(candidate -> candidate.snapshotKey() != null && candidate.handoff() == null)
                .findFirst()
                .orElse(null);
        if (cursor == null || cursor.logIndex() > appliedIndex) {
            return false;
        }
        SnapshotKey key =
                steps.isEmpty() ? cursor.snapshotKey() : steps.getLast().nextKey();
        if (key != null) {
            int stepBytes = Math.min(STEP_BYTES, maxBytes / MIN_STEP_COUNT);
            steps.add(SnapshotStep.scanRows(
                    source.store.getRows(), appliedIndex, cursor.range(), key, request.tableIds(), stepBytes));
            scannedBytes += steps.getLast().scannedBytes();
        }
        return key != null;
    }

    private void sendPage(List<RangeCursor> cursors, long afterIndex, long nowNs, MutableInteger readCount) {
        long entryCount = source.log.getReadableIndex() - afterIndex;
        long shardTimeMs = BatchCounters.readFrom(source.store.getRows()).timeMs();
        int cost = source.getCost();
        PageBuilder page = new PageBuilder(
                source.shardId,
                request.tableIds(),
                source.sendsLoanUpdates() ? request.loans() : null,
                ChangeSource.readWriterVersion(source.store.getRows()),
                cursors);
        ReadAdmission admission = source.createReadAdmission();
        Consumer<byte[]> onEncoded = frame -> {
            readCount.decrement();
            source.lag.recordPage(shardTimeMs - Math.min(shardTimeMs, page.getFirstBatchTimeMs()), nowNs);
            sendIfMemoryRemains(frame);
            admission.releaseBytes();
        };
        readCount.increment();
        int readBytes = steps.isEmpty() ? maxBytes : SNAPSHOT_LOG_FACTOR * maxBytes;
        Consumer<List<LogEntry>> onRead = entries -> {
            boolean hasUnreadEntries = entries.size() < entryCount;
            Supplier<byte[]> encoder = () -> {
                page.mergeChanges(entries, steps);
                // A large entry is then garbage before its page is copied.
                entries.clear();
                return encodePage(page, cost, hasUnreadEntries);
            };
            if (entries.isEmpty() && admission.hasRefused()) {
                // An empty page would reset the timeout of a consumer whose previous request still holds the lease.
                onEncoded.accept(encodeFailure(source.createRefusal(admission.getRefusalReason())));
            } else if (entries.isEmpty() && steps.isEmpty()) {
                onEncoded.accept(encoder.get());
            } else {
                source.disk.submit(Disk.Queue.READ, _ -> encoder.get(), onEncoded);
            }
        };
        // A cursor with a handoff has no position before its activation batch, so a shorter page would repeat forever.
        if (cursors.stream().anyMatch(cursor -> cursor.handoff() != null && cursor.logIndex() == afterIndex)) {
            source.log.readThroughBatch(afterIndex, readBytes, admission, onRead);
        } else {
            source.log.readEntries(afterIndex, readBytes, admission, onRead);
        }
    }

    private byte[] encodePage(PageBuilder page, int cost, boolean hasUnreadEntries) {
        ShardRange lostRange = page.getLostRange();
        if (lostRange != null) {
            return encodeFailure(source.createLossError(lostRange));
        }
        if (!request.acceptsLargePage() && page.getChangeBytes() > MAX_SMALL_PAGE_BYTES) {
            String message = "the page has changeBytes=" + page.getChangeBytes() + ", and acceptsLargePage is false";
            return encodeFailure(new CallError(ErrorCode.TOO_LARGE, Outcome.NOT_APPLIED, message));
        }
        List<RangeCursor> cursors = page.getCursors();
        boolean hasMore = hasUnreadEntries
                || (!isSnapshotPaused() && cursors.stream().anyMatch(cursor -> cursor.snapshotKey() != null));
        return new ChangeMessage.Page(
                        request.requestId(), cursors, cost, hasMore, page.takeChanges(), page.getLoanUpdates())
                .encodeFrame(source.shardId);
    }

    /** A refusal keeps the pages of many consumers that do not read within the node's limit of unsent replies. */
    private void sendIfMemoryRemains(byte[] frame) {
        if (frame.length <= MAX_UNRESERVED_PAGE_BYTES) {
            connection.sendFrame(frame);
        } else if (connection.tryReserveBytes(frame.length)) {
            connection.sendFrame(frame);
            connection.releaseReservedBytes(frame.length);
        } else {
            connection.sendFrame(encodeFailure(source.createRefusal("has too many unsent replies for a large page")));
        }
    }

    private byte[] encodeFailure(CallError error) {
        return new ChangeMessage.Failure(request.requestId(), error).encodeFrame(source.shardId);
    }
}
