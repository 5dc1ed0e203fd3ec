package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** Names and reads the log's files. A segment file's number is only an identity; its header gives its order. */
final class LogFiles {
    static final int PAGE_BYTES = 4096;

    /** With less usable space, a file system can refuse even a small file. */
    static final int MIN_USABLE_BYTES = 1024 * 1024;

    private static final String SEGMENT_PREFIX = "log-";
    private static final Pattern SEGMENT_NAME = Pattern.compile(SEGMENT_PREFIX + "[0-9]{1,18}");

    /** FileChannel reads into the heap through a native buffer of the same size, which its thread then retains. */
    private static final int MAX_READ_BYTES = 1024 * 1024;

    private LogFiles() {}

    static boolean isSegmentName(String fileName) {
        return SEGMENT_NAME.matcher(fileName).matches();
    }

    static String formatSegmentName(long fileNumber) {
        return SEGMENT_PREFIX + fileNumber;
    }

    static long parseFileNumber(String segmentName) {
        return Long.parseLong(segmentName.substring(SEGMENT_PREFIX.length()));
    }

    static ByteBuffer readPrefix(FileSystem files, String fileName, int maxBytes) throws IOException {
        try (OpenFile file = files.openFile(fileName)) {
            return readRange(file, 0, (int) Math.min(file.getSize(), maxBytes));
        }
    }

    static ByteBuffer readRange(OpenFile file, int startOffset, int endOffset) throws IOException {
        return fillBuffer(file, startOffset, ByteBuffer.allocate(endOffset - startOffset));
    }

    /** Reads into bytes up to its limit, without moving its position, and returns it. */
    static ByteBuffer fillBuffer(OpenFile file, int startOffset, ByteBuffer bytes) throws IOException {
        for (int start = 0; start < bytes.limit(); start += MAX_READ_BYTES) {
            file.read((long) startOffset + start, bytes.slice(start, Math.min(MAX_READ_BYTES, bytes.limit() - start)));
        }
        return bytes;
    }
}
