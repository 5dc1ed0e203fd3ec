package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.log.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CheckpointTransferTest {
    private StoreScenario leader;
    private StoreScenario follower;

    @BeforeEach
    void createReplicas() throws IOException {
        leader = new StoreScenario(1);
        leader.runRandomSteps(700);
        assertNotEquals(LogPosition.ORIGIN, leader.store.getCheckpointPosition());
        follower = new StoreScenario(2);
        follower.runRandomSteps(100);
        follower.writeCheckpoint();
    }

    @AfterEach
    void closeReplicas() {
        leader.close();
        follower.close();
    }

    @Test
    void replacesStateWhateverWorkIsPending() throws IOException {
        List<byte[]> chunks = readChunks(leader.store.openSource(() -> false));
        for (long seed = 10; seed < 60; seed++) {
            try (StoreScenario receiver = new StoreScenario(seed)) {
                receiver.runRandomSteps(300);
                assertTrue(installChunks(receiver, chunks));
                assertEquals(0, receiver.store.getResults().getMemoryBytes());
                assertEquals(leader.store.getCheckpointEndPosition(), receiver.store.getCheckpointEndPosition());
                assertEquals(
                        chunks.size(),
                        readChunks(receiver, receiver.store.openSource(() -> false))
                                .size());
                receiver.followLeader(leader);
                receiver.assertMatchesModel();
                receiver.runRandomSteps(300);
                receiver.files.losePower();
                receiver.recover();
                receiver.assertMatchesModel();
            }
        }
    }

    @Test
    void sourceRetainsFilesUntilItIsClosed() throws IOException {
        String rowsName = Manifest.read(leader.files).rowsEntries().getFirst().fileName();
        CheckpointTransfer.Source source = leader.store.openSource(() -> false);
        leader.runRandomSteps(700);
        leader.writeCheckpoint();
        assertTrue(leader.files.listFiles().contains(rowsName));

        assertTrue(installChunks(follower, readChunks(source)));
        assertFalse(leader.files.listFiles().contains(rowsName));
        assertEquals(source.getPosition(), follower.store.getCheckpointPosition());
        follower.followLeader(leader);
        follower.assertMatchesModel();
    }

    @Test
    void rejectsCorruptMissingAndRepeatedChunks() throws IOException {
        List<byte[]> chunks = readChunks(leader.store.openSource(() -> false));
        List<String> expectedNames = follower.files.listFiles();
        for (int index = 0; index < chunks.size(); index++) {
            List<byte[]> changedChunks = new ArrayList<>(chunks);
            byte[] corruptChunk = chunks.get(index).clone();
            corruptChunk[index % corruptChunk.length] ^= 1;
            changedChunks.set(index, corruptChunk);
            assertFalse(installChunks(follower, changedChunks), "corrupt index=" + index);
            changedChunks.remove(index);
            assertFalse(installChunks(follower, changedChunks), "missing index=" + index);
            changedChunks.addAll(index, List.of(chunks.get(index), chunks.get(index)));
            assertFalse(installChunks(follower, changedChunks), "repeated index=" + index);
            assertEquals(expectedNames, follower.files.listFiles());
        }
        follower.assertMatchesModel();
    }

    @Test
    void abortedTransferLeavesNoFile() throws IOException {
        List<String> expectedNames = follower.files.listFiles();
        CheckpointTransfer.Sink sink = follower.store.openSink();
        AtomicInteger callbackCount = new AtomicInteger();
        readChunks(leader.store.openSource(() -> false))
                .subList(0, 5)
                .forEach(chunk -> sink.writeChunk(chunk, callbackCount::incrementAndGet));
        sink.abort();
        follower.disk.runUntilIdle();

        assertEquals(0, callbackCount.get());
        assertFalse(follower.store.isCheckpointInProgress());
        assertEquals(expectedNames, follower.files.listFiles());
    }

    @Test
    void acknowledgesChunkOfRowsOnlyWhenItIsWrittenAndDecoded() {
        for (Disk.Queue slowQueue : List.of(Disk.Queue.READ, Disk.Queue.BACKGROUND)) {
            List<byte[]> chunks = readChunks(leader.store.openSource(() -> false));
            CheckpointTransfer.Sink sink = follower.store.openSink();
            AtomicInteger callbackCount = new AtomicInteger();
            int chunkCount = 0;
            do {
                follower.disk.runUntilIdle();
                sink.writeChunk(chunks.get(chunkCount++), callbackCount::incrementAndGet);
            } while (!follower.disk.hasPendingSteps(Disk.Queue.READ));

            Disk.Queue fastQueue = slowQueue == Disk.Queue.READ ? Disk.Queue.BACKGROUND : Disk.Queue.READ;
            while (follower.disk.runStep(fastQueue)) {
                assertEquals(chunkCount - 1, callbackCount.get(), "slowQueue=" + slowQueue);
            }
            follower.disk.runUntilIdle();
            assertEquals(chunkCount, callbackCount.get());
            sink.abort();
        }
    }

    @Test
    void sourceWithCorruptFileStopsItsReplica() throws IOException {
        leader.writeCheckpoint();
        var contents = leader.files.copyFiles();
        for (Manifest.FileEntry entry : Manifest.read(leader.files).listFiles()) {
            leader.files.restoreFiles(contents);
            leader.reopenStore();
            leader.files.flipBit(entry.fileName(), 100);
            assertThrows(
                    UncheckedIOException.class,
                    () -> readChunks(leader.store.openSource(() -> false)),
                    entry.fileName());
            leader.reopenStore();
            assertTrue(leader.store.wasDamaged(), entry.fileName());
        }
    }

    @Test
    void powerLossDuringInstallLeavesOldOrNewCheckpoint() throws IOException {
        List<byte[]> chunks = readChunks(leader.store.openSource(() -> false));
        long initialOperationCount = follower.files.getOperationCount();
        assertTrue(installChunks(follower, chunks));
        long operationCount = follower.files.getOperationCount() - initialOperationCount;
        int installCount = 0;
        for (long allowedCount = 0; allowedCount < operationCount; allowedCount++) {
            try (StoreScenario receiver = new StoreScenario(2)) {
                receiver.runRandomSteps(100);
                receiver.writeCheckpoint();
                receiver.files.crashAfterOperations(allowedCount);
                assertThrows(UncheckedIOException.class, () -> installChunks(receiver, chunks));
                receiver.files.losePower();
                receiver.reopenStore();
                if (receiver.store.getCheckpointPosition().equals(leader.store.getCheckpointPosition())) {
                    receiver.followLeader(leader);
                    installCount++;
                }
                receiver.assertMatchesModel();
            }
        }
        assertTrue(installCount > 0 && installCount < operationCount, "installCount=" + installCount);
    }

    private List<byte[]> readChunks(CheckpointTransfer.Source source) {
        return readChunks(leader, source);
    }

    /** Reads source with pipelined calls and closes it. */
    private static List<byte[]> readChunks(StoreScenario sender, CheckpointTransfer.Source source) {
        List<byte[]> chunks = new ArrayList<>();
        while (chunks.isEmpty() || chunks.getLast().length > 0) {
            source.readChunk(chunks::add);
            source.readChunk(chunks::add);
            sender.disk.runUntilIdle();
        }
        source.close();
        sender.disk.runUntilIdle();
        chunks.removeIf(chunk -> chunk.length == 0);
        return chunks;
    }

    private static boolean installChunks(StoreScenario receiver, List<byte[]> chunks) {
        CheckpointTransfer.Sink sink = receiver.store.openSink();
        AtomicInteger callbackCount = new AtomicInteger();
        chunks.forEach(chunk -> sink.writeChunk(chunk, callbackCount::incrementAndGet));
        AtomicReference<Boolean> isInstalled = new AtomicReference<>();
        sink.finish(isInstalled::set);
        receiver.disk.runUntilIdle();
        assertEquals(chunks.size(), callbackCount.get());
        return isInstalled.get();
    }
}
