package io.hotshard.replication;

import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.Message.TransferProgress;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.LogPosition;
import java.util.function.Consumer;

/** Writes the chunks of one transfer in order, and installs the checkpoint. It drops a chunk that is out of order. */
final class CheckpointReceiver {
    private enum State {
        RECEIVING,
        INSTALLING,
        CLOSED
    }

    private final ReplicaContext context;
    private final long transferId;
    private final LogPosition position;
    private final CheckpointTransfer.Sink sink;
    private final Runnable onProgress;
    private final Consumer<LogPosition> onInstalled;

    private State state = State.RECEIVING;
    private long receivedCount;
    private long writtenCount;
    private boolean endReceived;

    CheckpointReceiver(
            ReplicaContext context, CheckpointChunk chunk, Runnable onProgress, Consumer<LogPosition> onInstalled) {
        this.context = context;
        this.onProgress = onProgress;
        this.onInstalled = onInstalled;
        transferId = chunk.transferId();
        position = chunk.position();
        sink = context.checkpoints.openSink();
    }

    LogPosition getPosition() {
        return position;
    }

    boolean isOpen() {
        return state != State.CLOSED;
    }

    boolean isSupersededBy(long otherTransferId) {
        return state == State.CLOSED || otherTransferId > transferId;
    }

    /** After a failed installation this returns NONE, which makes the sender start again. */
    TransferProgress getProgress() {
        return state == State.CLOSED
                ? TransferProgress.NONE
                : new TransferProgress(transferId, receivedCount, writtenCount);
    }

    void handleChunk(CheckpointChunk chunk) {
        if (chunk.transferId() != transferId || chunk.chunkIndex() != receivedCount || endReceived) {
            return;
        }
        receivedCount++;
        if (chunk.chunk().length == 0) {
            endReceived = true;
            installIfComplete();
            return;
        }
        sink.writeChunk(chunk.chunk(), () -> {
            writtenCount++;
            onProgress.run();
            installIfComplete();
        });
    }

    private void installIfComplete() {
        if (state != State.RECEIVING || !endReceived || writtenCount < receivedCount - 1) {
            return;
        }
        state = State.INSTALLING;
        context.installCheckpoint(sink, position, installed -> {
            state = State.CLOSED;
            if (installed) {
                onInstalled.accept(position);
            }
        });
    }

    /** Aborts the transfer, unless the installation has begun. */
    void close() {
        if (state == State.RECEIVING) {
            state = State.CLOSED;
            sink.abort();
        }
    }
}
