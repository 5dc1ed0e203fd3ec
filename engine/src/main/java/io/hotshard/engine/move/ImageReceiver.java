package io.hotshard.engine.move;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.move.MoveMessage.ImageChunk;
import io.hotshard.engine.move.MoveMessage.ImageRequest;
import io.hotshard.engine.move.MoveTable.AdoptedClaims;
import io.hotshard.engine.move.MoveTable.LostArrivals;
import io.hotshard.engine.move.MoveTable.PartialImage;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the ranges whose arrival a recovering shard has lost, from their former owners' {@link RangeImages}. An image is
 * newer than any rows that the shard has of its range, and replaces them.
 */
final class ImageReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ImageReceiver.class);
    private static final long RESEND_INTERVAL_NS = 100_000_000;

    private static final class Transfer {
        final long transferId;
        final Claim claim;
        final int sourceShardId;
        long sequence;
        long nextRequestNs = Long.MIN_VALUE;

        Transfer(long transferId, Claim claim, int sourceShardId) {
            this.transferId = transferId;
            this.claim = claim;
            this.sourceShardId = sourceShardId;
        }
    }

    private final int shardId;
    private final MoveContext context;
    private final MoveTable table;
    private final RangeCleaner cleaner;
    private final RangeImages localImages;
    private final BiConsumer<Integer, ImageRequest> requestSender;

    /** The claims that this recovery has taken from other shards. Those that name this one have yet to be loaded. */
    private final ClaimMap adoptedClaims = new ClaimMap();

    private final Map<Long, Integer> sourceShardIdsByMoveId = new HashMap<>();
    private final List<ShardRange> lostArrivals = new ArrayList<>();
    private @Nullable Transfer transfer;

    ImageReceiver(
            MoveContext context,
            RangeCleaner cleaner,
            RangeImages localImages,
            BiConsumer<Integer, ImageRequest> requestSender) {
        this.shardId = context.links().getLocalShardId();
        this.context = context;
        this.table = context.table();
        this.cleaner = cleaner;
        this.localImages = localImages;
        this.requestSender = requestSender;
        AdoptedClaims adopted = table.readRecord(AdoptedClaims.class);
        LostArrivals finished = table.readRecord(LostArrivals.class);
        if (adopted != null) {
            adopted.claims().forEach(adoptedClaims::putClaim);
            lostArrivals.addAll(adopted.lostArrivals());
        } else if (finished != null && !context.ownership().isRecovering()) {
            lostArrivals.addAll(finished.ranges());
        }
    }

    /** See {@link RangeStatus#lostArrivals}. */
    List<ShardRange> getLostArrivals() {
        return List.copyOf(lostArrivals);
    }

    void adoptClaim(Claim claim) {
        adoptedClaims.putClaim(claim);
        table.writeRecord(AdoptedClaims.class, new AdoptedClaims(adoptedClaims.getClaims(), lostArrivals));
    }

    void addImages(int sourceShardId, List<Long> moveIds) {
        moveIds.forEach(moveId -> sourceShardIdsByMoveId.put(moveId, sourceShardId));
    }

    /** Every shard must have reported its images. Returns whether no range remains to be loaded. */
    boolean loadRanges(long nowNs) {
        Claim claim = adoptedClaims.getClaims().stream()
                .filter(adopted -> adopted.getShardId() == shardId)
                .findFirst()
                .orElse(null);
        if (transfer == null || !transfer.claim.equals(claim)) {
            discardPartialImage();
            if (claim == null) {
                return true;
            }
            startTransfer(claim);
        } else if (nowNs >= transfer.nextRequestNs
                && !cleaner.overlapsAny(List.of(transfer.claim.range()))
                && context.limits().getLogRefusal() == null) {
            transfer.nextRequestNs = nowNs + RESEND_INTERVAL_NS;
            requestSender.accept(
                    transfer.sourceShardId,
                    new ImageRequest(
                            transfer.transferId,
                            transfer.claim.generation(),
                            transfer.claim.range(),
                            transfer.sequence));
        }
        return false;
    }

    void handleChunk(int senderShardId, ImageChunk chunk) {
        Transfer current = transfer;
        if (current == null
                || current.sourceShardId != senderShardId
                || current.transferId != chunk.transferId()
                || current.sequence != chunk.sequence()) {
            return;
        }
        switch (chunk.kind()) {
            case PARTIAL, LAST -> applyChunk(current, chunk);
            case UNKNOWN_TRANSFER -> discardPartialImage();
            case NO_IMAGE -> {
                sourceShardIdsByMoveId.put(current.claim.generation(), Frames.NO_SHARD);
                discardPartialImage();
            }
        }
    }

    void finishRecovery() {
        table.writeRecord(AdoptedClaims.class, null);
        table.writeRecord(LostArrivals.class, lostArrivals.isEmpty() ? null : new LostArrivals(lostArrivals));
    }

    private void startTransfer(Claim claim) {
        // A shard takes a range back from a successor that the directory has lost.
        int defaultShardId = localImages.findImage(claim.generation()) == null ? Frames.NO_SHARD : shardId;
        int sourceShardId = sourceShardIdsByMoveId.getOrDefault(claim.generation(), defaultShardId);
        if (sourceShardId == Frames.NO_SHARD) {
            LOGGER.error(
                    "shardId={} has lost the arrival of {}, and no shard has kept its rows", shardId, claim.range());
            recordArrival(claim, Frames.NO_SHARD);
        } else {
            transfer = new Transfer(context.metadata().allocateLoggedId(), claim, sourceShardId);
        }
    }

    /** The shard's own rows are deleted only once the source has answered, since the image may have expired. */
    private void applyChunk(Transfer current, ImageChunk chunk) {
        ShardRange range = current.claim.range();
        ResultEpochs epochs = context.ownership().getResultEpochs();
        if (table.readRecord(PartialImage.class) == null) {
            table.writeRecord(PartialImage.class, new PartialImage(range));
            epochs.startEpoch(range);
            cleaner.addRange(range);
        }
        current.nextRequestNs = Long.MIN_VALUE;
        if (cleaner.overlapsAny(List.of(range))) {
            // The chunk is requested again.
            return;
        }
        // The import overwrites each result's epoch, and a local source keeps its chunk.
        BatchFormat.applyBatch(chunk.effects().clone(), epochs.createImportSink(context.effects()));
        current.sequence++;
        if (chunk.kind() == ImageChunk.Kind.LAST) {
            table.writeRecord(PartialImage.class, null);
            transfer = null;
            recordArrival(current.claim, current.sourceShardId);
        }
    }

    /** Also deletes what an earlier leader has loaded of an image. */
    private void discardPartialImage() {
        transfer = null;
        PartialImage partial = table.readRecord(PartialImage.class);
        if (partial != null) {
            cleaner.addRange(partial.range());
            table.writeRecord(PartialImage.class, null);
        }
    }

    private void recordArrival(Claim claim, int sourceShardId) {
        lostArrivals.add(claim.range().withShardId(sourceShardId));
        adoptClaim(new Claim(claim.range().withShardId(Frames.NO_SHARD), Claim.NO_GENERATION));
    }
}
