package io.hotshard.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Blocking, thread-safe access to the files of one replica's directory. Writes survive a power loss only after
 * {@link OpenFile#sync}; creations, renames and deletions only after {@link #syncDirectory}.
 */
public interface FileSystem {
    /** An open file with positional access. */
    interface OpenFile extends AutoCloseable {
        long getSize() throws IOException;

        /** Fills the remainder of destination, or throws EOFException or {@link UnreadableFileException}. */
        void read(long position, ByteBuffer destination) throws IOException;

        /** Writes the remainder of source. */
        void write(long position, ByteBuffer source) throws IOException;

        void truncate(long size) throws IOException;

        void sync() throws IOException;

        @Override
        void close() throws IOException;
    }

    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Creates an empty file, replacing any with this name. */
    OpenFile createFile(String name) throws IOException;

    OpenFile openFile(String name) throws IOException;

    /** Renames atomically, replacing any file named newName. */
    void renameFile(String name, String newName) throws IOException;

    void deleteFile(String name) throws IOException;

    default void deleteDurablyIfExists(String name) throws IOException {
        if (listFiles().contains(name)) {
            deleteFile(name);
            syncDirectory();
        }
    }

    void syncDirectory() throws IOException;

    /** Advises that a file will probably not be read soon, so that its cached pages can be reused. It need not exist. */
    default void evictFromCache(String name) {}

    long getUsableBytes() throws IOException;
}
