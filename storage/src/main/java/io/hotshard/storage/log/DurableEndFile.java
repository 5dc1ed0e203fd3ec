package io.hotshard.storage.log;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Records how far the log is durable, so that damage to its last group differs from a torn write. Log queue only.
 *
 * <pre>
 * int CRC32C of the remainder, int version, long segment sequence, int end offset
 * </pre>
 *
 * The file is overwritten in place. If that write is torn, the group that it describes proves all earlier ones durable.
 */
final class DurableEndFile {
    static final String NAME = "durable-end";

    private static final int FORMAT_VERSION = 1;
    private static final int FILE_BYTES = 3 * Integer.BYTES + Long.BYTES;

    record End(long sequence, int offset) {
        boolean isAfter(End other) {
            return sequence != other.sequence ? sequence > other.sequence : offset > other.offset;
        }
    }

    private @Nullable OpenFile file;

    /** Returns the recorded end, or null if the file is absent or damaged. */
    static @Nullable End readEnd(FileSystem files) throws IOException {
        if (!files.listFiles().contains(NAME)) {
            return null;
        }
        ByteBuffer bytes = LogFiles.readPrefix(files, NAME, LogFiles.PAGE_BYTES);
        if (bytes.limit() < FILE_BYTES || bytes.getInt() != LogRecord.computeChecksum(bytes)) {
            return null;
        }
        UnsupportedFormatException.checkVersion(NAME, bytes.getInt(), FORMAT_VERSION, FORMAT_VERSION);
        return new End(bytes.getLong(), bytes.getInt());
    }

    /** The log must be durable through end. */
    void writeEnd(FileSystem files, End end) throws IOException {
        if (file == null) {
            // A full disk might not return the space of a truncated file.
            file = files.listFiles().contains(NAME) ? files.openFile(NAME) : files.createFile(NAME);
            files.syncDirectory();
        }
        ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
        bytes.putInt(0).putInt(FORMAT_VERSION).putLong(end.sequence()).putInt(end.offset());
        bytes.putInt(0, LogRecord.computeChecksum(bytes.position(Integer.BYTES)));
        file.write(0, bytes.rewind());
        file.sync();
    }

    void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
