package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileAppender;
import io.hotshard.storage.files.FileDigest;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultFileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Names the files of a checkpoint. Integers and strings are encoded as by {@link ByteWriter}.
 *
 * <pre>
 * manifest:   int CRC32C of all later bytes, int magic, int version, position start, position end,
 *             varint metadataLength, metadata,
 *             string rowsFileName, digest, varint resultFileCount, resultFile[resultFileCount],
 *             from version 3 on: varint resultsIndex, varint incrementCount, (string name, digest)[incrementCount]
 * position:   varint term, varint index
 * digest:     varint sizeBytes, int CRC32C
 * resultFile: string name, digest, varint minTimestampMs, varint maxTimestampMs, long hashSeed, varint blockCount
 * </pre>
 *
 * The first of rowsEntries is the rows file. The others are its increments, which are applied in order. The result
 * files hold the results through resultsIndex, which exceeds the start only after an increment.
 */
record Manifest(
        LogPosition startPosition,
        LogPosition endPosition,
        long resultsIndex,
        byte[] metadata,
        List<FileEntry> rowsEntries,
        List<ResultEntry> resultEntries) {
    static final String FILE_NAME = "checkpoint";
    static final String TEMPORARY_FILE_NAME = "checkpoint.tmp";
    static final int MAX_BYTES = 256 << 20;
    static final int ESTIMATED_ENTRY_BYTES = 64;
    private static final int MAGIC = 0x50435348; // "HSCP"
    private static final int FIRST_VERSION = 2;
    private static final int VERSION = 3;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    record ResultEntry(String fileName, ResultFileDescriptor descriptor) {}

    record FileEntry(String fileName, FileDigest digest) {}

    static Manifest read(FileSystem files) throws IOException {
        try (FileSystem.OpenFile file = files.openFile(FILE_NAME)) {
            if (file.getSize() > MAX_BYTES) {
                throw new DamagedFileException(FILE_NAME, "sizeBytes=" + file.getSize() + " exceeds " + MAX_BYTES);
            }
            byte[] bytes = new byte[(int) file.getSize()];
            file.read(0, ByteBuffer.wrap(bytes));
            return decode(bytes);
        }
    }

    /** An intact manifest of another version is not damage; it throws UnsupportedFormatException. */
    static Manifest decode(byte[] bytes) throws IOException {
        ByteReader input = new ByteReader(bytes);
        if (bytes.length < HEADER_BYTES
                || input.readInt() != computeChecksum(bytes, bytes.length)
                || input.readInt() != MAGIC) {
            throw new DamagedFileException(FILE_NAME, "checksum or magic mismatch with sizeBytes=" + bytes.length);
        }
        int version = input.readInt();
        UnsupportedFormatException.checkVersion(FILE_NAME, version, FIRST_VERSION, VERSION);
        LogPosition startPosition = readPosition(input);
        LogPosition endPosition = readPosition(input);
        byte[] metadata = input.readBytes(input.readLength());
        List<FileEntry> rowsEntries = new ArrayList<>(List.of(readFileEntry(input)));
        List<ResultEntry> resultEntries = readResultEntries(input);
        long resultsIndex = version == FIRST_VERSION ? startPosition.index() : input.readVarLong();
        for (int remainingCount = version == FIRST_VERSION ? 0 : input.readLength();
                remainingCount > 0;
                remainingCount--) {
            rowsEntries.add(readFileEntry(input));
        }
        return new Manifest(startPosition, endPosition, resultsIndex, metadata, rowsEntries, resultEntries);
    }

    byte[] encode() {
        ByteWriter output = new ByteWriter();
        int checksumOffset = output.reserveBytes(Integer.BYTES);
        output.writeInt(MAGIC);
        output.writeInt(VERSION);
        writePosition(startPosition, output);
        writePosition(endPosition, output);
        output.writeVarLong(metadata.length);
        output.writeBytes(metadata);
        writeFileEntry(rowsEntries.getFirst(), output);
        output.writeVarLong(resultEntries.size());
        resultEntries.forEach(entry -> writeResultEntry(entry, output));
        output.writeVarLong(resultsIndex);
        output.writeVarLong(rowsEntries.size() - 1);
        rowsEntries.stream().skip(1).forEach(entry -> writeFileEntry(entry, output));
        output.setInt(checksumOffset, computeChecksum(output.getArray(), output.getLength()));
        return output.toByteArray();
    }

    /** Durably and atomically replaces the previous manifest. The content of the named files must be synced. */
    void publish(FileSystem files) throws IOException {
        byte[] bytes = encode();
        new FileAppender(TEMPORARY_FILE_NAME).append(files, bytes, bytes.length);
        files.syncDirectory();
        files.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
        files.syncDirectory();
        MissingManifest.deleteDiscardMarker(files);
    }

    /** Returns the rows files and then the result files. */
    List<FileEntry> listFiles() {
        List<FileEntry> entries = new ArrayList<>(rowsEntries);
        resultEntries.forEach(entry ->
                entries.add(new FileEntry(entry.fileName(), entry.descriptor().digest())));
        return entries;
    }

    private static int computeChecksum(byte[] bytes, int length) {
        return BlockChecksum.compute(0, bytes, Integer.BYTES, length - Integer.BYTES);
    }

    private static void writeFileEntry(FileEntry entry, ByteWriter output) {
        output.writeString(entry.fileName());
        writeDigest(entry.digest(), output);
    }

    private static FileEntry readFileEntry(ByteReader input) {
        return new FileEntry(input.readString(), readDigest(input));
    }

    private static void writeResultEntry(ResultEntry entry, ByteWriter output) {
        ResultFileDescriptor descriptor = entry.descriptor();
        output.writeString(entry.fileName());
        writeDigest(descriptor.digest(), output);
        output.writeVarLong(descriptor.minTimestampMs());
        output.writeVarLong(descriptor.maxTimestampMs());
        output.writeLong(descriptor.hashSeed());
        output.writeVarLong(descriptor.blockCount());
    }

    private static List<ResultEntry> readResultEntries(ByteReader input) {
        List<ResultEntry> entries = new ArrayList<>();
        for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
            String fileName = input.readString();
            ResultFileDescriptor descriptor = new ResultFileDescriptor(
                    readDigest(input), input.readVarLong(), input.readVarLong(), input.readLong(), input.readVarInt());
            entries.add(new ResultEntry(fileName, descriptor));
        }
        return entries;
    }

    private static void writePosition(LogPosition position, ByteWriter output) {
        output.writeVarLong(position.term());
        output.writeVarLong(position.index());
    }

    private static LogPosition readPosition(ByteReader input) {
        return new LogPosition(input.readVarLong(), input.readVarLong());
    }

    private static void writeDigest(FileDigest digest, ByteWriter output) {
        output.writeVarLong(digest.sizeBytes());
        output.writeInt(digest.checksum());
    }

    private static FileDigest readDigest(ByteReader input) {
        return new FileDigest(input.readVarLong(), input.readInt());
    }
}
