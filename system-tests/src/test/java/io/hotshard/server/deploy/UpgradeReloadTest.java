package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts the jar parts that new writes read after an upgrade from a1e7bf5d, whose jars exceed the version cache. */
final class UpgradeReloadTest {
    private static final int VERSION_COUNT = 10;
    private static final int WRITE_COUNT = 3;
    private static final long MAX_CACHE_BYTES = 1 << 20;
    private static final long UPGRADE_MS = 1_800_000_000_000L;
    private static final long MAX_ID_LEAD_MS = TimeUnit.SECONDS.toMillis(60);
    private static final long RETENTION_MS = TimeUnit.HOURS.toMillis(24);
    private static final Version RUNNING = new Version(null, new Blob(List.of()));

    private final Map<String, byte[]> partsByDigest = new ConcurrentHashMap<>();
    private final AtomicInteger partReadCount = new AtomicInteger();

    @AutoClose
    private final VersionCache cache = new VersionCache(this::readPart, MAX_CACHE_BYTES);

    @Test
    void reloadsNoEarlierJarForNewWrites(@TempDir Path directory) throws IOException {
        RetainedVersions retained = RetainedVersions.convertHistory(createHistory(directory))
                .limitConvertedEntries(UPGRADE_MS)
                .closeEntries(Set.of(RUNNING), UPGRADE_MS + MAX_ID_LEAD_MS, UPGRADE_MS - RETENTION_MS);
        cache.updateVersions(retained, Map.of(RUNNING, LoadedApplication.loadFile(null)));
        // The first write may load each jar once.
        visitCatalogs(UPGRADE_MS);
        partReadCount.set(0);

        for (int index = 1; index <= WRITE_COUNT; index++) {
            visitCatalogs(UPGRADE_MS + index);
        }

        assertEquals(0, partReadCount.get(), "jar parts read for writeCount=" + WRITE_COUNT);
    }

    /** Returns a history of deployed jars that were last used 1 to VERSION_COUNT hours before UPGRADE_MS. */
    private VersionHistory createHistory(Path directory) throws IOException {
        Path jarFile = CounterJar.BASE.buildJar(directory);
        VersionHistory history = VersionHistory.EMPTY;
        for (int ageHours = VERSION_COUNT; ageHours > 0; ageHours--) {
            try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
                Files.writeString(jar.getPath("build"), Integer.toString(ageHours));
            }
            Blob blob = Blob.writeContent(
                    Files.readAllBytes(jarFile), part -> partsByDigest.put(Blob.computeDigest(part), part));
            long lastUseMs = UPGRADE_MS - TimeUnit.HOURS.toMillis(ageHours);
            history = history.recordUse(List.of(new Version(blob, null)), lastUseMs, RETENTION_MS);
        }
        return history;
    }

    private void visitCatalogs(long idTimestampMs) {
        cache.visitCatalogs(cache.getSlot(RUNNING), idTimestampMs, _ -> {}).join();
    }

    private byte[] readPart(String digest) {
        partReadCount.incrementAndGet();
        return partsByDigest.get(digest);
    }
}
