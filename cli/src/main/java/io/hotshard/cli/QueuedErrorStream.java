package io.hotshard.cli;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's error output, which holds its log. A thread of its own writes it, so a collector that stops reading costs
 * lines, and never blocks an event loop. Thread-safe.
 */
final class QueuedErrorStream extends OutputStream {
    static final int MAX_QUEUED_BYTES = 1 << 20;

    /** A writer waits this long for an idle collector, so that a line normally survives a kill directly after it. */
    private static final Duration WRITE_TIMEOUT = Duration.ofMillis(5);

    private static final Duration EXIT_TIMEOUT = Duration.ofMillis(500);

    private static volatile @Nullable QueuedErrorStream installed;

    private final PrintStream target;
    private final ByteArrayOutputStream queue = new ByteArrayOutputStream();
    private long droppedByteCount;
    private boolean writing;

    private QueuedErrorStream(PrintStream target) {
        this.target = target;
    }

    static QueuedErrorStream startStream(PrintStream target) {
        QueuedErrorStream stream = new QueuedErrorStream(target);
        Thread.ofPlatform().name("log-writer").daemon().start(stream::writeQueuedBytes);
        return stream;
    }

    /** Replaces System.err, and also System.out, to which an application can print on an event loop. */
    static void installStream() {
        QueuedErrorStream stream = startStream(System.err);
        installed = stream;
        System.setErr(stream.createPrintStream());
        System.setOut(System.err);
    }

    /** The result ignores close(), since an application must not end the log. */
    PrintStream createPrintStream() {
        return new PrintStream(this, false, StandardCharsets.UTF_8) {
            @Override
            public void close() {}
        };
    }

    /** Gives the installed stream, if there is one, a short time to write what it has queued. */
    static void waitBeforeExit() {
        QueuedErrorStream stream = installed;
        if (stream != null) {
            stream.waitUntilIdle(EXIT_TIMEOUT);
        }
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (droppedByteCount > 0 || queue.size() + length > MAX_QUEUED_BYTES) {
            droppedByteCount += length;
        } else {
            boolean wasIdle = isIdle();
            queue.write(bytes, offset, length);
            notifyAll();
            waitUntilIdle(wasIdle ? WRITE_TIMEOUT : Duration.ZERO);
        }
    }

    synchronized void waitUntilIdle(Duration timeout) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        try {
            while (!isIdle() && deadlineNs - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isIdle() {
        return !writing && queue.size() == 0;
    }

    private void writeQueuedBytes() {
        try {
            while (true) {
                target.writeBytes(takeQueuedBytes());
                target.flush();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] takeQueuedBytes() throws InterruptedException {
        writing = false;
        notifyAll();
        while (queue.size() == 0 && droppedByteCount == 0) {
            wait();
        }
        if (droppedByteCount > 0) {
            String notice = "\nThe log was not read in time; droppedByteCount=" + droppedByteCount + "\n";
            queue.writeBytes(notice.getBytes(StandardCharsets.UTF_8));
            droppedByteCount = 0;
        }
        writing = true;
        byte[] bytes = queue.toByteArray();
        queue.reset();
        return bytes;
    }
}
