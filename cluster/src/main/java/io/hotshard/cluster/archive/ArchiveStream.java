package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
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
 * slice-I/damaged/NAME                       tells readers to verify the object NAME, in which + stands for /
 * </pre>
 */
record ArchiveStream(ArchiveObjects objects, int sliceIndex) {
    static final long NO_SEQUENCE = -1;

    static final int GROUP_SIZE = 1000;
    private static final Pattern NUMBER = Pattern.compile("[0-9]{12}");

    /** A slice's last object, with the checkpoint and the catalog that apply to it. */
    record Head(ArchiveStream stream, LogObject last, LogObject checkpoint, StreamCatalog catalog) {
        /** Returns the time that all open chains with a barrier have reached, else the last end of a chain, else 0. */
        long computeArchivedTimeMs() {
            long lastEndMs = catalog.chains().stream()
                    .mapToLong(chain -> chain.end() == null ? 0 : chain.end().throughMs())
                    .reduce(0, Math::max);
            return catalog.chains().stream()
                    .filter(chain -> chain.end() == null)
                    .flatMap(chain -> Stream.ofNullable(last.findPart(chain.shardId(), chain.chainId())))
                    .mapToLong(LogObject.ShardPart::throughMs)
                    .filter(throughMs -> throughMs > 0)
                    .min()
                    .orElse(lastEndMs);
        }
    }

    String getLogName(long sequence) {
        return getLogDirectory() + "/" + formatNumber(sequence / GROUP_SIZE) + "/" + formatNumber(sequence);
    }

    String getBaseDirectory(long startSequence, long baseId) {
        return getBasesDirectory() + "/" + formatNumber(startSequence) + "-" + Long.toHexString(baseId);
    }

    /** Returns NO_SEQUENCE unless name is that of a log object. */
    long parseLogName(String name) {
        String lastSegment = name.substring(name.lastIndexOf('/') + 1);
        return name.startsWith(getLogDirectory() + "/")
                        && NUMBER.matcher(lastSegment).matches()
                ? Long.parseLong(lastSegment)
                : NO_SEQUENCE;
    }

    /** Returns null for an empty base. */
    static @Nullable String findDirectory(Base base) {
        return base.files() == null ? null : getParentName(base.files().scan().name());
    }

    boolean isRetained(String name, StreamCatalog catalog) {
        if (name.startsWith(getBasesDirectory() + "/")) {
            return listBaseDirectories(catalog.chains()).contains(getParentName(name));
        }
        return parseLogName(name) >= catalog.firstSequence()
                || catalog.applications().stream()
                        .flatMap(application -> application.files().stream())
                        .anyMatch(file -> file.objectName().equals(name));
    }

    void markDamage(String name) throws IOException {
        objects.store().createObject(getMarkerName(name), new byte[1]);
    }

    void deleteMarker(String name) throws IOException {
        objects.store().deleteObject(getMarkerName(name));
    }

    /** Returns the names that {@link #markDamage} has received. */
    List<String> listMarkedNames() throws IOException {
        return objects.store().listNames(getMarkersDirectory()).stream()
                .map(marker -> marker.replace('+', '/'))
                .toList();
    }

    LogObject readHeader(long sequence) throws IOException {
        return LogObject.readHeader(objects, getLogName(sequence));
    }

    /** Returns null if the slice has no object. */
    @Nullable
    Head readHead() throws IOException {
        long sequence = findLastSequence();
        return sequence == NO_SEQUENCE ? null : readHeadAt(sequence);
    }

    /** Returns the last head that is readable, or null, and adds the objects that spoil the later ones to damage. */
    @Nullable
    Head findIntactHead(ObjectDamage damage) throws IOException {
        for (long sequence = findLastSequence(); sequence != NO_SEQUENCE; ) {
            try {
                return readHeadAt(sequence);
            } catch (DamagedObjectException e) {
                damage.recordFailure(e);
                sequence = findLastSequenceBefore(Math.min(sequence, parseLogName(e.getObjectName())));
            }
        }
        return null;
    }

    long findLastSequence() throws IOException {
        return findLastSequenceBefore(Long.MAX_VALUE);
    }

    private Head readHeadAt(long sequence) throws IOException {
        LogObject last = readHeader(sequence);
        LogObject checkpoint = readHeader(last.header().checkpointSequence());
        return new Head(this, last, checkpoint, checkpoint.readCatalog());
    }

    private long findLastSequenceBefore(long endSequence) throws IOException {
        for (long group : listNumbers(getLogDirectory()).reversed()) {
            List<Long> sequences = group * GROUP_SIZE < endSequence ? listGroup(group) : List.of();
            for (long sequence : sequences.reversed()) {
                if (sequence < endSequence) {
                    return sequence;
                }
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
        Set<String> usedDirectories = listBaseDirectories(catalog.chains());
        for (String baseName : store.listNames(getBasesDirectory())) {
            String directory = getBasesDirectory() + "/" + baseName;
            Matcher startSequence = NUMBER.matcher(baseName);
            if (startSequence.lookingAt()
                    && Long.parseLong(startSequence.group()) < minPendingSequence
                    && !usedDirectories.contains(directory)) {
                deleteDirectory(directory, runner);
            }
        }
        for (String name : listMarkedNames()) {
            if (!isRetained(name, catalog)) {
                deleteMarker(name);
            }
        }
    }

    /** Deletes the bases that stored has, and retained lacks. */
    void deletePrunedBases(StreamCatalog stored, StreamCatalog retained, TaskRunner runner) throws IOException {
        Set<String> directories = new TreeSet<>(listBaseDirectories(stored.chains()));
        directories.removeAll(listBaseDirectories(retained.chains()));
        for (String directory : directories) {
            deleteDirectory(directory, runner);
        }
    }

    void deleteDirectory(String directory, TaskRunner runner) throws IOException {
        runner.runTasks(
                objects.store().listNames(directory), name -> objects.store().deleteObject(directory + "/" + name));
    }

    List<Long> listGroup(long group) throws IOException {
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

    private String getMarkersDirectory() {
        return "slice-" + sliceIndex + "/damaged";
    }

    private String getMarkerName(String name) {
        return getMarkersDirectory() + "/" + name.replace('/', '+');
    }

    static Set<String> listBaseDirectories(List<StreamCatalog.Chain> chains) {
        return chains.stream()
                .flatMap(chain -> chain.bases().stream())
                .flatMap(base -> Stream.ofNullable(findDirectory(base)))
                .collect(Collectors.toSet());
    }

    static String getParentName(String name) {
        return name.substring(0, name.lastIndexOf('/'));
    }

    private static String formatNumber(long number) {
        return String.format(Locale.ROOT, "%012d", number);
    }
}
