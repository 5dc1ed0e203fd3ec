package io.hotshard.engine.move;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.move.MoveMessage.ImageChunk;
import io.hotshard.engine.move.MoveMessage.ImageRequest;
import io.hotshard.engine.move.MoveTable.Image;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Answers the requests of recovering shards for {@link RangeImages}, one chunk at a time. */
final class ImageSender {
    /** An open scan keeps expired result files on disk. */
    private static final long IDLE_TIMEOUT_NS = 10_000_000_000L;

    private static final class Transfer {
        final long transferId;
        final ImageScan scan;
        long requestedSequence;
        long lastRequestNs;

        /** Null while the requested chunk is being read. */
        @Nullable
        ImageChunk chunk;

        Transfer(long transferId, ImageScan scan) {
            this.transferId = transferId;
            this.scan = scan;
        }
    }

    private final MoveContext context;
    private final RangeImages images;
    private final BiConsumer<Integer, ImageChunk> chunkSender;
    private final Map<Integer, Transfer> transfersByShardId = new TreeMap<>();

    ImageSender(MoveContext context, RangeImages images, BiConsumer<Integer, ImageChunk> chunkSender) {
        this.context = context;
        this.images = images;
        this.chunkSender = chunkSender;
    }

    boolean isIdle() {
        return transfersByShardId.isEmpty();
    }

    void handleRequest(int shardId, ImageRequest request, long nowNs) {
        Transfer transfer = transfersByShardId.get(shardId);
        if (transfer == null || transfer.transferId < request.transferId()) {
            transfer = startTransfer(shardId, request);
        }
        if (transfer == null || transfer.transferId != request.transferId()) {
            return;
        }
        transfer.lastRequestNs = nowNs;
        if (transfer.chunk != null && request.sequence() == transfer.requestedSequence) {
            chunkSender.accept(shardId, transfer.chunk);
        } else if (transfer.chunk != null && request.sequence() == transfer.requestedSequence + 1) {
            transfer.requestedSequence++;
            transfer.chunk = null;
        }
    }

    void continueTransfers(long nowNs) {
        transfersByShardId.values().removeIf(transfer -> {
            boolean isAbandoned = nowNs - transfer.lastRequestNs > IDLE_TIMEOUT_NS;
            if (isAbandoned) {
                transfer.scan.close();
            }
            return isAbandoned;
        });
        transfersByShardId.forEach((shardId, transfer) -> {
            ImageScan scan = transfer.scan;
            if (transfer.chunk == null && scan.fillBatch()) {
                ImageChunk.Kind kind = scan.lacksParts()
                        ? ImageChunk.Kind.NO_IMAGE
                        : scan.isComplete() ? ImageChunk.Kind.LAST : ImageChunk.Kind.PARTIAL;
                transfer.chunk =
                        new ImageChunk(transfer.transferId, transfer.requestedSequence, kind, scan.takeBatch());
                chunkSender.accept(shardId, transfer.chunk);
            }
        });
    }

    void close() {
        transfersByShardId.values().forEach(transfer -> transfer.scan.close());
        transfersByShardId.clear();
    }

    /** Returns null if the request is refused, or must be repeated because the image is still being written. */
    private @Nullable Transfer startTransfer(int shardId, ImageRequest request) {
        Image image = images.findImage(request.moveId());
        if (image == null || request.sequence() > 0) {
            ImageChunk.Kind kind = image == null ? ImageChunk.Kind.NO_IMAGE : ImageChunk.Kind.UNKNOWN_TRANSFER;
            chunkSender.accept(
                    shardId,
                    new ImageChunk(request.transferId(), request.sequence(), kind, new BatchFormat().takeBatch()));
            return null;
        }
        if (image.phase() != Image.Phase.COMPLETE) {
            return null;
        }
        Transfer transfer =
                new Transfer(request.transferId(), new ImageScan(context.results(), image, request.range()));
        Transfer replaced = transfersByShardId.put(shardId, transfer);
        if (replaced != null) {
            replaced.scan.close();
        }
        return transfer;
    }
}
