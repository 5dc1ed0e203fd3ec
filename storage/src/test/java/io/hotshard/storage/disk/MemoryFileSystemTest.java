package io.hotshard.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The fault tests of other classes are only as strict as these behaviors. */
class MemoryFileSystemTest {
    private static final int SEED_COUNT = 300;

    @Test
    void keepsDropsOrTearsAnUnsyncedWrite() throws IOException {
        Set<String> contents = new TreeSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            MemoryFileSystem files = createFiles(seed);
            writeText(files.openFile("a"), "NW");
            files.losePower();
            contents.add(readText(files));
        }
        assertEquals(Set.of("old", "Nld", "NWd"), contents);
    }

    @Test
    void keepsAnySubsetOfUnsyncedDirectoryChanges() throws IOException {
        Set<String> listings = new TreeSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            MemoryFileSystem files = createFiles(seed);
            files.createFile("c").sync();
            files.renameFile("a", "b");
            files.losePower();
            listings.add(String.join("", files.listFiles()));
        }
        assertEquals(Set.of("a", "b", "ac", "bc"), listings);
    }

    @Test
    void losesReadableDataAfterAFailedSync() throws IOException {
        Set<List<String>> contentsBeforeAndAfter = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            MemoryFileSystem files = createFiles(seed);
            OpenFile file = files.openFile("a");
            writeText(file, "NEW");
            files.failSyncAfter(0);
            assertThrows(IOException.class, file::sync);
            file.sync();
            String contentBefore = readText(files);
            files.losePower();
            contentsBeforeAndAfter.add(List.of(contentBefore, readText(files)));
        }
        assertTrue(contentsBeforeAndAfter.contains(List.of("NEW", "old")));
    }

    @Test
    void failsEveryOperationFromTheCrashUntilARestart() throws IOException {
        MemoryFileSystem files = createFiles(1);
        files.crashAfterOperations(1);
        writeText(files.openFile("a"), "NEW");
        assertThrows(MemoryFileSystem.CrashException.class, files::syncDirectory);
        assertThrows(MemoryFileSystem.CrashException.class, files::listFiles);
        files.restartProcess();
        assertEquals("NEW", readText(files));
    }

    @Test
    void writesOnlyUpToTheCapacity() throws IOException {
        MemoryFileSystem files = createFiles(1);
        files.setCapacityBytes(5);
        assertThrows(IOException.class, () -> writeText(files.openFile("a"), "1234567"));
        assertEquals("12345", readText(files));
    }

    private static MemoryFileSystem createFiles(long seed) {
        MemoryFileSystem files = new MemoryFileSystem(seed);
        files.restoreFiles(Map.of("a", "old".getBytes(US_ASCII)));
        return files;
    }

    private static void writeText(OpenFile file, String text) throws IOException {
        file.write(0, ByteBuffer.wrap(text.getBytes(US_ASCII)));
    }

    private static String readText(MemoryFileSystem files) {
        return new String(files.copyFiles().get("a"), US_ASCII);
    }
}
