package io.hotshard.server.warmup;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the files of a warm-up, which share the real node's disk. An application's calls can store any amount.
 *
 * @param minUsableDiskBytes the real node's setting
 */
record ScratchSpaceLimit(Path directory, long minUsableDiskBytes) {
    static final long MAX_DIRECTORY_BYTES = 256L << 20;

    /** Returns why the warm-up must end, or null. */
    @Nullable
    String describeExcess() {
        // Unlike those of Files, these methods tolerate files that are deleted meanwhile.
        long usedBytes = measureBytes(directory.toFile());
        if (usedBytes > MAX_DIRECTORY_BYTES) {
            return "its files take usedBytes=" + usedBytes;
        }
        long usableBytes =
                directory.toAbsolutePath().resolveSibling("").toFile().getUsableSpace();
        return usableBytes - minUsableDiskBytes < MAX_DIRECTORY_BYTES
                ? "the disk has only usableBytes=" + usableBytes
                : null;
    }

    private static long measureBytes(File file) {
        return file.isDirectory()
                ? Arrays.stream(Objects.requireNonNullElse(file.listFiles(), new File[0]))
                        .mapToLong(ScratchSpaceLimit::measureBytes)
                        .sum()
                : file.length();
    }
}
