package io.hotshard.storage.checkpoint;

import io.hotshard.storage.files.FileDigest;
import io.hotshard.storage.files.SharedFile;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultFile;
import java.util.ArrayList;
import java.util.List;

/** A checkpoint whose contents are known, with the reference counts of its files. */
record Checkpoint(
        LogPosition startPosition,
        LogPosition endPosition,
        byte[] metadata,
        SharedFile rowsFile,
        FileDigest rowsDigest,
        List<ResultFile> resultFiles) {

    /** Returns the checkpoint that manifest describes, stored in files in the order of {@link Manifest#listFiles}. */
    static Checkpoint create(Manifest manifest, List<SharedFile> files) {
        List<ResultFile> resultFiles = new ArrayList<>();
        for (Manifest.ResultEntry entry : manifest.resultEntries()) {
            resultFiles.add(new ResultFile(files.get(1 + resultFiles.size()), entry.descriptor()));
        }
        return new Checkpoint(
                manifest.startPosition(),
                manifest.endPosition(),
                manifest.metadata(),
                files.getFirst(),
                manifest.rowsDigest(),
                resultFiles);
    }

    /** Reads only immutable state, so a disk task may call it. */
    Manifest createManifest() {
        List<Manifest.ResultEntry> resultEntries = resultFiles.stream()
                .map(file -> new Manifest.ResultEntry(file.getFile().getName(), file.getDescriptor()))
                .toList();
        return new Manifest(startPosition, endPosition, metadata, rowsFile.getName(), rowsDigest, resultEntries);
    }

    /** Returns this checkpoint without the result files whose request IDs are all older than timestampMs. */
    Checkpoint withResultsFrom(long timestampMs) {
        List<ResultFile> remainingFiles = resultFiles.stream()
                .filter(file -> file.getDescriptor().maxTimestampMs() >= timestampMs)
                .toList();
        return new Checkpoint(startPosition, endPosition, metadata, rowsFile, rowsDigest, remainingFiles);
    }

    long computeSizeBytes() {
        return rowsDigest.sizeBytes()
                + resultFiles.stream()
                        .mapToLong(file -> file.getDescriptor().digest().sizeBytes())
                        .sum();
    }

    void retainFiles() {
        rowsFile.retain();
        resultFiles.forEach(file -> file.getFile().retain());
    }

    void releaseFiles() {
        rowsFile.release();
        resultFiles.forEach(file -> file.getFile().release());
    }
}
