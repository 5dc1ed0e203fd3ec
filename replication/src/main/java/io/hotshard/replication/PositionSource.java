package io.hotshard.replication;

import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.checkpoint.PositionStore;
import io.hotshard.storage.log.LogPosition;
import java.util.function.Consumer;

/** What a leader sends an arbiter in place of a checkpoint: the committed position and its configuration. */
final class PositionSource implements CheckpointTransfer.Source {
    private final LogPosition position;
    private final long sizeBytes;
    private byte[] nextChunk;

    PositionSource(ReplicaContext context) {
        position = RaftLog.getPosition(context.log, context.applier.getCommitIndex());
        nextChunk = PositionStore.encodeCheckpoint(
                position,
                context.membership.findConfigurationAt(position.index()).encodeBytes());
        sizeBytes = nextChunk.length;
    }

    @Override
    public LogPosition getPosition() {
        return position;
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void readChunk(Consumer<byte[]> onRead) {
        byte[] chunk = nextChunk;
        nextChunk = new byte[0];
        onRead.accept(chunk);
    }

    @Override
    public void close() {}
}
