package io.hotshard.storage.disk;

import io.hotshard.storage.files.DamagedFileException;
import java.io.EOFException;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits reads whose failure need not stop the replica, because they serve another one or a single call. */
public final class OptionalReads {
    private static final Logger LOGGER = LoggerFactory.getLogger(OptionalReads.class);

    private OptionalReads() {}

    /**
     * Is {@link Disk#submit}, except after a read error or damage. onReadError then runs on the shard thread
     * instead of onCompleted, and returns whether the replica continues.
     */
    public static <T> void submitRead(
            Disk disk, Disk.Queue queue, Disk.Task<T> read, Consumer<T> onCompleted, BooleanSupplier onReadError) {
        submitRead(disk, queue, read, onCompleted, onReadError, _ -> false);
    }

    /** Also runs onReadError after the exceptions that isToleratedDamage accepts. */
    public static <T> void submitRead(
            Disk disk,
            Disk.Queue queue,
            Disk.Task<T> read,
            Consumer<T> onCompleted,
            BooleanSupplier onReadError,
            Predicate<IOException> isToleratedDamage) {
        Disk.Task<Runnable> task = files -> {
            try {
                T result = read.run(files);
                return () -> onCompleted.accept(result);
            } catch (IOException error) {
                if (!isReadFailure(error) && !isToleratedDamage.test(error)) {
                    throw error;
                }
                return () -> handleReadError(disk, queue, error, onReadError);
            }
        };
        disk.submit(queue, task, Runnable::run);
    }

    private static boolean isReadFailure(IOException error) {
        return error instanceof UnreadableFileException
                || error instanceof DamagedFileException
                || error instanceof EOFException;
    }

    private static void handleReadError(Disk disk, Disk.Queue queue, IOException error, BooleanSupplier onReadError) {
        if (onReadError.getAsBoolean()) {
            LOGGER.warn("The replica continues after a failed read: {}", error.getMessage());
            return;
        }
        Disk.Task<Boolean> failure = _ -> {
            throw error;
        };
        disk.submit(queue, failure, _ -> {});
    }
}
