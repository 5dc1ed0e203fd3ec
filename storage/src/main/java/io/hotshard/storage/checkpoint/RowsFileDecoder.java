package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowLoader;
import io.hotshard.storage.rows.RowStore;
import org.jspecify.annotations.Nullable;

/**
 * Builds a row store from the bytes of a rows file, in pieces of any size. Thread-safe, so that a transfer can be
 * aborted while a disk task decodes.
 */
final class RowsFileDecoder implements AutoCloseable {
    private final String fileName;
    private final OffHeapRowStore rows = new OffHeapRowStore();
    private final RowLoader loader = rows.startLoading();
    private final RowBlock block = RowBlock.createForReading();
    private long blockIndex;
    private @Nullable DamagedFileException damage;
    private @Nullable UnsupportedFormatException versionError;
    private boolean ownsRows = true;

    RowsFileDecoder(String fileName) {
        this.fileName = fileName;
    }

    /** Decodes the first length bytes of source. It ignores them after an invalid block or {@link #close}. */
    synchronized void decodeBytes(byte[] source, int length) {
        try {
            for (int offset = 0; offset < length && ownsRows && damage == null && versionError == null; ) {
                offset += block.receiveBytes(source, offset, length - offset);
                if (block.decodeIfComplete(fileName, blockIndex, loader)) {
                    blockIndex++;
                }
            }
        } catch (DamagedFileException e) {
            damage = e;
        } catch (UnsupportedFormatException e) {
            versionError = e;
        }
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
            throw new DamagedFileException(fileName, "it ends within blockIndex=" + blockIndex);
        }
    }

    /** Hands the store to the caller, who has verified the file. */
    synchronized RowStore takeRows() {
        loader.finishLoading();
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
