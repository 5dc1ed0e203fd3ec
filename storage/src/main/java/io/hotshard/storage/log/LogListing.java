package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * What the file names in a log's directory show.
 *
 * @param hasSegments false if another program has removed an open log's files or their directory
 * @param abandonedFileNames the files that {@link Log#keepSuffix} has written, and those that an emptied replica has kept
 */
public record LogListing(boolean hasSegments, List<String> abandonedFileNames) {
    /** Starts the name of each file that no replica reads, and that only an operator deletes. */
    public static final String ABANDONED_NAME_PREFIX = "abandoned-";

    /** Blocks. */
    public static LogListing readFrom(FileSystem files) throws IOException {
        try {
            List<String> names = files.listFiles();
            return new LogListing(
                    names.stream().anyMatch(LogFiles::isSegmentName),
                    names.stream()
                            .filter(name -> name.startsWith(ABANDONED_NAME_PREFIX))
                            .sorted()
                            .toList());
        } catch (NoSuchFileException _) {
            return new LogListing(false, List.of());
        }
    }

    /** Blocks. */
    public static List<String> listSegmentNames(FileSystem files) throws IOException {
        return files.listFiles().stream().filter(LogFiles::isSegmentName).toList();
    }

    /** Returns the files that {@link Log#keepSuffix} has written. */
    public List<String> listAbandonedSuffixNames() {
        return abandonedFileNames.stream()
                .filter(name -> name.startsWith(AbandonedSuffix.FILE_NAME_PREFIX))
                .toList();
    }
}
