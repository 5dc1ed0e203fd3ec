package io.hotshard.storage.log;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The end of a log that a recovery removes although it can be committed. Its file has one byte for the format's version,
 * and then a {@link LogRecord} for each entry. No replica reads or deletes it.
 *
 * @param reads return the entries in order
 */
record AbandonedSuffix(long firstIndex, LogPosition lastPosition, List<Disk.Task<List<LogEntry>>> reads) {
    /** Bounds all of a replica's files together. A file also takes at most a sixteenth of the usable disk space. */
    static final int MAX_TOTAL_BYTES = 64 << 20;

    static final String FILE_NAME_PREFIX = LogListing.ABANDONED_NAME_PREFIX + "log-";

    private static final Logger LOGGER = LoggerFactory.getLogger(AbandonedSuffix.class);
    private static final byte FORMAT_VERSION = 1;

    static String formatFileName(long firstIndex, LogPosition lastPosition) {
        return FILE_NAME_PREFIX + lastPosition.term() + "-" + firstIndex + "-" + lastPosition.index();
    }

    /** Writes as many entries as fit, durably. It replaces the file of an attempt that a crash has interrupted. Blocks. */
    void writeFile(FileSystem files) throws IOException {
        String fileName = formatFileName(firstIndex, lastPosition);
        int entryCount;
        try (OpenFile file = files.createFile(fileName)) {
            entryCount = writeEntries(files, file, computeMaxFileBytes(files));
            file.sync();
        }
        files.syncDirectory();
        LOGGER.warn(
                "The shard has resumed without this replica's entries from index={} through {}, which are possibly"
                        + " committed; entryCount={} of them are kept as {} in {}",
                firstIndex,
                lastPosition,
                entryCount,
                fileName,
                files);
    }

    private static long computeMaxFileBytes(FileSystem files) throws IOException {
        long remainingBytes = MAX_TOTAL_BYTES;
        for (String name : LogListing.readFrom(files).listAbandonedSuffixNames()) {
            try (OpenFile file = files.openFile(name)) {
                remainingBytes -= file.getSize();
            }
        }
        return Math.min(remainingBytes, files.getUsableBytes() / 16);
    }

    /** Returns the number of entries written. */
    private int writeEntries(FileSystem files, OpenFile file, long maxBytes) throws IOException {
        file.write(0, ByteBuffer.wrap(new byte[] {FORMAT_VERSION}));
        int offset = Byte.BYTES;
        int entryCount = 0;
        for (Disk.Task<List<LogEntry>> read : reads) {
            for (LogEntry entry : read.run(files)) {
                LogPosition position = new LogPosition(entry.term(), entry.index());
                LogRecord record = new LogRecord(
                        LogRecord.Kind.ENTRY,
                        0,
                        offset,
                        false,
                        position,
                        entry.type(),
                        ByteBuffer.wrap(entry.payload()));
                if (record.getEndOffset() > maxBytes) {
                    return entryCount;
                }
                ByteBuffer bytes = ByteBuffer.allocate(record.getEndOffset() - offset);
                record.writeHeader(bytes);
                file.write(offset, bytes.put(entry.payload()).flip());
                offset = record.getEndOffset();
                entryCount++;
            }
        }
        return entryCount;
    }
}
