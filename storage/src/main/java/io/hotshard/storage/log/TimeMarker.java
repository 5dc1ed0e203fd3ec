package io.hotshard.storage.log;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a time that the shard has reached in the name of an empty file, so that a replica without a leader can date its
 * retained log after a restart. A lost update only delays the expiry, so none is synced. Shard thread only.
 */
public final class TimeMarker {
    private static final Logger LOGGER = LoggerFactory.getLogger(TimeMarker.class);
    private static final String NAME_PREFIX = "reached-time-";
    private static final Pattern NAME = Pattern.compile(NAME_PREFIX + "([0-9]{1,18})");

    private final Disk disk;
    private long timeMs;

    /** After the opening, only background tasks use it. */
    private @Nullable String fileName;

    /** Blocks. */
    TimeMarker(Disk disk) throws IOException {
        this.disk = disk;
        for (String name : disk.getFileSystem().listFiles()) {
            Matcher matcher = NAME.matcher(name);
            if (matcher.matches()) {
                // A failed rename can leave an earlier marker.
                if (fileName != null) {
                    disk.getFileSystem().deleteFile(fileName);
                }
                fileName = name;
                timeMs = Long.parseLong(matcher.group(1));
            }
        }
    }

    /** Returns the last stored time, or 0. */
    public long getTimeMs() {
        return timeMs;
    }

    public void storeTime(long newTimeMs) {
        timeMs = newTimeMs;
        disk.submit(Disk.Queue.BACKGROUND, files -> tryWriteFile(files, NAME_PREFIX + newTimeMs), _ -> {});
    }

    private boolean tryWriteFile(FileSystem files, String newName) {
        String oldName = fileName;
        fileName = null;
        try {
            if (oldName == null) {
                files.createFile(newName).close();
            } else if (!oldName.equals(newName)) {
                files.renameFile(oldName, newName);
            }
            fileName = newName;
            return true;
        } catch (IOException e) {
            LOGGER.debug("Cannot write file={} in {}: {}", newName, files, e.toString());
            return false;
        }
    }
}
