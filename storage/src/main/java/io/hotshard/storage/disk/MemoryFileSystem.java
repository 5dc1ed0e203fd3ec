package io.hotshard.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A directory in memory that fails in the ways that {@link FileSystem} permits, reproducibly from a seed. It is for
 * tests and simulations, and for one thread at a time.
 */
public final class MemoryFileSystem implements FileSystem {
    /** Thrown by the operation that {@link #crashAfterOperations} selects, and by all later ones until a restart. */
    public static final class CrashException extends IOException {
        CrashException() {
            super("simulated crash");
        }
    }

    /** An injected fsync error, or a write beyond the capacity. */
    public static final class DeviceException extends IOException {
        DeviceException(String message) {
            super(message);
        }
    }

    private static final long NEVER = Long.MAX_VALUE;

    private final SplittableRandom random;
    private final SortedMap<String, MemoryFile> files = new TreeMap<>();
    private final SortedMap<String, MemoryFile> durableFiles = new TreeMap<>();
    private final List<Runnable> unsyncedDirectoryChanges = new ArrayList<>();
    private final List<MemoryFile> unreadableFiles = new ArrayList<>();
    private long capacityBytes = 1L << 40;
    private long operationCount;
    private long crashOperationCount = NEVER;
    private boolean crashed;
    private boolean creationNeedsSpace;
    private long syncsBeforeFailure = NEVER;
    private int restartCount;

    public MemoryFileSystem(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns how many creations, writes, truncations, renames, deletions and syncs have run. */
    public long getOperationCount() {
        return operationCount;
    }

    /** Lets allowedCount more of the operations that {@link #getOperationCount} counts run, and crashes at the next. */
    public void crashAfterOperations(long allowedCount) {
        crashOperationCount = operationCount + allowedCount;
    }

    /** Models a process restart: open files and a pending crash end, and unsynced data stays in the page cache. */
    public void restartProcess() {
        restartCount++;
        crashed = false;
        crashOperationCount = NEVER;
    }

    /** Restarts with a random subset of the unsynced sectors and directory changes. Sectors can also be torn. */
    public void losePower() {
        restartProcess();
        for (Runnable change : unsyncedDirectoryChanges) {
            if (random.nextBoolean()) {
                change.run();
            }
        }
        unsyncedDirectoryChanges.clear();
        files.clear();
        files.putAll(durableFiles);
        for (MemoryFile file : files.values()) {
            file.syncPartially(random);
            file.dropCache();
        }
    }

    /**
     * Lets allowedCount more file syncs succeed, and fails the next. As on Linux, part of that data then never reaches
     * the device, although reads may still return it and later syncs succeed.
     */
    public void failSyncAfter(long allowedCount) {
        syncsBeforeFailure = allowedCount;
    }

    public void cancelSyncFailure() {
        syncsBeforeFailure = NEVER;
    }

    /** Makes reads of this file fail, as a bad sector does. A later file with the same name is readable. */
    public void failReads(String name) throws NoSuchFileException {
        unreadableFiles.add(getFile(name));
    }

    public boolean hasReadFailures() {
        return !unreadableFiles.isEmpty();
    }

    public void cancelReadFailures() {
        unreadableFiles.clear();
    }

    /** Makes the creation of a file fail while no byte is usable, as on XFS, which allocates inodes from the free space. */
    public void failCreationsWhileFull() {
        creationNeedsSpace = true;
    }

    /** Makes writes fail that would raise the total size of the files above capacityBytes. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long getUsedBytes() {
        long usedBytes = 0;
        for (MemoryFile file : files.values()) {
            usedBytes += file.getSize();
        }
        return usedBytes;
    }

    public void flipBit(String name, long bitIndex) throws NoSuchFileException {
        getFile(name).flipBit(bitIndex);
    }

    /** Inverts one bit of a random file, unless all files are empty. */
    public void flipRandomBit() {
        List<MemoryFile> candidates =
                files.values().stream().filter(file -> file.getSize() > 0).toList();
        if (!candidates.isEmpty()) {
            MemoryFile file = candidates.get(random.nextInt(candidates.size()));
            file.flipBit(random.nextLong((long) file.getSize() * Byte.SIZE));
        }
    }

    /** Returns the content of every file by name, as a backup would read it. */
    public SortedMap<String, byte[]> copyFiles() {
        SortedMap<String, byte[]> copy = new TreeMap<>();
        files.forEach((name, file) -> copy.put(name, file.copyBytes()));
        return copy;
    }

    /** Restarts with exactly these files, all of them durable. An empty map models a new disk. */
    public void restoreFiles(Map<String, byte[]> contents) {
        restartProcess();
        unsyncedDirectoryChanges.clear();
        files.clear();
        contents.forEach((name, bytes) -> files.put(name, new MemoryFile(bytes)));
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    @Override
    public List<String> listFiles() throws IOException {
        checkRunning();
        return List.copyOf(files.keySet());
    }

    @Override
    public OpenFile createFile(String name) throws IOException {
        startOperation();
        MemoryFile existingFile = files.get(name);
        if (existingFile != null) {
            existingFile.truncate(0);
            return new Handle(name, existingFile);
        }
        if (creationNeedsSpace && getUsableBytes() == 0) {
            throw new DeviceException("No space left on device: " + name);
        }
        MemoryFile file = new MemoryFile(new byte[0]);
        files.put(name, file);
        unsyncedDirectoryChanges.add(() -> durableFiles.put(name, file));
        return new Handle(name, file);
    }

    @Override
    public OpenFile openFile(String name) throws IOException {
        checkRunning();
        return new Handle(name, getFile(name));
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
        startOperation();
        MemoryFile file = getFile(name);
        files.remove(name);
        files.put(newName, file);
        unsyncedDirectoryChanges.add(() -> {
            durableFiles.values().remove(file);
            durableFiles.put(newName, file);
        });
    }

    @Override
    public void deleteFile(String name) throws IOException {
        startOperation();
        MemoryFile file = getFile(name);
        files.remove(name);
        unsyncedDirectoryChanges.add(() -> durableFiles.remove(name, file));
    }

    @Override
    public void syncDirectory() throws IOException {
        startOperation();
        unsyncedDirectoryChanges.forEach(Runnable::run);
        unsyncedDirectoryChanges.clear();
    }

    @Override
    public long getUsableBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    private MemoryFile getFile(String name) throws NoSuchFileException {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private void startOperation() throws CrashException {
        crashed |= operationCount == crashOperationCount;
        checkRunning();
        operationCount++;
    }

    private void checkRunning() throws CrashException {
        if (crashed) {
            throw new CrashException();
        }
    }

    private final class Handle implements OpenFile {
        private final String name;
        private final MemoryFile file;
        private final int restartCountAtOpen = restartCount;
        private boolean closed;

        Handle(String name, MemoryFile file) {
            this.name = name;
            this.file = file;
        }

        @Override
        public long getSize() throws IOException {
            checkOpen();
            return file.getSize();
        }

        @Override
        public void read(long position, ByteBuffer destination) throws IOException {
            checkOpen();
            if (unreadableFiles.contains(file)) {
                throw new UnreadableFileException(name, new IOException("simulated read error"));
            }
            if (!destination.hasRemaining()) {
                return;
            }
            if (position + destination.remaining() > file.getSize()) {
                throw new EOFException(name + " ends at size=" + file.getSize());
            }
            file.read((int) position, destination);
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            checkOpen();
            startOperation();
            long growthBytes = position + source.remaining() - file.getSize();
            long excessBytes = growthBytes > 0 ? growthBytes - getUsableBytes() : 0;
            if (excessBytes <= 0) {
                file.write(Math.toIntExact(position), source);
                return;
            }
            if (excessBytes < source.remaining()) {
                file.write((int) position, source.slice(source.position(), source.remaining() - (int) excessBytes));
            }
            throw new DeviceException("No space left on device: " + name);
        }

        @Override
        public void truncate(long size) throws IOException {
            checkOpen();
            startOperation();
            file.truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() throws IOException {
            checkOpen();
            startOperation();
            if (syncsBeforeFailure-- > 0) {
                file.sync();
                return;
            }
            cancelSyncFailure();
            file.syncPartially(random);
            if (random.nextInt(4) == 0) {
                file.dropCache();
            }
            throw new DeviceException("Input/output error in fsync: " + name);
        }

        @Override
        public void close() {
            closed = true;
        }

        private void checkOpen() throws IOException {
            checkRunning();
            if (closed || restartCountAtOpen != restartCount) {
                throw new ClosedChannelException();
            }
        }
    }
}
