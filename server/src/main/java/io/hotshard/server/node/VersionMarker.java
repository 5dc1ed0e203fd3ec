package io.hotshard.server.node;

import io.hotshard.server.config.ConfigFiles;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An empty file whose name holds the cluster version of a data directory. No stored format is later than that version. */
record VersionMarker(Path directory) {
    private static final String NAME_PREFIX = "cluster-version-";
    private static final Pattern NAME = Pattern.compile(NAME_PREFIX + "([0-9]{1,9})");

    /** Returns nothing for an absent or empty directory, or one from before release 0.4.0. */
    OptionalInt findVersion() throws IOException {
        if (!Files.isDirectory(directory)) {
            return OptionalInt.empty();
        }
        return new LocalFileSystem(directory)
                .listFiles().stream()
                        .map(NAME::matcher)
                        .filter(Matcher::matches)
                        .mapToInt(matcher -> Integer.parseInt(matcher.group(1)))
                        .max();
    }

    /** Durably raises the version. It renames an existing marker, because a full disk can refuse a new file. */
    void raiseVersion(int version) throws IOException {
        OptionalInt stored = findVersion();
        if (stored.isEmpty()) {
            Files.createFile(getPath(version));
        } else if (stored.getAsInt() < version) {
            Files.move(getPath(stored.getAsInt()), getPath(version), StandardCopyOption.ATOMIC_MOVE);
        }
        ConfigFiles.syncPath(directory);
    }

    private Path getPath(int version) {
        return directory.resolve(NAME_PREFIX + version);
    }
}
