package io.hotshard.server.backup;

import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.PrivateFiles;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/** The directory of a backup in progress, which no other backup can write to. */
public record BackupDirectory(FileSystem files, FileChannel lockFile) implements AutoCloseable {
    /** It is never deleted, since two processes could then lock different files of this name. */
    private static final String LOCK_FILE_NAME = "lock";

    /** Creates directory if necessary. Throws unless it is empty and no other backup has it. */
    public static BackupDirectory lockEmptyDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        FileSystem files = new LocalFileSystem(directory);
        requireEmpty(files, directory);
        BackupDirectory locked = new BackupDirectory(files, PrivateFiles.openFile(directory.resolve(LOCK_FILE_NAME)));
        try {
            if (!locked.tryLock()) {
                throw new ConfigurationException(
                        "another backup is writing to " + directory + "; give each backup a directory of its own");
            }
            // Another backup can have ended since the first check.
            requireEmpty(files, directory);
            return locked;
        } catch (IOException | RuntimeException e) {
            locked.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private boolean tryLock() throws IOException {
        try {
            return lockFile.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static void requireEmpty(FileSystem files, Path directory) throws IOException {
        if (!files.listFiles().stream().allMatch(LOCK_FILE_NAME::equals)) {
            throw new ConfigurationException(directory + " is not empty; give each backup a directory of its own");
        }
    }
}
