package io.hotshard.storage.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a failed fsync, the page cache can drop the last group between two reads of a recovery. */
final class LogRereadTest {
    private static final int PAYLOAD_BYTES = 2 * LogFiles.PAGE_BYTES;
    private static final int SEGMENT_BYTES = 2 * PAYLOAD_BYTES;

    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private boolean wasGroupRead;

    @Test
    void rewritesVerifiedBytesOfLastGroup() throws IOException {
        SegmentedLog.format(files, new byte[] {1});
        ManualDisk disk = new ManualDisk(files);
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, LogScenario.SECRET);
        byte[] payload = new byte[PAYLOAD_BYTES];
        Arrays.fill(payload, (byte) 1);
        LogEntry entry = new LogEntry(1, 1, 7, payload);
        log.append(entry);
        log.flush();
        disk.runUntilIdle();

        assertEquals(
                1,
                LogRecovery.recoverLog(createEvictingFileSystem(), false)
                        .index()
                        .getLastIndex());

        files.losePower();
        ManualDisk reopenedDisk = new ManualDisk(files);
        SegmentedLog reopenedLog = SegmentedLog.open(reopenedDisk, SEGMENT_BYTES, LogScenario.SECRET);
        assertFalse(reopenedLog.wasDamaged());
        assertEquals(List.of(LogScenario.describeEntry(entry)), LogScenario.readAllEntries(reopenedLog, reopenedDisk));
    }

    private FileSystem createEvictingFileSystem() {
        return (FileSystem) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileSystem.class}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(files, arguments);
                        return result instanceof OpenFile file ? new EvictingFile(file) : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    /** Returns the bytes after the page of a segment's header once, and zeros in every later read. */
    private final class EvictingFile implements OpenFile {
        private final OpenFile file;

        EvictingFile(OpenFile file) {
            this.file = file;
        }

        @Override
        public void read(long position, ByteBuffer destination) throws IOException {
            int startIndex = destination.position();
            file.read(position, destination);
            long groupIndex = startIndex + Math.max(0, LogFiles.PAGE_BYTES - position);
            boolean hasGroupBytes = false;
            for (int index = (int) groupIndex; index < destination.position(); index++) {
                hasGroupBytes |= destination.get(index) != 0;
                if (wasGroupRead) {
                    destination.put(index, (byte) 0);
                }
            }
            wasGroupRead |= hasGroupBytes;
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            file.write(position, source);
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
