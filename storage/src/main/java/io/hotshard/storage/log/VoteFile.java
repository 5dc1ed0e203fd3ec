package io.hotshard.storage.log;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The file that holds the hard state: a CRC32C of the remainder, a version, a flag and the state.
 *
 * @param logDamaged whether entries or a checkpoint were discarded after hardState was saved
 */
record VoteFile(byte[] hardState, boolean logDamaged) {
    static final int MAX_HARD_STATE_BYTES = 256;

    static final String NAME = "vote";
    private static final String TEMPORARY_NAME = "vote.tmp";
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = Integer.BYTES + Integer.BYTES + Byte.BYTES;

    /** The limit for all versions, so that a longer file of a later one passes its checksum. */
    private static final int MAX_FILE_BYTES = 1 << 20;

    VoteFile {
        if (hardState.length > MAX_HARD_STATE_BYTES) {
            throw new IllegalArgumentException(
                    "hardState has length=" + hardState.length + ", above the limit of " + MAX_HARD_STATE_BYTES);
        }
    }

    /** Returns the file's content, or null if it is absent or damaged. */
    static @Nullable VoteFile read(FileSystem files) throws IOException {
        if (!files.listFiles().contains(NAME)) {
            return null;
        }
        ByteBuffer bytes = LogFiles.readPrefix(files, NAME, MAX_FILE_BYTES);
        if (bytes.limit() < HEADER_BYTES || bytes.getInt() != LogRecord.computeChecksum(bytes)) {
            return null;
        }
        UnsupportedFormatException.checkVersion(NAME, bytes.getInt(), FORMAT_VERSION, FORMAT_VERSION);
        boolean logDamaged = bytes.get() != 0;
        byte[] hardState = new byte[bytes.remaining()];
        bytes.get(hardState);
        return new VoteFile(hardState, logDamaged);
    }

    /** Replaces the file atomically and durably. On a full disk, it overwrites a file of the same size instead. */
    void write(FileSystem files) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + hardState.length);
        bytes.putInt(0).putInt(FORMAT_VERSION).put((byte) (logDamaged ? 1 : 0)).put(hardState);
        bytes.putInt(0, LogRecord.computeChecksum(bytes.position(Integer.BYTES)));
        try (OpenFile file = files.createFile(TEMPORARY_NAME)) {
            file.write(0, bytes.rewind());
            file.sync();
        } catch (IOException e) {
            if (files.getUsableBytes() < LogFiles.MIN_USABLE_BYTES && tryOverwriteFile(files, bytes.rewind())) {
                return;
            }
            throw e;
        }
        files.renameFile(TEMPORARY_NAME, NAME);
        files.syncDirectory();
    }

    /** The file fits in one sector. If a device tears that, the checksum fails, and the replica counts as damaged. */
    private static boolean tryOverwriteFile(FileSystem files, ByteBuffer bytes) throws IOException {
        if (!files.listFiles().contains(NAME)) {
            return false;
        }
        try (OpenFile file = files.openFile(NAME)) {
            if (file.getSize() != bytes.remaining()) {
                return false;
            }
            file.write(0, bytes);
            file.sync();
            return true;
        }
    }
}
