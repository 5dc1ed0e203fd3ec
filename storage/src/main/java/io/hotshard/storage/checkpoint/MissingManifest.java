package io.hotshard.storage.checkpoint;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.FileKind;
import java.io.IOException;
import java.util.List;

/** Distinguishes a lost manifest, whose files can be the last copy of the rows, from one that the replica has discarded. */
public final class MissingManifest {
    /** A file that exists from a discard until the next manifest. Its content is ignored. */
    static final String DISCARD_MARKER_NAME = "checkpoint.discarded";

    private MissingManifest() {}

    /**
     * Replaces a lost manifest with an empty one, which an opening treats as damage. Without it, the checkpoint's files
     * would be deleted as unfinished. Call it only if the log needs a checkpoint. Blocks.
     */
    public static void markIfLost(FileSystem files) throws IOException {
        List<String> names = files.listFiles();
        if (!names.contains(Manifest.FILE_NAME)
                && !names.contains(DISCARD_MARKER_NAME)
                && names.stream().anyMatch(FileKind.ROWS::matchesName)
                && names.stream().noneMatch(FileKind.DAMAGED_MANIFEST::matchesName)) {
            createEmptyFile(files, Manifest.FILE_NAME);
        }
    }

    /** The manifest becomes the marker, because a full file system can refuse even an empty file. */
    static void discardManifest(FileSystem files) throws IOException {
        if (files.listFiles().contains(Manifest.FILE_NAME)) {
            files.renameFile(Manifest.FILE_NAME, DISCARD_MARKER_NAME);
            files.syncDirectory();
        } else {
            createEmptyFile(files, DISCARD_MARKER_NAME);
        }
    }

    static void deleteDiscardMarker(FileSystem files) throws IOException {
        files.deleteDurablyIfExists(DISCARD_MARKER_NAME);
    }

    private static void createEmptyFile(FileSystem files, String name) throws IOException {
        files.createFile(name).close();
        files.syncDirectory();
    }
}
