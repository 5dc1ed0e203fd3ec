package io.hotshard.engine.move;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.link.LazyMessage;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.move.MoveMessage.Begin;
import io.hotshard.engine.move.MoveMessage.Chunk;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultScan;
import io.hotshard.storage.results.ResultStore;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Streams a range to its destination while the source goes on serving it. One ordered stream carries both a scan of
 * the range and every change to it, so the last write of a row in the stream is its current value.
 */
final class RangeCopy {
    /** The scan also gets as many bytes as the changes have, so that it overtakes a range that grows at its end. */
    private static final long MAX_SCAN_AHEAD_BYTES = 1024 * 1024;

    // The bounds of getThrottleBytes.
    private static final long MIN_THROTTLE_BYTES = 1024 * 1024;
    private static final long MAX_THROTTLE_BYTES = 16 * 1024 * 1024;

    /** Above the changes of one batch, unless it rewrites a hot row, and within a frame and a batch of the destination. */
    private static final int MAX_CHUNK_BYTES = Frames.MAX_NODE_FRAME_BYTES / 2;

    private static final int FULL_CHUNK_BYTES = 256 * 1024;

    /** Spares the link a copy of the effects. */
    private record LazyChunk(Chunk chunk) implements LazyMessage {
        @Override
        public int getContentBytes() {
            return chunk.effects().length + MAX_HEADER_BYTES;
        }

        @Override
        public void encode(ByteWriter writer) {
            chunk.encode(writer);
        }
    }

    /** scanBytes is the part of the effects that comes from the scan. The rest are changes. */
    private record SentChunk(Chunk chunk, int scanBytes, long sendTimeNs) {}

    /** A destination ignores Begin while it is busy with another range. */
    private static final long BEGIN_RETRY_INTERVAL_NS = 100_000_000;

    private static final long BEGIN_TIMEOUT_NS = 5_000_000_000L;

    /** Outlasts a restart of the destination's nodes, because the next copy would send every result again. */
    private static final long PROGRESS_TIMEOUT_NS = 30_000_000_000L;

    final long moveId;
    final ShardRange range;
    private final boolean isRestore;
    private final ShardLinks links;
    private final ShardLink link;
    private final EffectWriter effects;
    private final ResultStore results;
    private final ResultEpochs resultEpochs;
    private final RangeScan rowScan;
    private final HeapAccount heap;
    private final BatchFormat stream = new BatchFormat();
    private final ArrayDeque<SentChunk> unacknowledgedChunks = new ArrayDeque<>();
    /** Null until the destination has accepted the move. */
    private @Nullable ResultScan resultScan;

    private long unacknowledgedBytes;
    private long unacknowledgedScanBytes;
    private int unsentScanBytes;
    private long changeBytesSinceScan;
    private long minRoundTripNs;
    private long lastAcknowledgementNs = Long.MIN_VALUE;
    private long nextSequence;
    private long lastProgressNs;
    private long nextBeginNs;

    RangeCopy(long moveId, ShardRange range, MoveContext context, long nowNs) {
        this.moveId = moveId;
        this.range = range;
        this.isRestore = context.ownership().isRestoring();
        this.links = context.links();
        this.link = links.getLink(range.shardId());
        this.effects = context.effects();
        this.results = context.results();
        this.resultEpochs = context.ownership().getResultEpochs();
        this.rowScan = new RangeScan(effects.getRows(), range);
        this.heap = context.heap().openAccount(HeapPool.RANGE_COPIES);
        this.lastProgressNs = nowNs;
    }

    void handleProgress(long acknowledgedSequence, long nowNs) {
        if (resultScan == null) {
            effects.startCopying(range, stream);
            resultScan = results.openScan(range.firstHash(), range.lastHash());
        }
        while (!unacknowledgedChunks.isEmpty()
                && unacknowledgedChunks.getFirst().chunk().sequence() < acknowledgedSequence) {
            SentChunk sent = unacknowledgedChunks.removeFirst();
            unacknowledgedBytes -= sent.chunk().effects().length;
            unacknowledgedScanBytes -= sent.scanBytes();
            long roundTripNs = nowNs - sent.sendTimeNs();
            minRoundTripNs = minRoundTripNs == 0 ? roundTripNs : Math.min(minRoundTripNs, roundTripNs);
            lastAcknowledgementNs = nowNs;
            lastProgressNs = nowNs;
        }
    }

    /** Scans a little, and sends what has accumulated. */
    void continueCopy(long nowNs) {
        if (resultScan != null) {
            if (unacknowledgedChunks.isEmpty()) {
                lastProgressNs = nowNs;
            }
            continueScan(resultScan, nowNs);
            sendChunk(nowNs);
            changeBytesSinceScan = 0;
        } else if (nowNs >= nextBeginNs) {
            nextBeginNs = nowNs + BEGIN_RETRY_INTERVAL_NS;
            links.sendAfterCommit(link, new Begin(moveId, range, isRestore));
        }
    }

    /** Sends what has accumulated, if that is much. The last change must have ended a call. */
    void sendFullChunk(long nowNs) {
        if (stream.getLength() >= FULL_CHUNK_BYTES) {
            sendChunk(nowNs);
        }
    }

    /** Sends the destination's new leader the chunks that may not have committed. */
    void resendChunks() {
        unacknowledgedChunks.forEach(sent -> links.sendAfterCommit(link, new LazyChunk(sent.chunk())));
    }

    /** Returns whether the destination has accepted the move, and so can have stored some of it. */
    boolean isAccepted() {
        return resultScan != null;
    }

    boolean hasFailed(long nowNs) {
        return nowNs - lastProgressNs > (isAccepted() ? PROGRESS_TIMEOUT_NS : BEGIN_TIMEOUT_NS) || hasOverflowed();
    }

    /** Returns the unacknowledged changes above which the range should pause. */
    long getThrottleBytes() {
        return Math.clamp(heap.getShareBytes() / 2, MIN_THROTTLE_BYTES, MAX_THROTTLE_BYTES);
    }

    /** Returns whether the range changes faster than it can be copied. */
    boolean hasOverflowed() {
        long maxBytes = Math.max(heap.getShareBytes(), getThrottleBytes() + MAX_CHUNK_BYTES);
        return unacknowledgedBytes > maxBytes || stream.getLength() > MAX_CHUNK_BYTES;
    }

    /** Returns whether the destination has committed the whole scan, so that only changes are in flight. */
    boolean isScanAcknowledged() {
        return resultScan != null && resultScan.isComplete() && rowScan.isComplete() && unacknowledgedScanBytes == 0;
    }

    /** Returns whether the destination has committed every change so far. */
    boolean isComplete() {
        return isScanAcknowledged() && stream.isEmpty() && unacknowledgedChunks.isEmpty();
    }

    /** Returns the size of the changes that were sent and are not acknowledged. */
    long getChangeBytes() {
        return unacknowledgedBytes - unacknowledgedScanBytes;
    }

    /** Returns the least time from a chunk to its acknowledgement, or 0 before the first. */
    long getMinRoundTripNs() {
        return minRoundTripNs;
    }

    long getLastAcknowledgementNs() {
        return lastAcknowledgementNs;
    }

    /** Returns false if a chunk is unacknowledged, and none has been acknowledged since timeNs. */
    boolean isAdvancingSince(long timeNs) {
        return unacknowledgedChunks.isEmpty() || lastAcknowledgementNs >= timeNs;
    }

    void close() {
        heap.close();
        effects.stopCopying();
        if (resultScan != null) {
            resultScan.close();
        }
    }

    private void continueScan(ResultScan openResultScan, long nowNs) {
        long remainingBytes = changeBytesSinceScan + stream.getLength();
        while (remainingBytes >= 0
                && unacknowledgedScanBytes + unsentScanBytes < MAX_SCAN_AHEAD_BYTES + getChangeBytes()) {
            int previousLength = stream.getLength();
            scanNext(openResultScan);
            int scannedBytes = stream.getLength() - previousLength;
            if (scannedBytes == 0) {
                return;
            }
            unsentScanBytes += scannedBytes;
            remainingBytes -= scannedBytes;
            sendFullChunk(nowNs);
        }
    }

    private void scanNext(ResultScan openResultScan) {
        if (!rowScan.isComplete()) {
            rowScan.visitNextRows((partitionHash, tableId, firstKey, secondKey, value, length) -> {
                stream.putRow(partitionHash, tableId, firstKey, secondKey, value, 0, length);
                return true;
            });
        } else {
            openResultScan.visitNextResults((partitionHash, requestIdHigh, requestIdLow, result, offset, length) -> {
                if (result[offset] == resultEpochs.getEpoch(partitionHash)) {
                    stream.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
                }
            });
        }
    }

    private void sendChunk(long nowNs) {
        if (!stream.isEmpty() && !hasOverflowed()) {
            Chunk chunk = new Chunk(moveId, nextSequence++, stream.takeBatch(), rowScan.getUnscannedRange());
            unacknowledgedChunks.add(new SentChunk(chunk, unsentScanBytes, nowNs));
            changeBytesSinceScan += chunk.effects().length - unsentScanBytes;
            unacknowledgedScanBytes += unsentScanBytes;
            unsentScanBytes = 0;
            unacknowledgedBytes += chunk.effects().length;
            links.sendAfterCommit(link, new LazyChunk(chunk));
        }
    }
}
