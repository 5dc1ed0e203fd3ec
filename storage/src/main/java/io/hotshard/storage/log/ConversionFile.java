package io.hotshard.storage.log;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the segments that one compaction retains. It is durable before the compaction, and deleted after the conversions,
 * so a recovery can complete those. It holds a CRC32C of the remainder, a version and the conversions.
 */
record ConversionFile(String name, List<SegmentConversion> conversions) {
    private static final String NAME_PREFIX = "retaining-";
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** conversions must not be empty. */
    ConversionFile(List<SegmentConversion> conversions) {
        this(NAME_PREFIX + conversions.getFirst().sequence(), conversions);
    }

    static boolean isFileName(String fileName) {
        return fileName.startsWith(NAME_PREFIX);
    }

    /**
     * Converts the listed segments that still have their files, and deletes all lists. The caller syncs the directory.
     *
     * @param compactedFileNames the segment files that are durably no part of the log
     */
    static void completeConversions(FileSystem files, List<String> compactedFileNames) throws IOException {
        List<String> remainingNames = new ArrayList<>(compactedFileNames);
        for (String fileName : files.listFiles()) {
            if (!isFileName(fileName)) {
                continue;
            }
            for (SegmentConversion conversion : readConversions(files, fileName)) {
                SegmentHeader header = remainingNames.contains(conversion.sourceName())
                        ? SegmentHeader.read(files, conversion.sourceName())
                        : null;
                if (header != null && header.sequence() == conversion.sequence()) {
                    conversion.convertFile(files);
                    remainingNames.remove(conversion.sourceName());
                }
            }
            files.deleteFile(fileName);
        }
    }

    void write(FileSystem files) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES
                + conversions.stream()
                        .mapToInt(SegmentConversion::getEncodedBytes)
                        .sum());
        bytes.putInt(0).putInt(FORMAT_VERSION);
        conversions.forEach(conversion -> conversion.encode(bytes));
        bytes.putInt(0, LogRecord.computeChecksum(bytes.position(Integer.BYTES)));
        try (OpenFile file = files.createFile(name)) {
            file.write(0, bytes.rewind());
            file.sync();
        }
        files.syncDirectory();
    }

    /** Returns none for a torn or damaged file. */
    private static List<SegmentConversion> readConversions(FileSystem files, String fileName) throws IOException {
        ByteBuffer bytes = LogFiles.readPrefix(files, fileName, Integer.MAX_VALUE);
        List<SegmentConversion> conversions = new ArrayList<>();
        if (bytes.limit() >= HEADER_BYTES && bytes.getInt() == LogRecord.computeChecksum(bytes)) {
            UnsupportedFormatException.checkVersion(fileName, bytes.getInt(), FORMAT_VERSION, FORMAT_VERSION);
            while (bytes.hasRemaining()) {
                conversions.add(SegmentConversion.decode(bytes));
            }
        }
        return conversions;
    }
}
