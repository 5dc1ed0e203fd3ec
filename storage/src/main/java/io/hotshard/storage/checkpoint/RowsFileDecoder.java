package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowLoader;
import io.hotshard.storage.rows.RowStore;
import org.jspecify.annotations.Nullable;

/**
 * Builds a row store from the bytes of a rows file and its increments, in pieces of any size. Thread-safe, so that a transfer can be
 * aborted while a disk task decodes.
 */
final class RowsFileDecoder implements AutoCloseable {
    private final OffHeapRowStore rows = new OffHeapRowStore();
    private final RowLoader loader = rows.startLoading();
    private final RowBlock block = RowBlock.createForReading();
    private final RowBlock.RowSink sink;
    private String fileName;
    private boolean isIncrement;
    private long blockIndex;
    private @Nullable DamagedFileException damage;
    private @Nullable UnsupportedFormatException versionError;
    private boolean ownsRows = true;

    /** Unless storesRows, the decoder only verifies the blocks. */
    RowsFileDecoder(String fileName, boolean storesRows) {
        this.fileName = fileName;
        this.sink = storesRows ? this::storeRow : (_, _, _, _, _, _, _, _) -> {};
    }

    /** Decodes the first length bytes of source. It ignores them after an invalid block or {@link #close}. */
    synchronized void decodeBytes(byte[] source, int length) {
        try {
            for (int offset = 0; offset < length && ownsRows && damage == null && versionError == null; ) {
                offset += block.receiveBytes(source, offset, length - offset);
                if (block.decodeIfComplete(fileName, blockIndex, sink)) {
                    blockIndex++;
                }
            }
        } catch (DamagedFileException e) {
            damage = e;
        } catch (UnsupportedFormatException e) {
            versionError = e;
        }
    }

    /** Ends the current file, and continues with an increment. */
    synchronized void startIncrement(String incrementFileName) {
        if (damage == null && block.getSizeBytes() > 0) {
            damage = createTruncationError();
        }
        if (ownsRows) {
            finishLoading();
        }
        isIncrement = true;
        fileName = incrementFileName;
        blockIndex = 0;
    }

    private void storeRow(
            long partitionHash,
            int tableId,
            long firstKey,
            long secondKey,
            byte[] value,
            int offset,
            int length,
            boolean isRun) {
        if (isIncrement && isRun) {
            rows.delete(partitionHash, tableId, firstKey, secondKey, null);
        } else if (isIncrement) {
            rows.put(partitionHash, tableId, firstKey, secondKey, value, offset, length, null);
        } else if (isRun) {
            loader.appendRun(partitionHash, tableId, firstKey, secondKey, value, offset, length);
        } else {
            loader.appendRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
        }
    }

    private void finishLoading() {
        if (!isIncrement) {
            loader.finishLoading();
        }
    }

    private DamagedFileException createTruncationError() {
        return new DamagedFileException(fileName, "it ends within blockIndex=" + blockIndex);
    }

    /**
     * Throws unless the bytes so far were intact, whole blocks of a supported version. The caller verifies the file's
     * digest first, because only that tells another version from a damaged version field.
     */
    synchronized void verifyBlocks() throws DamagedFileException {
        if (versionError != null) {
            throw versionError;
        }
        if (damage != null) {
            throw damage;
        }
        if (block.getSizeBytes() > 0) {
            throw createTruncationError();
        }
    }

    /** Hands the store to the caller, who has verified the file. */
    synchronized RowStore takeRows() {
        finishLoading();
        ownsRows = false;
        return rows;
    }

    /** Frees the store unless it was taken. */
    @Override
    public synchronized void close() {
        if (ownsRows) {
            ownsRows = false;
            rows.close();
        }
    }
}
