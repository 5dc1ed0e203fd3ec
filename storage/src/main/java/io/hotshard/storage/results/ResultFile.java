package io.hotshard.storage.results;

import io.hotshard.storage.files.SharedFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result file, which may still be waiting to be written. Shard thread only, except for {@link #setFailedRead}. */
public final class ResultFile {
    /** A file counts as damaged after this many successive read errors, or after one wrong checksum. */
    private static final int MAX_READ_ERROR_COUNT = 10;

    private final SharedFile file;
    private @Nullable ResultFileDescriptor descriptor;
    /** The latest filter to which all of this file's keys were added. */
    private @Nullable KeyFilter filter;

    /** Selectors that select none of this file's results. */
    private List<ResultSelector> appliedSelectors = List.of();

    private volatile boolean hasFailedRead;

    // The findings of ResultFileVerifier since it last found this file intact.
    private int readErrorCount;
    private boolean hasWrongChecksum;

    /** descriptor is null if the file is not written yet. */
    public ResultFile(SharedFile file, @Nullable ResultFileDescriptor descriptor) {
        this.file = file;
        this.descriptor = descriptor;
    }

    public SharedFile getFile() {
        return file;
    }

    /** Returns whether the file's content is synced. Its directory entry may not be. */
    public boolean isWritten() {
        return descriptor != null;
    }

    public ResultFileDescriptor getDescriptor() {
        if (descriptor == null) {
            throw new IllegalStateException("file=" + file.getName() + " is not written yet");
        }
        return descriptor;
    }

    /** Returns whether a read has failed since {@link ResultFileVerifier} last found this file intact. */
    public boolean hasFailedRead() {
        return hasFailedRead;
    }

    public void setFailedRead(boolean hasFailedRead) {
        this.hasFailedRead = hasFailedRead;
    }

    public int getReadErrorCount() {
        return readErrorCount;
    }

    public boolean hasWrongChecksum() {
        return hasWrongChecksum;
    }

    public boolean isDamaged() {
        return hasWrongChecksum || readErrorCount >= MAX_READ_ERROR_COUNT;
    }

    void recordVerification(ResultFileVerifier.Outcome outcome) {
        hasFailedRead = outcome != ResultFileVerifier.Outcome.INTACT;
        hasWrongChecksum = outcome == ResultFileVerifier.Outcome.DAMAGED;
        readErrorCount = hasFailedRead ? readErrorCount + 1 : 0;
    }

    boolean isInFilter(@Nullable KeyFilter currentFilter) {
        return filter != null && filter == currentFilter;
    }

    void setFilter(@Nullable KeyFilter newFilter) {
        filter = newFilter;
    }

    List<ResultSelector> getAppliedSelectors() {
        return appliedSelectors;
    }

    void setAppliedSelectors(List<ResultSelector> selectors) {
        appliedSelectors = selectors;
    }

    /** Returns the file that has those results of this one that resultFilter keeps. */
    ResultFile describeCopy(SharedFile copyFile, ResultFileDescriptor copyDescriptor, ResultFilter resultFilter) {
        ResultFile copy = new ResultFile(copyFile, copyDescriptor);
        copy.filter = filter;
        copy.appliedSelectors = resultFilter.selectors();
        return copy;
    }

    void markWritten(ResultFileDescriptor writtenDescriptor) {
        descriptor = writtenDescriptor;
    }
}
