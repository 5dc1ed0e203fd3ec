package io.hotshard.engine.move;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectWriter;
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
    private static final long MAX_SCAN_AHEAD_BYTES = 1024 * 1024;
    private static final long MAX_UNACKNOWLEDGED_BYTES = 64 * 1024 * 1024;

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

    /** A destination ignores Begin while it is busy with another range. */
    private static final long BEGIN_RETRY_INTERVAL_NS = 100_000_000;

    private static final long PROGRESS_TIMEOUT_NS = 5_000_000_000L;

    final long moveId;
    final ShardRange range;
    private final ShardLinks links;
    private final ShardLink link;
    private final EffectWriter effects;
    private final ResultStore results;
    private final ResultEpochs resultEpochs;
    private final RangeScan rowScan;
    private final BatchFormat stream = new BatchFormat();
    private final ArrayDeque<Chunk> unacknowledgedChunks = new ArrayDeque<>();
    /** Null until the destination has accepted the move. */
    private @Nullable ResultScan resultScan;

    private long unacknowledgedBytes;
    private long nextSequence;
    private long lastProgressNs;
    private long nextBeginNs;

    RangeCopy(long moveId, ShardRange range, MoveContext context, long nowNs) {
        this.moveId = moveId;
        this.range = range;
        this.links = context.links();
        this.link = links.getLink(range.shardId());
        this.effects = context.effects();
        this.results = context.results();
        this.resultEpochs = context.ownership().getResultEpochs();
        this.rowScan = new RangeScan(effects.getRows(), range);
        this.lastProgressNs = nowNs;
    }

    void handleProgress(long acknowledgedSequence, long nowNs) {
        if (resultScan == null) {
            effects.startCopying(range, stream);
            resultScan = results.openScan(range.firstHash(), range.lastHash());
        }
        while (!unacknowledgedChunks.isEmpty()
                && unacknowledgedChunks.getFirst().sequence() < acknowledgedSequence) {
            unacknowledgedBytes -= unacknowledgedChunks.removeFirst().effects().length;
            lastProgressNs = nowNs;
        }
    }

    /** Scans a little, and sends what has accumulated. */
    void continueCopy(long nowNs) {
        if (resultScan != null) {
            if (unacknowledgedChunks.isEmpty()) {
                lastProgressNs = nowNs;
            }
            if (unacknowledgedBytes < MAX_SCAN_AHEAD_BYTES) {
                scanNext(resultScan);
            }
            sendChunk();
        } else if (nowNs >= nextBeginNs) {
            nextBeginNs = nowNs + BEGIN_RETRY_INTERVAL_NS;
            links.sendAfterCommit(link, new Begin(moveId, range));
        }
    }

    /** Sends what has accumulated, if that is much. The last change must have ended a call. */
    void sendFullChunk() {
        if (stream.getLength() >= FULL_CHUNK_BYTES) {
            sendChunk();
        }
    }

    /** Sends the destination's new leader the chunks that may not have committed. */
    void resendChunks() {
        unacknowledgedChunks.forEach(chunk -> links.sendAfterCommit(link, new LazyChunk(chunk)));
    }

    boolean hasFailed(long nowNs) {
        return nowNs - lastProgressNs > PROGRESS_TIMEOUT_NS || hasOverflowed();
    }

    /** Returns whether the range changes faster than it can be copied. */
    boolean hasOverflowed() {
        return unacknowledgedBytes > MAX_UNACKNOWLEDGED_BYTES || stream.getLength() > MAX_CHUNK_BYTES;
    }

    /** Returns whether only recent changes are on their way. */
    boolean isNearlyComplete() {
        return resultScan != null
                && resultScan.isComplete()
                && rowScan.isComplete()
                && unacknowledgedBytes < MAX_SCAN_AHEAD_BYTES / 4;
    }

    /** Returns whether the destination has committed every change so far. */
    boolean isComplete() {
        return isNearlyComplete() && stream.isEmpty() && unacknowledgedChunks.isEmpty();
    }

    void close() {
        effects.stopCopying();
        if (resultScan != null) {
            resultScan.close();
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

    private void sendChunk() {
        if (!stream.isEmpty() && !hasOverflowed()) {
            Chunk chunk = new Chunk(moveId, nextSequence++, stream.takeBatch(), rowScan.getUnscannedRange());
            unacknowledgedChunks.add(chunk);
            unacknowledgedBytes += chunk.effects().length;
            links.sendAfterCommit(link, new LazyChunk(chunk));
        }
    }
}
