package io.hotshard.cluster.agent;

import io.hotshard.storage.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the agent's file work in order. A failure, such as a full disk, only delays that work. */
final class FileTasks {
    @FunctionalInterface
    interface Work {
        void run() throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(FileTasks.class);

    private final Disk disk;

    FileTasks(Disk disk) {
        this.disk = disk;
    }

    /** Runs repair, and passes the disk's free space to onMeasured, on the agent's thread. A disk that fails has none. */
    void measureUsableBytes(Work repair, LongConsumer onMeasured) {
        AtomicLong usableBytes = new AtomicLong();
        submitWork(
                "check the agent's disk",
                () -> {
                    usableBytes.set(disk.getFileSystem().getUsableBytes());
                    repair.run();
                },
                _ -> onMeasured.accept(usableBytes.get()));
    }

    /** Runs work, and then tells onFinished, on the agent's thread, whether it succeeded. */
    void submitWork(String description, Work work, Consumer<Boolean> onFinished) {
        disk.submit(
                Disk.Queue.BACKGROUND,
                _ -> {
                    try {
                        work.run();
                        return true;
                    } catch (IOException | UncheckedIOException | DirectoryIteratorException e) {
                        LOGGER.warn("Cannot {}: {}", description, e.toString());
                        return false;
                    }
                },
                onFinished);
    }
}
