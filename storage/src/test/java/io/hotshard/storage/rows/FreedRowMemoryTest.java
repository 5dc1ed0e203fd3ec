package io.hotshard.storage.rows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Counts the resident pages of one allocator's blocks, so the rest of the process has no effect. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
@SuppressWarnings("restricted")
final class FreedRowMemoryTest {
    private static final int PAGE_BYTES = 4096;
    private static final long TOTAL_BYTES = 64L << 20;
    private static final long TOLERATED_GAP_BYTES = 8L << 20;
    private static final int SMALL_ROW_BYTES = 4_000;
    private static final int LARGE_ROW_BYTES = 20_000;
    private static final int UNMOVABLE_ROW_BYTES = BlockAllocator.MAX_MEDIUM_BYTES + 1;
    private static final String NODE_OPTIONS_PATH = "../server/src/main/resources/server.jvm-options";
    private static final Duration TRIM_TIMEOUT = Duration.ofSeconds(60);

    private final Set<Long> writtenPages = new HashSet<>();

    @Test
    void holdsLittleMoreThanUsedBytesAfterLargeRowsReplaceSmallOnes() throws Throwable {
        try (BlockAllocator allocator = new BlockAllocator()) {
            allocateBlocks(allocator, SMALL_ROW_BYTES, TOTAL_BYTES)
                    .forEach(block -> allocator.free(block, SMALL_ROW_BYTES));
            allocateBlocks(allocator, LARGE_ROW_BYTES, TOTAL_BYTES);

            long residentBytes = countResidentBytes();

            assertTrue(
                    residentBytes <= 1.2 * allocator.getUsedBytes(),
                    "residentBytes=" + residentBytes + " with usedBytes=" + allocator.getUsedBytes());
        }
    }

    @Test
    void holdsLittleMoreThanUsedBytesAfterScatteredDeletionsOfLargeRows() throws Throwable {
        assertGapsAreBounded(LARGE_ROW_BYTES, TOTAL_BYTES);
    }

    @Test
    void holdsLittleMoreThanUsedBytesAfterScatteredDeletionsOfUnmovableRows() throws Throwable {
        assertGapsAreBounded(UNMOVABLE_ROW_BYTES, 4 * TOTAL_BYTES);
    }

    @Test
    void returnsGapsBetweenLargeRowsWithOnlyTheJvmOptionsOfNode() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + NODE_OPTIONS_PATH,
                        "-XX:-AlwaysPreTouch",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FreedRowMemoryTest.class.getName())
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertEquals(0, process.waitFor(), output);
        } finally {
            process.destroyForcibly();
        }
    }

    /** Waits for the JVM's periodic trim. A fifth of 1 GiB stays in use, of which TOLERATED_GAP_BYTES is only 4%. */
    public static void main(String[] arguments) throws Throwable {
        FreedRowMemoryTest test = new FreedRowMemoryTest();
        try (BlockAllocator allocator = new BlockAllocator()) {
            test.createGaps(allocator, UNMOVABLE_ROW_BYTES, 16 * TOTAL_BYTES);
            long deadlineNs = System.nanoTime() + TRIM_TIMEOUT.toNanos();
            while (test.countResidentBytes() > computeMaxResidentBytes(allocator)
                    && System.nanoTime() - deadlineNs < 0) {
                Thread.sleep(500);
            }
            test.assertResidentBytesAreBounded(allocator);
        }
    }

    @Test
    void holdsLittleMoreThanUsedBytesAfterScatteredDeletionsOfRowsJustAboveSlabLimit() throws Throwable {
        assertGapsAreBounded(BlockAllocator.MAX_SMALL_BYTES + 100, 4 * TOTAL_BYTES);
    }

    private void assertGapsAreBounded(int blockBytes, long totalBytes) throws Throwable {
        try (BlockAllocator allocator = new BlockAllocator()) {
            createGaps(allocator, blockBytes, totalBytes);
            // A node's JVM does this periodically; see TrimNativeHeapInterval in server.jvm-options.
            NativeAllocator.trimFreeMemory();
            assertResidentBytesAreBounded(allocator);
        }
    }

    /** Allocates totalBytes in blocks of blockBytes, and frees four of every five. */
    private void createGaps(BlockAllocator allocator, int blockBytes, long totalBytes) {
        List<Long> blocks = allocateBlocks(allocator, blockBytes, totalBytes);
        for (int index = 0; index < blocks.size(); index++) {
            if (index % 5 != 0) {
                allocator.free(blocks.get(index), blockBytes);
            }
        }
        for (int index = 0; index < blocks.size(); index += 5) {
            touchPages(allocator.compactBlock(blocks.get(index), blockBytes), blockBytes);
        }
    }

    private void assertResidentBytesAreBounded(BlockAllocator allocator) throws Throwable {
        long residentBytes = countResidentBytes();
        assertTrue(
                residentBytes <= computeMaxResidentBytes(allocator),
                "residentBytes=" + residentBytes + " with usedBytes=" + allocator.getUsedBytes());
    }

    private static double computeMaxResidentBytes(BlockAllocator allocator) {
        return 1.2 * allocator.getUsedBytes() + TOLERATED_GAP_BYTES;
    }

    private List<Long> allocateBlocks(BlockAllocator allocator, int blockBytes, long totalBytes) {
        List<Long> blocks = new ArrayList<>();
        while (blocks.size() < totalBytes / blockBytes) {
            long block = allocator.allocate(blockBytes);
            blocks.add(block);
            touchPages(block, blockBytes);
        }
        return blocks;
    }

    private void touchPages(long block, int blockBytes) {
        for (long page = block & -PAGE_BYTES; page < block + blockBytes; page += PAGE_BYTES) {
            NativeMemory.setUnsignedByte(Math.max(page, block), 1);
            writtenPages.add(page);
        }
    }

    private long countResidentBytes() throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle mincore = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("mincore"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));
        long residentBytes = 0;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment flags = arena.allocate(1);
            for (long page : writtenPages) {
                // mincore fails for a page that is no longer mapped.
                int status = (int) mincore.invokeExact(page, (long) PAGE_BYTES, flags);
                residentBytes += status == 0 && (flags.get(JAVA_BYTE, 0) & 1) != 0 ? PAGE_BYTES : 0;
            }
        }
        return residentBytes;
    }
}
