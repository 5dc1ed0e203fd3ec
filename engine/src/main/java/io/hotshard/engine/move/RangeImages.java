package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.move.MoveTable.Image;
import io.hotshard.engine.move.MoveTable.Images;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an image of each range that this shard has handed off, for a new owner that loses the move. The rows go to the
 * result store, in parts, as they are deleted. So they take no row memory. They expire with the range's results, unless the
 * image is abandoned earlier, which makes them {@link ObsoleteResults}.
 */
final class RangeImages {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeImages.class);
    private static final int MAX_IMAGE_COUNT = 128;

    /** An abandoned image stays listed, so that every replica deletes its parts. */
    private static final int MAX_LISTED_COUNT = 2 * MAX_IMAGE_COUNT;

    private static final long MAX_TOTAL_BYTES = 1L << 30;
    private static final long MIN_AGE_CHECK_INTERVAL_MS = 1_000;

    private final MoveContext context;
    private final List<Image> images = new ArrayList<>();

    /** When this leader first checked the age of each move's image. */
    private final Map<Long, Long> firstCheckNsByMoveId = new HashMap<>();

    private long nextAgeCheckNs = Long.MAX_VALUE;

    RangeImages(MoveContext context) {
        this.context = context;
        Images stored = context.table().readRecord(Images.class);
        if (stored != null) {
            images.addAll(stored.images());
            nextAgeCheckNs = 0;
        }
    }

    /** range.shardId is the destination. */
    void startImage(ShardRange range, long moveId) {
        images.removeIf(this::isExpired);
        if (images.size() >= MAX_LISTED_COUNT) {
            images.removeFirst();
        }
        if (images.size() >= MAX_IMAGE_COUNT) {
            abandonImage(images.size() - MAX_IMAGE_COUNT);
        }
        nextAgeCheckNs = 0;
        images.add(new Image(range, moveId, context.metadata().getTimeMs(), 0, Image.Phase.WRITING));
        logImages();
    }

    long getNextAgeCheckNs() {
        return nextAgeCheckNs;
    }

    /** Abandons the images that have reached their maximum age. */
    void abandonOldImages(long nowNs) {
        if (nowNs < nextAgeCheckNs) {
            return;
        }
        ShardMetadata metadata = context.metadata();
        long floorTimeMs =
                metadata.getExpiryFloorMs() + metadata.getRetentions().retentionMs();
        long maxAgeMs = context.limits().getMaxImageAgeMs();
        Map<Long, Long> previousChecksNs = Map.copyOf(firstCheckNsByMoveId);
        firstCheckNsByMoveId.clear();
        nextAgeCheckNs = Long.MAX_VALUE;
        for (int index = 0; index < images.size(); index++) {
            Image image = images.get(index);
            if (!isUsable(image)) {
                continue;
            }
            long firstCheckNs = previousChecksNs.getOrDefault(image.moveId(), nowNs);
            long checkedMs = TimeUnit.NANOSECONDS.toMillis(nowNs - firstCheckNs);
            long ageMs = Math.max(checkedMs, metadata.getTimeMs() - image.timestampMs());
            // An image can become the only copy, so clocks that jump ahead age it no faster than they expire results.
            if (Math.min(ageMs, Math.max(checkedMs, floorTimeMs - image.timestampMs())) >= maxAgeMs) {
                abandonImage(index);
                logImages();
            } else {
                firstCheckNsByMoveId.put(image.moveId(), firstCheckNs);
                long delayMs = Math.max(MIN_AGE_CHECK_INTERVAL_MS, maxAgeMs - ageMs);
                nextAgeCheckNs = Math.min(nextAgeCheckNs, nowNs + TimeUnit.MILLISECONDS.toNanos(delayMs));
            }
        }
    }

    private void abandonImage(int index) {
        images.set(index, images.get(index).withProgress(0, Image.Phase.ABANDONED));
    }

    /** Returns whether the rows of range must be passed to {@link #addRows} as they are deleted. */
    boolean isWriting(ShardRange range) {
        return findWritingIndex(range) >= 0;
    }

    /** Adds batch, which puts rows, to the image of range. Abandons the image if it would take too much disk space. */
    void addRows(ShardRange range, byte[] batch) {
        int index = findWritingIndex(range);
        Image image = images.get(index);
        long totalBytes = batch.length
                + images.stream()
                        .filter(this::isUsable)
                        .mapToLong(Image::byteCount)
                        .sum();
        long maxBytes = Math.min(MAX_TOTAL_BYTES, context.limits().getOptionalDiskBytes());
        if (totalBytes > maxBytes) {
            LOGGER.warn(
                    "Keeping no image of the moved {}: totalBytes={} exceeds maxBytes={}", range, totalBytes, maxBytes);
            abandonImage(index);
        } else {
            // With the range's present epoch, a part is as stale as its results, and no later move copies it.
            byte epoch = context.ownership().getResultEpochs().getEpoch(range.firstHash());
            byte[] part = ImagePart.encodePart(epoch, image.moveId(), batch);
            long requestIdHigh = ImagePart.createRequestIdHigh(image.timestampMs());
            context.effects()
                    .addResult(
                            range.firstHash(), requestIdHigh, context.metadata().allocateId(), part, 0, part.length);
            images.set(index, image.withProgress(batch.length, Image.Phase.WRITING));
        }
        logImages();
    }

    void finishImage(ShardRange range) {
        int index = findWritingIndex(range);
        if (index >= 0) {
            images.set(index, images.get(index).withProgress(0, Image.Phase.COMPLETE));
            logImages();
        }
    }

    /** Returns null unless the image of moveId is complete, or will be. */
    @Nullable
    Image findImage(long moveId) {
        return images.stream()
                .filter(image -> image.moveId() == moveId && isUsable(image))
                .findFirst()
                .orElse(null);
    }

    /** Returns the moves to destinationShardId for which {@link #findImage} has a result. */
    List<Long> listMoveIds(int destinationShardId) {
        return images.stream()
                .filter(image -> image.range().shardId() == destinationShardId && isUsable(image))
                .map(Image::moveId)
                .toList();
    }

    private boolean isUsable(Image image) {
        return image.phase() != Image.Phase.ABANDONED && !isExpired(image);
    }

    private boolean isExpired(Image image) {
        return image.timestampMs() < context.metadata().getExpiryFloorMs();
    }

    private int findWritingIndex(ShardRange range) {
        for (int index = 0; index < images.size(); index++) {
            if (images.get(index).phase() == Image.Phase.WRITING
                    && images.get(index).range().equals(range)) {
                return index;
            }
        }
        return -1;
    }

    private void logImages() {
        context.table().writeRecord(Images.class, new Images(images));
    }
}
