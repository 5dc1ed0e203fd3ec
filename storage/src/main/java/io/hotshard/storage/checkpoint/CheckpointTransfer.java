package io.hotshard.storage.checkpoint;

import io.hotshard.storage.log.LogPosition;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams the latest checkpoint from one replica to another. No method blocks. Shard thread only. */
public interface CheckpointTransfer {
    /** Reads a checkpoint, whose files are retained until it is closed. */
    interface Source {
        /** Returns the position after which the log must be replayed. */
        LogPosition getPosition();

        /** Returns the size of the checkpoint's files. */
        long getSizeBytes();

        /** Reads the next chunk, of up to about 1 MiB; an empty chunk is the end. Calls may be pipelined. */
        void readChunk(Consumer<byte[]> onRead);

        void close();
    }

    /** Receives the chunks of a {@link Source}, each once and in order. */
    interface Sink {
        void writeChunk(byte[] chunk, Runnable onWritten);

        /**
         * Verifies the checkpoint, makes it durable and loads it. If that succeeds, it replaces the rows and results
         * immediately before onFinished receives true. It cannot be aborted.
         */
        void finish(Consumer<Boolean> onFinished);

        void abort();
    }

    /** Returns the position after which the latest durable checkpoint needs the log, or ORIGIN if there is none. */
    LogPosition getCheckpointPosition();

    /** Returns the metadata with which the latest durable checkpoint was started, or null if there is none. */
    byte @Nullable [] findCheckpointMetadata();

    /**
     * Deletes the latest checkpoint, to make space for another replica's. Until a new one is durable, only memory holds the
     * state through position, which replaces the checkpoint's position so that the log can be compacted. The call has no
     * effect while a checkpoint is being written or received.
     */
    void discardCheckpoint(LogPosition position, byte[] metadata);

    /** Returns whether {@link #discardCheckpoint} has left this replica without a state that survives a restart. */
    boolean isCheckpointDiscarded();

    /**
     * Opens the latest durable checkpoint, which must exist. After a read error, onReadError runs instead of the chunk's
     * callback, and returns whether the replica continues.
     */
    Source openSource(BooleanSupplier onReadError);

    /** Returns whether a result file is damaged or stays unreadable. A new checkpoint would share it. */
    default boolean hasDamagedResultFile() {
        return false;
    }

    /** Is {@link #hasDamagedResultFile} without read errors, which can be temporary and affect all replicas. */
    default boolean hasWrongResultChecksum() {
        return false;
    }

    /** Starts receiving a checkpoint, and cancels any that is being written locally. One sink at a time. */
    Sink openSink();
}
