package io.hotshard.storage.checkpoint;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What opening a replica's directory found.
 *
 * <p>If the checkpoint is damaged, its manifest is renamed to a marker whose number exceeds that of every other file.
 * Until a new manifest exists, the files numbered below the marker are kept: they may be the last copy of some data.
 * The marker does not make later openings report damage, because a replica can recover from its log alone, long before
 * its next checkpoint.
 *
 * @param manifest the verified checkpoint, if there is one
 * @param damagedFileNames the marker and the files of a damaged checkpoint; empty if there is none
 * @param foundDamage whether this opening discarded the checkpoint
 */
record Recovery(
        @Nullable Manifest manifest,
        RowStore rows,
        List<String> damagedFileNames,
        boolean foundDamage,
        long nextFileNumber) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

    /** Loads the checkpoint and deletes the files of unfinished checkpoints and transfers. Blocking. */
    static Recovery recover(FileSystem files, DamageRecorder damageRecorder) throws IOException {
        List<String> names = files.listFiles();
        if (!names.contains(Manifest.FILE_NAME)) {
            return recoverWithoutManifest(files, names, false);
        }
        try {
            Manifest manifest = Manifest.read(files);
            return recoverManifest(files, names, manifest, CheckpointLoader.loadRows(files, manifest));
        } catch (DamagedFileException damage) {
            LOGGER.error("Starting without the checkpoint: {}", damage.getMessage());
            damageRecorder.recordDamage();
            files.renameFile(Manifest.FILE_NAME, FileKind.DAMAGED_MANIFEST.formatName(findNextFileNumber(names)));
            return recoverWithoutManifest(files, files.listFiles(), true);
        }
    }

    /** Deletes the files of unfinished checkpoints and transfers, without loading the checkpoint. Blocking. */
    static void deleteUnfinishedFiles(FileSystem files) throws IOException {
        List<String> names = files.listFiles();
        try {
            deleteOtherFiles(
                    files,
                    names,
                    names.contains(Manifest.FILE_NAME)
                            ? listFileNames(Manifest.read(files))
                            : selectDamagedFileNames(names));
        } catch (DamagedFileException _) {
            // Without an intact manifest, any file may be the last copy of some data.
        }
    }

    private static Recovery recoverManifest(FileSystem files, List<String> names, Manifest manifest, RowStore rows)
            throws IOException {
        try {
            deleteOtherFiles(files, names, listFileNames(manifest));
        } catch (IOException failure) {
            rows.close();
            throw failure;
        }
        return new Recovery(manifest, rows, List.of(), false, findNextFileNumber(names));
    }

    private static Recovery recoverWithoutManifest(FileSystem files, List<String> names, boolean foundDamage)
            throws IOException {
        List<String> damagedFileNames = selectDamagedFileNames(names);
        deleteOtherFiles(files, names, damagedFileNames);
        return new Recovery(null, new OffHeapRowStore(), damagedFileNames, foundDamage, findNextFileNumber(names));
    }

    private static List<String> listFileNames(Manifest manifest) {
        return manifest.listFiles().stream().map(Manifest.FileEntry::fileName).toList();
    }

    private static List<String> selectDamagedFileNames(List<String> names) {
        long firstNumberAfterDamage = findNextFileNumber(
                names.stream().filter(FileKind.DAMAGED_MANIFEST::matchesName).toList());
        return names.stream()
                .filter(name -> isNumbered(name) && FileKind.parseNumber(name) < firstNumberAfterDamage)
                .toList();
    }

    private static void deleteOtherFiles(FileSystem files, List<String> names, List<String> retainedNames)
            throws IOException {
        List<String> ownNames = names.stream()
                .filter(name -> isNumbered(name) || name.equals(Manifest.TEMPORARY_FILE_NAME))
                .toList();
        if (ownNames.isEmpty()) {
            return;
        }
        // After a process crash, the manifest's rename can be visible without being durable.
        files.syncDirectory();
        Set<String> retainedNameSet = new HashSet<>(retainedNames);
        for (String name : ownNames) {
            if (!retainedNameSet.contains(name)) {
                files.deleteFile(name);
            }
        }
    }

    private static boolean isNumbered(String name) {
        return FileKind.parseNumber(name) != FileKind.NOT_NUMBERED;
    }

    private static long findNextFileNumber(List<String> names) {
        return names.stream().mapToLong(FileKind::parseNumber).max().orElse(FileKind.NOT_NUMBERED) + 1;
    }
}
