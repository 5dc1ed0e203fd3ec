package io.hotshard.cluster;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.log.LogListing;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/** Empties a closed replica without deleting its files, which can be the last copy of acknowledged transactions. */
public final class AbandonedFiles {
    public static final String NAME_PREFIX = LogListing.ABANDONED_NAME_PREFIX;

    private AbandonedFiles() {}

    /** Renames each file to one that no replica reads. Blocks. */
    public static void abandonFiles(FileSystem files) throws IOException {
        List<String> names = files.listFiles();
        // The number differs from that of every earlier call.
        String prefix = NAME_PREFIX
                + names.stream().filter(name -> name.startsWith(NAME_PREFIX)).count() + "-";
        // The vote file comes first and the manifest last, so that an opening after a crash finds damage.
        for (String name : names.stream().sorted(Comparator.reverseOrder()).toList()) {
            if (!name.startsWith(NAME_PREFIX)) {
                files.renameFile(name, prefix + name);
                files.syncDirectory();
            }
        }
    }
}
