package io.hotshard.engine.move;

import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves hash ranges between shards, with their rows, request results and scheduled calls, while they are served. */
public final class MoveManager {
    /** Each step handles about a thousand rows, so this limits a move's share of the executor. */
    private static final long STEP_INTERVAL_NS = 1_000_000;

    private record ParkedMessage(ShardLink link, MoveMessage message) {}

    /** The activations that arrived during this shard's recovery. */
    private final ArrayDeque<ParkedMessage> parkedMessages = new ArrayDeque<>();

    /** The messages of a transfer from this shard to itself. */
    private final ArrayDeque<MoveMessage.Broadcast> localMessages = new ArrayDeque<>();

    private final Ownership ownership;
    private final RangeImages images;
    private final RangeCleaner cleaner;
    private final MoveSource source;
    private final MoveDestination destination;
    private final ClaimExchange exchange;
    private final ConflictDetector conflicts;
    private final RangeRecovery recovery;
    private final ImageSender imageSender;
    private final ImageReceiver imageReceiver;
    private final ShardRestore restore;
    private final ShardLinks links;
    private long nextStepNs;

    public MoveManager(MoveContext context) {
        ownership = context.ownership();
        links = context.links();
        images = new RangeImages(context);
        cleaner = new RangeCleaner(context, images);
        source = new MoveSource(context, cleaner);
        destination = new MoveDestination(context, cleaner);
        exchange = new ClaimExchange(context, source, destination, images);
        conflicts = new ConflictDetector(context, exchange, source, destination);
        imageSender = new ImageSender(context, images, this::sendBroadcast);
        imageReceiver = new ImageReceiver(context, cleaner, images, this::sendBroadcast);
        recovery = new RangeRecovery(context, exchange, destination, cleaner, imageReceiver);
        restore = new ShardRestore(context, source, destination, cleaner);
    }

    public ShardRestore getRestore() {
        return restore;
    }

    /** Starts moving range to range.shardId. Returns whether that move is now in progress. */
    public boolean startMove(ShardRange range, long nowNs) {
        return canStartMove() && source.startMove(range, nowNs);
    }

    /** Records the move that the directory orders, if any, and aborts the copy of a move that it ordered before. */
    public void setOrderedMove(@Nullable ShardRange range) {
        source.setOrderedRange(range);
    }

    public void handleMessage(ShardLink link, MoveMessage message, long nowNs) {
        switch (message) {
            case MoveMessage.Broadcast broadcast -> handleBroadcast(link.getShardId(), broadcast, nowNs);
            case MoveMessage.Progress progress -> source.handleProgress(progress, nowNs);
            case MoveMessage.Activated activated -> source.handleActivated(activated.moveId(), nowNs);
            case MoveMessage.Refusal refusal -> source.handleRefusal(refusal, nowNs);
            case MoveMessage.Query query -> source.handleQuery(link, query.moveId());
            case MoveMessage.Begin begin when !(begin.isRestore() ? restore.canMoveRanges() : canStartMove()) -> {}
            case MoveMessage.Chunk _, MoveMessage.Abort _ when ownership.isRecovering() -> {}
            case MoveMessage.Activate _
            when ownership.isRecovering() -> parkedMessages.add(new ParkedMessage(link, message));
            case MoveMessage.Begin begin -> destination.handleBegin(link, begin);
            case MoveMessage.Chunk chunk -> destination.handleChunk(link, chunk);
            case MoveMessage.Activate activate -> destination.handleActivate(link, activate);
            case MoveMessage.Abort abort -> destination.handleAbort(link, abort.moveId());
        }
    }

    /** Stops or resumes serving all ranges. */
    public void setSuspended(boolean suspended) {
        source.abortCopy();
        ownership.setSuspended(suspended);
    }

    /** See {@link ConflictDetector#listUnconfirmedShardIds}. A recovery compares all claims itself. */
    public List<Integer> listUnconfirmedShardIds() {
        return ownership.isRecovering() ? List.of() : conflicts.listUnconfirmedShardIds();
    }

    public void rebuildStream(ShardLink link) {
        source.rebuildStream(link);
        destination.rebuildStream(link);
    }

    public LinkWait getWait(ShardLink link) {
        return source.getWait(link).combineWith(destination.getWait(link));
    }

    public void handleBroadcast(int senderShardId, MoveMessage.Broadcast message, long nowNs) {
        switch (message) {
            case MoveMessage.ClaimReport report -> handleClaimReport(senderShardId, report);
            case MoveMessage.ImageRequest request -> imageSender.handleRequest(senderShardId, request, nowNs);
            case MoveMessage.ImageChunk chunk -> imageReceiver.handleChunk(senderShardId, chunk);
        }
    }

    private void sendBroadcast(int shardId, MoveMessage.Broadcast message) {
        if (shardId == links.getLocalShardId()) {
            localMessages.add(message);
        } else {
            links.broadcastAfterCommit(shardId, message);
        }
    }

    private void handleClaimReport(int senderShardId, MoveMessage.ClaimReport report) {
        if (report.isRecovering()) {
            // The sender may have lost chunks that it acknowledged.
            source.stopCopyTo(senderShardId);
        }
        if (ownership.isRecovering()) {
            recovery.handleReport(senderShardId, report);
        } else {
            conflicts.handleReport(senderShardId, report);
        }
        exchange.handleReport(senderShardId, report);
    }

    public long getNextStepNs() {
        return source.getRange() == null
                        && destination.getRange() == null
                        && cleaner.isIdle()
                        && imageSender.isIdle()
                        && !ownership.isRecovering()
                ? Math.min(Math.min(conflicts.getNextCheckNs(), exchange.getNextSendNs()), images.getNextAgeCheckNs())
                : nextStepNs;
    }

    public void runStep(long nowNs) {
        nextStepNs = nowNs + STEP_INTERVAL_NS;
        source.continueMove(nowNs);
        destination.applyParkedChunks();
        if (ownership.isRecovering()) {
            recovery.continueRecovery(nowNs);
        } else {
            conflicts.requestDueReports(nowNs);
            images.abandonOldImages(nowNs);
        }
        while (!parkedMessages.isEmpty() && !ownership.isRecovering()) {
            ParkedMessage parked = parkedMessages.removeFirst();
            handleMessage(parked.link(), parked.message(), nowNs);
        }
        exchange.sendRequests(nowNs);
        imageSender.continueTransfers(nowNs);
        while (!localMessages.isEmpty()) {
            handleBroadcast(links.getLocalShardId(), localMessages.removeFirst(), nowNs);
        }
        if (!cleaner.isIdle()) {
            cleaner.deleteNextRows();
        }
    }

    /** Must precede the end of each batch, because no step runs while the batches are full. */
    public void sendFullChunk(long nowNs) {
        source.sendFullChunk(nowNs);
    }

    /** Releases what a copy holds, when the leader steps down. */
    public void close() {
        source.stopCopy();
        imageSender.close();
    }

    public RangeStatus getStatus() {
        boolean recovering = ownership.isRecovering();
        return new RangeStatus(
                recovering || ownership.isSuspended() ? List.of() : ownership.getOwnedRanges(),
                source.getRange(),
                destination.getUnconfirmedRange(),
                source.getRefusal(),
                !cleaner.isIdle(),
                recovering,
                ownership.isRestoring(),
                recovering ? exchange.getAwaitedShardIds() : List.of(),
                conflicts.getConflictingShardIds(),
                imageReceiver.getLostArrivals());
    }

    private boolean canStartMove() {
        return !ownership.isRestoring()
                && !ownership.isRecovering()
                && !ownership.isSuspended()
                && !conflicts.hasConflict();
    }
}
