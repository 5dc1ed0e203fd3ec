package io.hotshard.storage.log;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.FileSystem.OpenFile;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class SegmentScannerTest {
    private static final int RECORD_END_OFFSET = 100;
    private static final int MAX_CALL_COUNT = 1000;

    /** A replica that is opening seals its last segment while the node's agent reads that log. */
    @Test
    void failsIfTheFileIsTruncatedDuringTheScan() throws IOException {
        try (OpenFile file = new MemoryFileSystem(1).createFile("segment")) {
            file.write(0, ByteBuffer.allocate(3 * SegmentScanner.BUFFER_BYTES));
            AtomicInteger callCount = new AtomicInteger();
            OpenFile truncatingFile = (OpenFile) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {OpenFile.class}, (_, method, arguments) -> {
                        assertTrue(callCount.incrementAndGet() < MAX_CALL_COUNT, "the scan does not end");
                        Object result = method.invoke(file, arguments);
                        if (method.getName().equals("read")) {
                            file.truncate(RECORD_END_OFFSET);
                        }
                        return result;
                    });

            assertThrows(
                    EOFException.class,
                    () -> new SegmentScanner().hasGroupAfter(truncatingFile, RECORD_END_OFFSET, _ -> true));
        }
    }
}
