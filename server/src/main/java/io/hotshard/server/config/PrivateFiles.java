package io.hotshard.server.config;

import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** Creates files and directories that only their owner can access, whatever the umask. */
public final class PrivateFiles {
    private static final int STICKY_BIT = 1 << 9;
    private static final Set<PosixFilePermission> OWNER_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    private PrivateFiles() {}

    /** Creates directory and its missing ancestors, and makes the entry of each durable. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(parent)) {
            createDirectories(parent);
        }
        Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
        // Also if directory existed, since the process that created it may have crashed before this sync.
        syncEntry(directory);
    }

    /** Makes the entry of directory durable, unless its parent can only be traversed, so that another user has created it. */
    public static void syncEntry(Path directory) throws IOException {
        Path parent = directory.resolve("..");
        if (Files.isReadable(parent) || Files.isWritable(parent)) {
            ConfigFiles.syncPath(parent);
        }
    }

    /** Opens file for writing, and creates it if it is absent. */
    public static FileChannel openFile(Path file) throws IOException {
        return FileChannel.open(
                file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), LocalFileSystem.OWNER_ONLY);
    }

    /** Returns whether directory is meant for all users, as /tmp is. */
    public static boolean isSharedDirectory(Path directory) throws IOException {
        return ((int) Files.getAttribute(directory, "unix:mode") & STICKY_BIT) != 0;
    }

    /** Removes the permissions of the group and of others from path. */
    public static void restrictPath(Path path) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
        if (permissions.retainAll(OWNER_PERMISSIONS)) {
            Files.setPosixFilePermissions(path, permissions);
        }
    }

    /** Applies {@link #restrictPath} to root and everything in it. */
    public static void restrictTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                restrictPath(path);
            }
        }
    }
}
