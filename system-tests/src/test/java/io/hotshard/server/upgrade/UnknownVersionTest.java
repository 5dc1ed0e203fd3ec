package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Transport;
import io.hotshard.storage.disk.LocalFileSystem;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node stops at intact data of a later version. Each test starts it twice, to show that the data is kept. */
class UnknownVersionTest {
    private static final byte VERSION = 99;
    private static final int START_COUNT = 2;

    private TestCluster cluster;
    private Path dataDirectory;

    @BeforeEach
    void createStoppedNode(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of());
        cluster.startAllNodes().close();
        dataDirectory = cluster.getNodeDirectory(0).path().resolve("data");
    }

    @AfterEach
    void stopNode() throws IOException {
        cluster.close();
    }

    @Test
    void raisesEarlierLayoutVersionAndRefusesLaterOne() throws IOException {
        String ownerName = listOwnerNames().getFirst();
        renameFile(ownerName, ownerName.replaceFirst("v[0-9]+", "v1"));
        cluster.startAllNodes().close();
        assertEquals(List.of(ownerName), listOwnerNames());

        renameFile(ownerName, ownerName.replaceFirst("v[0-9]+", "v" + VERSION));
        assertStartFails("data directory " + dataDirectory);
    }

    @Test
    void refusesClusterState() throws IOException {
        byte[] state = {VERSION};
        ByteWriter content = new ByteWriter();
        content.writeInt(BlockChecksum.compute(0, state, 0, state.length));
        content.writeSizedBytes(state);
        Files.write(dataDirectory.resolve("agent/cluster-state"), content.toByteArray());
        assertStartFails("the cluster state");
    }

    @Test
    void stopsAtHardState() throws Exception {
        editLog(log -> log.saveHardState(new byte[] {VERSION}, () -> {}));
        assertNodeStops("hard state");
    }

    @Test
    void stopsAtLogBatch() throws Exception {
        appendBatch(new byte[] {VERSION});
        assertNodeStops("a log batch");
    }

    @Test
    void stopsAtSystemSchema() throws Exception {
        BatchFormat batch = new BatchFormat();
        batch.putRow(
                SystemTables.PARTITION_HASH,
                SystemTables.METADATA,
                1,
                0,
                new byte[] {VERSION, 0, 0, 0},
                0,
                Integer.BYTES);
        appendBatch(batch.takeBatch());
        assertNodeStops("the system schema");
    }

    private void assertStartFails(String dataName) {
        for (int count = 0; count < START_COUNT; count++) {
            assertNamesVersion(
                    dataName,
                    assertThrows(UnsupportedFormatException.class, () -> cluster.startNode(0))
                            .getMessage());
        }
    }

    private void assertNodeStops(String dataName) throws Exception {
        for (int count = 0; count < START_COUNT; count++) {
            cluster.startNode(0);
            String message =
                    cluster.getServer(0).getFatalError().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertNamesVersion(dataName, message);
            assertTrue(message.contains(dataDirectory.resolve("shard-0").toString()), message);
            cluster.stopNode(0);
        }
    }

    private static void assertNamesVersion(String dataName, String message) {
        assertTrue(message.contains(dataName + " has format version=" + VERSION), message);
    }

    private void appendBatch(byte[] batch) throws IOException {
        editLog(log -> log.append(new LogEntry(log.getTerm(log.getLastIndex()), log.getLastIndex() + 1, 0, batch)));
    }

    private void editLog(Consumer<SegmentedLog> editor) throws IOException {
        ManualDisk disk = new ManualDisk(new LocalFileSystem(dataDirectory.resolve("shard-0")));
        try (SegmentedLog log = SegmentedLog.open(disk, 1 << 16, 0)) {
            editor.accept(log);
            log.flush();
            disk.runUntilIdle();
        }
    }

    private List<String> listOwnerNames() throws IOException {
        return new LocalFileSystem(dataDirectory)
                .listFiles().stream().filter(name -> name.startsWith("owner-")).toList();
    }

    private void renameFile(String oldName, String newName) throws IOException {
        Files.move(dataDirectory.resolve(oldName), dataDirectory.resolve(newName));
    }
}
