package io.hotshard.storage.checkpoint;

import io.hotshard.storage.files.FileDigest;
import io.hotshard.storage.files.SharedFile;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultFile;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Produces the files of one local checkpoint, and owns one reference to each. Shard thread only. */
final class CheckpointWriter {
    private final LogPosition startPosition;
    private final long resultsIndex;
    private final byte[] metadata;
    private final List<RowsFile> baseFiles;
    private final @Nullable ChangedRows changes;
    private final SharedFile rowsFile;
    private final RowCopier rowCopier;
    private final List<ResultFile> resultFiles;
    /** The last entry whose effects the copied rows can include. */
    private LogPosition endPosition;

    private boolean isEndCommitted;
    private final RowStore rows;
    private long maxRowBytes;

    /** With changes, which it takes over, it writes an increment to baseFiles. */
    CheckpointWriter(
            LogPosition startPosition,
            LogPosition appliedPosition,
            byte[] metadata,
            RowStore rows,
            List<RowsFile> baseFiles,
            @Nullable ChangedRows changes,
            SharedFile rowsFile,
            List<ResultFile> resultFiles,
            CopySizes sizes) {
        this.startPosition = startPosition;
        this.endPosition = appliedPosition;
        this.resultsIndex = appliedPosition.index();
        this.metadata = metadata;
        this.rowsFile = rowsFile;
        this.rowCopier = new RowCopier(rows, changes, !baseFiles.isEmpty(), rowsFile, sizes);
        this.baseFiles = baseFiles;
        this.changes = changes;
        baseFiles.forEach(file -> file.file().retain());
        this.resultFiles = resultFiles;
        this.rows = rows;
    }

    /** Copies some rows. Returns whether another call could make progress at once. */
    boolean advance(LogPosition appliedPosition, long commitIndex) {
        if (rowCopier.canCopy()) {
            rowCopier.copyNextRows();
            endPosition = appliedPosition;
            maxRowBytes = Math.max(maxRowBytes, rows.getUsedBytes());
        }
        isEndCommitted |= rowCopier.isScanComplete() && commitIndex >= endPosition.index();
        return rowCopier.canCopy();
    }

    long getCopiedBytes() {
        return rowCopier.getCopiedBytes();
    }

    long getWrittenBytes() {
        return rowCopier.getWrittenBytes();
    }

    /** Returns the highest row memory during the copy. */
    long getMaxRowBytes() {
        return maxRowBytes;
    }

    SharedFile getRowsFile() {
        return rowsFile;
    }

    boolean isEndCommitted() {
        return isEndCommitted;
    }

    /** Returns the checkpoint, which takes over the references, or null if it cannot be published yet. */
    @Nullable
    Checkpoint pollCheckpoint() {
        FileDigest rowsDigest = rowCopier.getDigest();
        if (!isEndCommitted || rowsDigest == null || !resultFiles.stream().allMatch(ResultFile::isWritten)) {
            return null;
        }
        freeMemory();
        List<RowsFile> rowsFiles = new ArrayList<>(baseFiles);
        rowsFiles.add(new RowsFile(rowsFile, rowsDigest));
        return new Checkpoint(startPosition, endPosition, resultsIndex, metadata, rowsFiles, resultFiles);
    }

    void freeMemory() {
        if (changes != null) {
            changes.close();
        }
    }

    void discardFiles() {
        freeMemory();
        baseFiles.forEach(file -> file.file().release());
        rowsFile.release();
        resultFiles.forEach(file -> file.getFile().release());
    }
}
