package io.hotshard.storage.checkpoint;

import io.hotshard.storage.files.SharedFile;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A checkpoint whose contents are known, with the reference counts of its files. */
record Checkpoint(
        LogPosition startPosition,
        LogPosition endPosition,
        long resultsIndex,
        byte[] metadata,
        List<RowsFile> rowsFiles,
        List<ResultFile> resultFiles) {

    /** Returns the checkpoint that manifest describes, stored in files in the order of {@link Manifest#listFiles}. */
    static Checkpoint create(Manifest manifest, List<SharedFile> files) {
        List<RowsFile> rowsFiles = new ArrayList<>();
        for (Manifest.FileEntry entry : manifest.rowsEntries()) {
            rowsFiles.add(new RowsFile(files.get(rowsFiles.size()), entry.digest()));
        }
        List<ResultFile> resultFiles = new ArrayList<>();
        for (Manifest.ResultEntry entry : manifest.resultEntries()) {
            resultFiles.add(new ResultFile(files.get(rowsFiles.size() + resultFiles.size()), entry.descriptor()));
        }
        return new Checkpoint(
                manifest.startPosition(),
                manifest.endPosition(),
                manifest.resultsIndex(),
                manifest.metadata(),
                rowsFiles,
                resultFiles);
    }

    /** Reads only immutable state, so a disk task may call it. */
    Manifest createManifest() {
        List<Manifest.ResultEntry> resultEntries = resultFiles.stream()
                .map(file -> new Manifest.ResultEntry(file.getFile().getName(), file.getDescriptor()))
                .toList();
        List<Manifest.FileEntry> rowsEntries = rowsFiles.stream()
                .map(file -> new Manifest.FileEntry(file.file().getName(), file.digest()))
                .toList();
        return new Manifest(startPosition, endPosition, resultsIndex, metadata, rowsEntries, resultEntries);
    }

    /** Returns this checkpoint without the result files whose request IDs are all older than timestampMs. */
    Checkpoint withResultsFrom(long timestampMs) {
        List<ResultFile> remainingFiles = resultFiles.stream()
                .filter(file -> file.getDescriptor().maxTimestampMs() >= timestampMs)
                .toList();
        return new Checkpoint(startPosition, endPosition, resultsIndex, metadata, rowsFiles, remainingFiles);
    }

    Checkpoint withResultCopies(Map<ResultFile, ResultFile> copiesBySource) {
        List<ResultFile> files = resultFiles.stream()
                .map(file -> copiesBySource.getOrDefault(file, file))
                .toList();
        return new Checkpoint(startPosition, endPosition, resultsIndex, metadata, rowsFiles, files);
    }

    long estimateManifestBytes() {
        return metadata.length + (long) (rowsFiles.size() + resultFiles.size()) * Manifest.ESTIMATED_ENTRY_BYTES;
    }

    long computeRowsFileBytes() {
        return rowsFiles.stream().mapToLong(file -> file.digest().sizeBytes()).sum();
    }

    long computeSizeBytes() {
        return computeRowsFileBytes()
                + resultFiles.stream()
                        .mapToLong(file -> file.getDescriptor().digest().sizeBytes())
                        .sum();
    }

    void retainFiles() {
        rowsFiles.forEach(file -> file.file().retain());
        resultFiles.forEach(file -> file.getFile().retain());
    }

    void releaseFiles() {
        rowsFiles.forEach(file -> file.file().release());
        resultFiles.forEach(file -> file.getFile().release());
    }
}
