package io.hotshard.storage.disk;

import static io.hotshard.storage.NativeAllocator.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The files of an existing local directory. Interrupting a thread closes the file that it is using. */
public final class LocalFileSystem implements FileSystem {
    public static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private final Path directory;
    private final Set<OpenOption> openOptions;

    public LocalFileSystem(Path directory) {
        this(directory, Set.of(READ, WRITE));
    }

    private LocalFileSystem(Path directory, Set<OpenOption> openOptions) {
        this.directory = directory;
        this.openOptions = openOptions;
    }

    /** Returns a file system whose {@link #openFile} needs no write permission. */
    public static LocalFileSystem openForReading(Path directory) {
        return new LocalFileSystem(directory, Set.of(READ));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public OpenFile createFile(String name) throws IOException {
        Path path = directory.resolve(name);
        return new LocalFile(path, FileChannel.open(path, Set.of(CREATE, TRUNCATE_EXISTING, READ, WRITE), OWNER_ONLY));
    }

    @Override
    public OpenFile openFile(String name) throws IOException {
        Path path = directory.resolve(name);
        return new LocalFile(path, FileChannel.open(path, openOptions));
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
        Files.move(directory.resolve(name), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.delete(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    public void evictFromCache(String name) {
        KernelPageCache.evictFile(directory.resolve(name));
    }

    @Override
    public long getUsableBytes() {
        // One statvfs call; Files.getFileStore would also parse the mount table.
        return directory.toFile().getUsableSpace();
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /**
     * Keeps write-once files from growing the kernel's page cache. A virtual machine's first use of a page is a fault on its
     * host, which makes a write several times as costly. See journal/design/page-cache.md.
     */
    private static final class KernelPageCache {
        private static final int O_RDONLY_CLOEXEC = 0x80000;
        private static final int POSIX_FADV_DONTNEED = 4;

        private static final MethodHandle OPEN =
                linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        private static final MethodHandle FADVISE =
                linkFunction("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

        private KernelPageCache() {}

        /** Frees the clean pages of path. A failure costs only speed, and is ignored. */
        static void evictFile(Path path) {
            try (Arena arena = Arena.ofConfined()) {
                int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
                if (descriptor >= 0) {
                    FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                    CLOSE.invokeExact(descriptor);
                }
            } catch (Throwable e) {
                throw new IllegalStateException("posix_fadvise failed for path=" + path, e);
            }
        }
    }

    private record LocalFile(Path path, FileChannel channel) implements OpenFile {
        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, ByteBuffer destination) throws IOException {
            while (destination.hasRemaining()) {
                int byteCount = readPart(position, destination);
                if (byteCount < 0) {
                    throw new EOFException(path + " ends before position=" + position);
                }
                position += byteCount;
            }
        }

        private int readPart(long position, ByteBuffer destination) throws IOException {
            try {
                return channel.read(destination, position);
            } catch (ClosedChannelException e) {
                throw e;
            } catch (IOException e) {
                throw new UnreadableFileException(path.toString(), e);
            }
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            while (source.hasRemaining()) {
                position += channel.write(source, position);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            // This is fdatasync, which also persists a changed file size.
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
