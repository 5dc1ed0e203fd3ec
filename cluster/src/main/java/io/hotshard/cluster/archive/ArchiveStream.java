package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the objects of one slice.
 *
 * <pre>
 * slice-I/log/GROUP/SEQUENCE                 a {@link LogObject}; groups keep every listing short
 * slice-I/bases/SEQUENCE-ID/FILE-NUMBER      a batch of a base that began before the log object SEQUENCE
 * </pre>
 */
record ArchiveStream(ArchiveObjects objects, int sliceIndex) {
    static final long NO_SEQUENCE = -1;

    private static final int GROUP_SIZE = 1000;
    private static final Pattern NUMBER = Pattern.compile("[0-9]{12}");

    /** A slice's last object, with the checkpoint and the catalog that apply to it. */
    record Head(ArchiveStream stream, LogObject last, LogObject checkpoint, StreamCatalog catalog) {}

    String getLogName(long sequence) {
        return getLogDirectory() + "/" + formatNumber(sequence / GROUP_SIZE) + "/" + formatNumber(sequence);
    }

    String getBaseDirectory(long startSequence, long baseId) {
        return getBasesDirectory() + "/" + formatNumber(startSequence) + "-" + Long.toHexString(baseId);
    }

    LogObject readHeader(long sequence) throws IOException {
        return LogObject.readHeader(objects, getLogName(sequence));
    }

    /** Returns null if the slice has no object. */
    @Nullable
    Head readHead() throws IOException {
        long sequence = findLastSequence();
        if (sequence == NO_SEQUENCE) {
            return null;
        }
        LogObject last = readHeader(sequence);
        LogObject checkpoint = readHeader(last.header().checkpointSequence());
        return new Head(this, last, checkpoint, checkpoint.readCatalog());
    }

    long findLastSequence() throws IOException {
        for (long group : listNumbers(getLogDirectory()).reversed()) {
            List<Long> sequences = listGroup(group);
            if (!sequences.isEmpty()) {
                return sequences.getLast();
            }
        }
        return NO_SEQUENCE;
    }

    /** Deletes what catalog does not refer to, except the bases that began at minPendingSequence or later. */
    void deleteUnusedObjects(StreamCatalog catalog, long minPendingSequence, TaskRunner runner) throws IOException {
        ObjectStore store = objects.store();
        for (long group : listNumbers(getLogDirectory())) {
            if (group * GROUP_SIZE < catalog.firstSequence()) {
                runner.runTasks(
                        listGroup(group).stream()
                                .filter(sequence -> sequence < catalog.firstSequence())
                                .toList(),
                        sequence -> store.deleteObject(getLogName(sequence)));
            }
        }
        Set<String> usedDirectories = catalog.chains().stream()
                .flatMap(chain -> chain.bases().stream())
                .flatMap(base -> Stream.ofNullable(base.files()))
                .map(files ->
                        files.scan().name().substring(0, files.scan().name().lastIndexOf('/')))
                .collect(Collectors.toSet());
        for (String baseName : store.listNames(getBasesDirectory())) {
            String directory = getBasesDirectory() + "/" + baseName;
            Matcher startSequence = NUMBER.matcher(baseName);
            if (startSequence.lookingAt()
                    && Long.parseLong(startSequence.group()) < minPendingSequence
                    && !usedDirectories.contains(directory)) {
                runner.runTasks(store.listNames(directory), name -> store.deleteObject(directory + "/" + name));
            }
        }
    }

    private List<Long> listGroup(long group) throws IOException {
        return listNumbers(getLogDirectory() + "/" + formatNumber(group));
    }

    private List<Long> listNumbers(String directory) throws IOException {
        return objects.store().listNames(directory).stream()
                .filter(NUMBER.asMatchPredicate())
                .map(Long::valueOf)
                .toList();
    }

    private String getLogDirectory() {
        return "slice-" + sliceIndex + "/log";
    }

    private String getBasesDirectory() {
        return "slice-" + sliceIndex + "/bases";
    }

    private static String formatNumber(long number) {
        return String.format(Locale.ROOT, "%012d", number);
    }
}
