package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.log.LogPosition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A state machine whose state is a digest of its batches, with checkpoints that pass through a disk's queues. */
final class TestStore implements StateMachine, CheckpointTransfer {
    static final int CHUNK_COUNT = 10;

    record Checkpoint(LogPosition position, LogPosition endPosition, long digest, byte[] metadata) {
        static final Checkpoint NONE = new Checkpoint(LogPosition.ORIGIN, LogPosition.ORIGIN, 0, null);

        byte[] encodeChunk(int chunkIndex) {
            return ByteBuffer.allocate(6 * Long.BYTES + metadata.length)
                    .putLong(chunkIndex)
                    .putLong(position.term())
                    .putLong(position.index())
                    .putLong(endPosition.term())
                    .putLong(endPosition.index())
                    .putLong(digest)
                    .put(metadata)
                    .array();
        }

        static Checkpoint decodeChunk(byte[] chunk, int expectedChunkIndex) {
            ByteBuffer buffer = ByteBuffer.wrap(chunk);
            assertEquals(expectedChunkIndex, buffer.getLong(), "chunk index");
            return new Checkpoint(
                    new LogPosition(buffer.getLong(), buffer.getLong()),
                    new LogPosition(buffer.getLong(), buffer.getLong()),
                    buffer.getLong(),
                    Arrays.copyOfRange(chunk, buffer.position(), chunk.length));
        }
    }

    private final TestNode node;
    private final Disk disk;
    private final TreeMap<Long, Long> digestsByIndex = new TreeMap<>();
    private Checkpoint checkpoint;
    private Checkpoint discardedCheckpoint;
    private LogPosition pendingStart;
    private LogPosition pendingEnd;
    private long pendingDigest;
    private byte[] pendingMetadata;
    private boolean sinkOpen;

    boolean leading;
    boolean nextInstallFails;
    int installCount;
    int openSourceCount;
    long applyCostNs;
    boolean backlogged;

    TestStore(TestNode node, Disk disk) {
        this.node = node;
        this.disk = disk;
        checkpoint = node.durableCheckpoint;
        digestsByIndex.put(checkpoint.position().index(), checkpoint.digest());
    }

    long getDigest(long index) {
        return digestsByIndex.floorEntry(index).getValue();
    }

    LogPosition getCheckpointEndPosition() {
        return checkpoint.endPosition();
    }

    boolean isSinkOpen() {
        return sinkOpen;
    }

    void executeBatch(long index, byte[] batch) {
        assertTrue(index > digestsByIndex.lastKey(), "batch order");
        digestsByIndex.put(index, (getDigest(index) * 31 + index) * 0x9E3779B97F4A7C15L + Arrays.hashCode(batch));
    }

    @Override
    public void applyBatch(LogPosition position, byte[] batch) {
        assertFalse(leading, "applyBatch while leading");
        assertFalse(node.arbiter, "applyBatch on an arbiter");
        executeBatch(position.index(), batch);
        node.cluster.consumeTime(applyCostNs);
    }

    @Override
    public boolean isBacklogged() {
        return backlogged;
    }

    @Override
    public void startLeading(long term) {
        assertFalse(leading, "startLeading while leading");
        assertTrue(node.replica.getCommitIndex() >= checkpoint.endPosition().index(), "checkpoint end committed");
        assertEquals(term, node.log.getTerm(node.replica.getCommitIndex()), "term of the commit index");
        leading = true;
    }

    @Override
    public void stopLeading(long commitIndex) {
        assertTrue(leading, "stopLeading without startLeading");
        leading = false;
        digestsByIndex.tailMap(commitIndex, false).clear();
        node.pendingReads.clear();
        pendingStart = null;
    }

    @Override
    public void restoreCheckpoint(LogPosition position) {
        assertEquals(node.arbiter ? node.positions.getCheckpointPosition() : checkpoint.position(), position);
        digestsByIndex.clear();
        digestsByIndex.put(position.index(), checkpoint.digest());
        installCount++;
    }

    /** Takes the next step of a fuzzy checkpoint: choosing its start, choosing its end, or making it durable. */
    void advanceCheckpoint() {
        LogPosition applied = node.replica.getAppliedPosition();
        if (sinkOpen
                || applied.index() == 0
                || applied.index() < checkpoint.endPosition().index()) {
            return;
        }
        if (node.arbiter) {
            if (!node.positions.isWriting()) {
                node.positions.saveCheckpoint(applied, node.replica.createCheckpointMetadata(applied.index()));
            }
        } else if (pendingStart == null) {
            pendingStart = applied;
            pendingDigest = getDigest(applied.index());
            pendingMetadata = node.replica.createCheckpointMetadata(
                    node.replica.getAppliedPosition().index());
            pendingEnd = null;
        } else if (pendingEnd == null) {
            pendingEnd = applied;
        } else if (node.replica.getCommitIndex() >= pendingEnd.index()) {
            checkpoint = new Checkpoint(pendingStart, pendingEnd, pendingDigest, pendingMetadata);
            node.durableCheckpoint = checkpoint;
            pendingStart = null;
        }
    }

    @Override
    public LogPosition getCheckpointPosition() {
        return checkpoint.position();
    }

    @Override
    public byte[] findCheckpointMetadata() {
        return checkpoint.metadata();
    }

    @Override
    public void discardCheckpoint(LogPosition position, byte[] metadata) {
        assertFalse(sinkOpen, "discard during a transfer");
        pendingStart = null;
        checkpoint = new Checkpoint(position, position, getDigest(position.index()), metadata);
        discardedCheckpoint = checkpoint;
        node.durableCheckpoint = Checkpoint.NONE;
    }

    @Override
    public boolean isCheckpointDiscarded() {
        return checkpoint == discardedCheckpoint;
    }

    @Override
    public Source openSource(BooleanSupplier onReadError) {
        assertNotEquals(Checkpoint.NONE, checkpoint);
        openSourceCount++;
        return new TestSource(checkpoint);
    }

    @Override
    public Sink openSink() {
        assertFalse(sinkOpen, "second sink");
        sinkOpen = true;
        pendingStart = null;
        return new TestSink();
    }

    private final class TestSource implements Source {
        private final Checkpoint sent;
        private int chunkIndex;

        TestSource(Checkpoint sent) {
            this.sent = sent;
        }

        @Override
        public long getSizeBytes() {
            return sent.encodeChunk(0).length;
        }

        @Override
        public LogPosition getPosition() {
            return sent.position();
        }

        @Override
        public void readChunk(Consumer<byte[]> onRead) {
            byte[] chunk = chunkIndex < CHUNK_COUNT ? sent.encodeChunk(chunkIndex++) : new byte[0];
            disk.submit(Disk.Queue.READ, _ -> chunk, onRead);
        }

        @Override
        public void close() {
            openSourceCount--;
        }
    }

    private final class TestSink implements Sink {
        private Checkpoint received;
        private int chunkCount;
        private boolean ended;

        @Override
        public void writeChunk(byte[] chunk, Runnable onWritten) {
            assertFalse(ended, "write after the end");
            Checkpoint decoded = Checkpoint.decodeChunk(chunk, chunkCount++);
            assertTrue(
                    received == null || Arrays.equals(received.encodeChunk(0), decoded.encodeChunk(0)),
                    "chunks of one checkpoint");
            received = decoded;
            disk.submit(Disk.Queue.BACKGROUND, _ -> chunk, _ -> onWritten.run());
        }

        @Override
        public void finish(Consumer<Boolean> onFinished) {
            assertFalse(ended, "finish after the end");
            assertEquals(CHUNK_COUNT, chunkCount);
            ended = true;
            boolean valid = !nextInstallFails;
            nextInstallFails = false;
            Disk.Task<Checkpoint> save = _ -> node.durableCheckpoint = valid ? received : checkpoint;
            disk.submit(Disk.Queue.BACKGROUND, save, saved -> {
                checkpoint = saved;
                sinkOpen = false;
                onFinished.accept(valid);
            });
        }

        @Override
        public void abort() {
            assertFalse(ended, "abort after the end");
            ended = true;
            sinkOpen = false;
        }
    }
}
