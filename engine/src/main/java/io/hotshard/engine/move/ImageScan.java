package io.hotshard.engine.move;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.move.MoveTable.Image;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultScan;
import io.hotshard.storage.results.ResultStore;

/** Reads, in bounded steps, the rows and the request results that a part of an image's range had at its handoff. */
final class ImageScan {
    private static final int FULL_BATCH_BYTES = 256 * 1024;
    private static final int READS_PER_STEP = 4;

    private final Image image;
    private final ResultScan results;
    private final BatchFormat batch = new BatchFormat();
    private final EffectRouter filter;
    private long partBytes;

    ImageScan(ResultStore store, Image image, ShardRange range) {
        this.image = image;
        this.results = store.openScan(image.range().firstHash(), image.range().lastHash());
        this.filter = (partitionHash, _) -> range.containsHash(partitionHash) ? batch : null;
    }

    /** Returns whether {@link #takeBatch} is due. */
    boolean fillBatch() {
        for (int count = 0; count < READS_PER_STEP && !isBatchReady(); count++) {
            results.visitNextResults(this::addResult);
        }
        return isBatchReady();
    }

    byte[] takeBatch() {
        return batch.takeBatch();
    }

    boolean isComplete() {
        return results.isComplete();
    }

    /** Returns whether a complete scan has missed parts, which expire one file at a time. */
    boolean lacksParts() {
        return isComplete() && partBytes != image.byteCount();
    }

    void close() {
        results.close();
    }

    private boolean isBatchReady() {
        return isComplete() || batch.getLength() >= FULL_BATCH_BYTES;
    }

    private void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        if (!ImagePart.isPart(requestIdHigh)) {
            filter.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
            return;
        }
        ImagePart part = ImagePart.decodePart(result, offset, length);
        if (part.moveId() == image.moveId()) {
            partBytes += part.batch().length;
            BatchFormat.applyBatch(part.batch(), filter);
        }
    }
}
