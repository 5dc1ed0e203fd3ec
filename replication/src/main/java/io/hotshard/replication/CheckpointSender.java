package io.hotshard.replication;

import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.TransferProgress;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.LogPosition;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Streams the latest checkpoint to one follower, with go-back-N retransmission. It has no timer: a chunk counts as
 * lost when the follower has seen a later frame, such as a heartbeat, without it. A slow link therefore causes no
 * retransmission.
 */
final class CheckpointSender {
    /** After this many election timeouts without a response, either end of a transfer releases its files. */
    static final int TIMEOUT_FACTOR = 25;

    private static final int WINDOW_CHUNKS = 4;

    private record SentChunk(long chunkIndex, long sequence, byte[] bytes) {}

    private final ReplicaContext context;
    private final FrameSender frameSender;
    private final CatchUpThrottle throttle;
    private final long transferId;
    private final CheckpointTransfer.Source source;
    private final Supplier<Header> headerFactory;
    private final LogPosition position;
    private final long sizeBytes;
    private final boolean optional;
    private final ArrayDeque<SentChunk> unreceivedChunks = new ArrayDeque<>();

    private long requestedCount;
    private long readCount;
    private long readBytes;
    private long receivedCount;
    private long writtenCount;
    /** A response with a higher sequence was created after the one that reported receivedCount. */
    private long progressSequence;

    private boolean endRead;
    private boolean closed;

    /** optional is passed to the follower's {@link TransferAdmission}. This closes source. */
    CheckpointSender(
            ReplicaContext context,
            FrameSender frameSender,
            CatchUpThrottle throttle,
            boolean optional,
            CheckpointTransfer.Source source,
            Supplier<Header> headerFactory) {
        this.headerFactory = headerFactory;
        this.optional = optional;
        this.context = context;
        this.frameSender = frameSender;
        this.throttle = throttle;
        transferId = context.allocateSequence();
        this.source = source;
        position = source.getPosition();
        sizeBytes = source.getSizeBytes();
        readChunks();
    }

    LogPosition getPosition() {
        return position;
    }

    boolean isOptional() {
        return optional;
    }

    long getTransferId() {
        return transferId;
    }

    long getReadBytes() {
        return readBytes;
    }

    /** Returns false if the follower has discarded what it had received. */
    boolean handleResponse(AppendResponse response) {
        TransferProgress progress = response.transferProgress().transferId() == transferId
                ? response.transferProgress()
                : TransferProgress.NONE;
        if (progress.receivedCount() < receivedCount) {
            return response.sequence() <= progressSequence;
        }
        if (progress.receivedCount() > receivedCount) {
            receivedCount = progress.receivedCount();
            progressSequence = context.getLastSequence();
            unreceivedChunks.removeIf(chunk -> chunk.chunkIndex() < receivedCount);
        }
        writtenCount = Math.clamp(progress.writtenCount(), writtenCount, readCount);
        if (!unreceivedChunks.isEmpty() && unreceivedChunks.element().sequence() <= response.sequence()) {
            for (int remaining = unreceivedChunks.size(); remaining > 0; remaining--) {
                SentChunk chunk = unreceivedChunks.remove();
                sendChunk(chunk.chunkIndex(), chunk.bytes());
            }
        }
        readChunks();
        return true;
    }

    /** Reads and sends the chunks that the window and the throttle allow. The follower can refuse the first. */
    void readChunks() {
        int windowChunks = receivedCount == 0 ? 1 : WINDOW_CHUNKS;
        while (!endRead && requestedCount < writtenCount + windowChunks && allowsRead()) {
            requestedCount++;
            source.readChunk(bytes -> {
                if (!closed && !endRead) {
                    endRead = bytes.length == 0;
                    readBytes += bytes.length;
                    sendChunk(readCount++, bytes);
                }
            });
        }
    }

    /** A chunk is charged when it is sent, so a throttled transfer reads one at a time. */
    private boolean allowsRead() {
        return !throttle.isEnabled() || (requestedCount == readCount && throttle.allowsSending());
    }

    private void sendChunk(long chunkIndex, byte[] bytes) {
        throttle.recordSend(bytes.length);
        long sequence = context.allocateSequence();
        unreceivedChunks.add(new SentChunk(chunkIndex, sequence, bytes));
        frameSender.sendMessage(new CheckpointChunk(
                headerFactory.get(), sequence, transferId, position, sizeBytes, optional, chunkIndex, bytes));
    }

    void close() {
        closed = true;
        source.close();
    }
}
