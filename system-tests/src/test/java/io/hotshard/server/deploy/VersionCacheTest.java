package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.deploy.RetainedVersions.Entry;
import io.hotshard.server.deploy.VersionHistory.Version;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VersionCacheTest {
    private static final int VERSION_COUNT = 60;
    private static final long MAX_BYTES = 4 << 20;
    private static final Version RUNNING = new Version(null, new Blob(List.of()));

    private final Map<String, byte[]> partsByDigest = new ConcurrentHashMap<>();

    @AutoClose
    private final VersionCache cache = new VersionCache(this::readPart, MAX_BYTES);

    /** The version with resource "build" = N can have executed the timestamps up to N. */
    @BeforeEach
    void addVersions(@TempDir Path directory) throws IOException {
        Path jarFile = CounterJar.BASE.buildJar(directory);
        List<Entry> entries = new ArrayList<>();
        for (int index = 1; index <= VERSION_COUNT; index++) {
            try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
                Files.writeString(jar.getPath("build"), Integer.toString(index));
            }
            Blob blob = Blob.writeContent(
                    Files.readAllBytes(jarFile), part -> partsByDigest.put(Blob.computeDigest(part), part));
            entries.add(new Entry(new Version(blob, null), index, true));
        }
        cache.updateVersions(new RetainedVersions(entries, 0), Map.of(RUNNING, LoadedApplication.loadFile(null)));
    }

    @Test
    void visitsEveryVersionAndUnloadsTheirClasses() {
        List<WeakReference<ClassLoader>> loaders = new ArrayList<>();

        visitCatalogs(1, catalog -> loaders.add(new WeakReference<>(getLoader(catalog))));

        assertEquals(VERSION_COUNT, loaders.size());
        System.gc();
        long liveCount = loaders.stream().filter(loader -> loader.get() != null).count();
        assertTrue(0 < liveCount && liveCount < VERSION_COUNT / 3, "liveCount=" + liveCount);
    }

    @Test
    void visitsOnlyVersionsThatCanHaveExecutedIdAndReadsTheirResourcesAgain() throws IOException {
        List<Catalog> catalogs = new ArrayList<>();

        visitCatalogs(VERSION_COUNT, catalogs::add);

        assertEquals(1, catalogs.size());
        System.gc();
        try (InputStream build = getLoader(catalogs.getFirst()).getResourceAsStream("build")) {
            assertArrayEquals(Integer.toString(VERSION_COUNT).getBytes(StandardCharsets.UTF_8), build.readAllBytes());
        }
    }

    @Test
    void reportsUnknownOutcomeOnlyForIdsOfMissingJar() {
        partsByDigest.clear();

        visitCatalogs(VERSION_COUNT + 1, _ -> {});
        CompletionException failure =
                assertThrows(CompletionException.class, () -> visitCatalogs(VERSION_COUNT, _ -> {}));

        assertEquals(Outcome.UNKNOWN, ((HotshardException) failure.getCause()).getOutcome());
    }

    private void visitCatalogs(long idTimestampMs, Consumer<Catalog> visitor) {
        cache.visitCatalogs(cache.getSlot(RUNNING), idTimestampMs, visitor).join();
    }

    private byte[] readPart(String digest) throws IOException {
        byte[] part = partsByDigest.get(digest);
        if (part == null) {
            throw new IOException("no node has part " + digest);
        }
        return part;
    }

    private static ClassLoader getLoader(Catalog catalog) {
        return catalog.getFunctions().getFirst().getArgumentType().getClassLoader();
    }
}
