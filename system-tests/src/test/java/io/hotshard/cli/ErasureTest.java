package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches the nodes' files for a deleted value, to check the bounds in docs/operate/import.md. */
final class ErasureTest {
    private static final String SOURCE = """
            import io.hotshard.api.*;
            import java.util.List;

            public class Counters implements Application {
                record Fan(@PartitionId long fanId, String name, String padding) {}

                record Name(String name) {}

                static final PartitionKind FAN = PartitionKind.define("fan");
                static final Table<Fan> FANS = Table.define(1, "fans", FAN, Fan.class);

                public List<Table<?>> getTables() {
                    return List.of(FANS);
                }

                public List<TransactionFunction<?, ?>> getFunctions() {
                    return List.of(TransactionFunction.define("putFan", Fan.class, Name.class)
                            .homeIn(FAN, Fan::fanId)
                            .writes((context, fan) -> {
                                context.put(FANS, fan);
                                return Result.ok(new Name(fan.name()));
                            }));
                }
            }
            """;
    private static final String ERASED_VALUE = "ana-to-be-erased";
    private static final long SEGMENT_BYTES = 1 << 16;
    private static final long INTERVAL_BYTES = 1 << 17;
    private static final long LOG_BOUND_BYTES = INTERVAL_BYTES * 3 / 2 + SEGMENT_BYTES;
    private static final int PADDING_BYTES = 16_000;

    @TempDir
    private Path directory;

    @Test
    void removesADeletedValueWithinTheDocumentedBounds() throws Exception {
        Map<String, Long> settings =
                Map.of("logSegmentBytes", SEGMENT_BYTES, "minCheckpointIntervalBytes", INTERVAL_BYTES);
        Path jar = new CounterJar(SOURCE).buildJar(directory);
        try (CommandProcesses processes = new CommandProcesses(directory, Map.of());
                TestCluster cluster = new TestCluster(
                                directory.resolve("cluster"), 3, Transport.PLAINTEXT, settings, jar)
                        .startAllNodes()) {
            String changes = "changes fans --exit-when-idle --cluster " + getClusterFile();
            Child feed = processes.startCommand(changes);
            feed.awaitExit(0);
            String cursor = new ObjectMapper()
                    .readTree(Files.readAllLines(feed.outputFile()).getLast())
                    .get("cursor")
                    .asText();
            putFan(ERASED_VALUE, 0);
            fillLog(ERASED_VALUE);
            waitUntil("the value is in each kind of file", () -> findFileKinds().size() == 4);
            assertEquals(Set.of("log", "results", "retained", "rows"), findFileKinds());

            runCommand("delete-partition", "fan:1");
            assertTrue(processes
                    .startCommand(changes + " --cursor " + cursor)
                    .awaitExit(0)
                    .contains(ERASED_VALUE));
            fillLog("other");
            waitUntil("no checkpoint has the row", () -> !findFileKinds().contains("rows"));

            // Shortening the retention periods takes the place of waiting for a day.
            runCommand("settings", "set", "changeRetentionMs=1000");
            runCommand("settings", "set", "resultRetentionMs=1000");
            waitUntil(
                    "only recycled log files have the value",
                    () -> Set.of("log").containsAll(findFileKinds()));
            assertTrue(processes
                    .startCommand(changes + " --cursor " + cursor)
                    .awaitExit(1)
                    .contains("CURSOR_EXPIRED"));

            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.stopNode(nodeId);
                cluster.deleteData(nodeId);
                cluster.startAllNodes();
            }
            assertEquals(Set.of(), findFileKinds());
            assertTrue(processes
                    .startCommand("export fans --cluster " + getClusterFile())
                    .awaitExit(0)
                    .contains("other"));
        }
    }

    @Test
    void removesADeletedValueFromAnIdleShardAfterMaxLogAge() throws Exception {
        Map<String, Long> settings = Map.of("maxLogAgeMs", 1_000L, "logSegmentBytes", SEGMENT_BYTES);
        Path jar = new CounterJar(SOURCE).buildJar(directory);
        try (TestCluster cluster =
                new TestCluster(directory.resolve("cluster"), 3, Transport.PLAINTEXT, settings, jar)) {
            cluster.startAllNodes();
            putFan(ERASED_VALUE, 0);
            waitUntil("the row is compacted", () -> findFileKinds().containsAll(Set.of("rows", "retained")));

            runCommand("delete-partition", "fan:1");
            runCommand("settings", "set", "changeRetentionMs=1000");
            runCommand("settings", "set", "resultRetentionMs=1000");

            waitUntil("no file has the value", () -> findFileKinds().isEmpty());
        }
    }

    private void fillLog(String name) {
        for (long byteCount = 0; byteCount < LOG_BOUND_BYTES; byteCount += PADDING_BYTES) {
            putFan(name, PADDING_BYTES);
        }
    }

    private void putFan(String name, int paddingBytes) {
        runCommand(
                "call",
                "putFan",
                "{\"fanId\":1,\"name\":\"" + name + "\",\"padding\":\"" + "x".repeat(paddingBytes) + "\"}");
    }

    /** Returns the name prefixes of the files that contain ERASED_VALUE. It starts again if a node renames one meanwhile. */
    private Set<String> findFileKinds() throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("cluster"))) {
            Set<String> kinds = new TreeSet<>();
            List<Path> files = paths.filter(path -> !Files.isDirectory(path)).toList();
            for (Path file : files) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(ERASED_VALUE)) {
                    kinds.add(file.getFileName().toString().split("-", 2)[0]);
                }
            }
            return kinds;
        } catch (NoSuchFileException | UncheckedIOException _) {
            return findFileKinds();
        }
    }

    private Path getClusterFile() {
        return directory.resolve("cluster/cluster.json");
    }

    private void runCommand(String... arguments) {
        CommandRunner.runCommand(0, getClusterFile(), arguments);
    }
}
