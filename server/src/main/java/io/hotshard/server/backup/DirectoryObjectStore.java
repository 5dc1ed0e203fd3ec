package io.hotshard.server.backup;

import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.cluster.archive.UnreadableObjectException;
import io.hotshard.server.admin.Location;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.PrivateFiles;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Keeps each object in a file. The file system must support hard links. */
public final class DirectoryObjectStore implements ObjectStore {
    private static final String TEMPORARY_DIRECTORY = "incomplete-objects";
    private static final Duration MAX_TEMPORARY_FILE_AGE = Duration.ofHours(1);

    private final Path root;
    private final AtomicBoolean hasCreatedObject = new AtomicBoolean();

    /** The directories whose entries in their parents this process has synced. */
    private final Set<Path> syncedDirectories = ConcurrentHashMap.newKeySet();

    public DirectoryObjectStore(Path root) {
        this.root = root.toAbsolutePath().normalize();
    }

    @Override
    public Location getLocation() {
        return new Location(root.toString(), null);
    }

    /** Unlike a rename, a link fails if its name exists. */
    @Override
    public boolean createObject(String name, byte[] content) throws IOException {
        return writeObject(name, content, false);
    }

    @Override
    public void replaceObject(String name, byte[] content) throws IOException {
        writeObject(name, content, true);
    }

    private boolean writeObject(String name, byte[] content, boolean replacesObject) throws IOException {
        if (!hasCreatedObject.getAndSet(true)) {
            deleteStaleTemporaryFiles();
        }
        Path file = root.resolve(name);
        Path temporaryFile =
                root.resolve(TEMPORARY_DIRECTORY).resolve(UUID.randomUUID().toString());
        for (Path directory : List.of(temporaryFile.getParent(), file.getParent())) {
            if (!Files.isDirectory(directory)) {
                PrivateFiles.createDirectories(directory);
            }
        }
        syncAncestors(Objects.requireNonNull(file.getParent()));
        try (FileChannel channel = PrivateFiles.openFile(temporaryFile)) {
            Channels.newOutputStream(channel).write(content);
            channel.force(false);
            if (replacesObject) {
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.createLink(file, temporaryFile);
            }
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        } finally {
            Files.deleteIfExists(temporaryFile);
            ConfigFiles.syncPath(Objects.requireNonNull(file.getParent()));
        }
    }

    /** An interrupted process can have created directory, or a parent of it within root, without a sync. */
    private void syncAncestors(Path directory) throws IOException {
        if (directory.getNameCount() > root.getNameCount() && !syncedDirectories.contains(directory)) {
            Path parent = Objects.requireNonNull(directory.getParent());
            syncAncestors(parent);
            ConfigFiles.syncPath(parent);
            syncedDirectories.add(directory);
        }
    }

    @Override
    public byte @Nullable [] readObject(String name, int offset, int maxLength) throws IOException {
        try (FileChannel channel = FileChannel.open(root.resolve(name))) {
            byte[] bytes = new byte[Math.clamp(channel.size() - offset, 0, maxLength)];
            new DataInputStream(Channels.newInputStream(channel.position(offset))).readFully(bytes);
            return bytes;
        } catch (NoSuchFileException _) {
            return null;
        } catch (ClosedByInterruptException | AccessDeniedException e) {
            throw e;
        } catch (IOException e) {
            throw new UnreadableObjectException(name, "of the archive " + root + " is unreadable: " + e);
        }
    }

    @Override
    public List<String> listNames(String directory) throws IOException {
        try {
            return new LocalFileSystem(root.resolve(directory)).listFiles();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void deleteObject(String name) throws IOException {
        Path file = root.resolve(name);
        Files.deleteIfExists(file);
        try {
            Files.deleteIfExists(file.getParent());
        } catch (DirectoryNotEmptyException _) {
            // The deletion of its last object removes it.
        }
    }

    /** Deletes the files that killed workers have left. */
    private void deleteStaleTemporaryFiles() throws IOException {
        long maxTimeMs = System.currentTimeMillis() - MAX_TEMPORARY_FILE_AGE.toMillis();
        for (String name : listNames(TEMPORARY_DIRECTORY)) {
            Path file = root.resolve(TEMPORARY_DIRECTORY).resolve(name);
            if (file.toFile().lastModified() < maxTimeMs) {
                Files.deleteIfExists(file);
            }
        }
    }
}
