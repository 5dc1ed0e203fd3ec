package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.LogObject.Extent;
import io.hotshard.cluster.archive.StreamCatalog.ArchivedApplication;
import io.hotshard.cluster.archive.StreamCatalog.ArchivedFile;
import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Searches some objects of a slice for damage, in steps of a limited size. One thread at a time. */
final class VerificationPass {
    private static final int MAX_PARALLEL_CHECKS = 32;
    private static final int MAX_SMALL_READ_BYTES = 256 << 10;
    private static final int MAX_COMBINED_READ_BYTES = 4 << 20;

    /** The objects to verify. The bases and the applications are newest first. */
    record Scope(
            long firstSequence,
            long lastSequence,
            List<Base> bases,
            List<ArchivedApplication> applications,
            List<String> lastBaseObjectNames) {
        /** Returns all that catalog retains. */
        static Scope selectAll(StreamCatalog catalog, long lastSequence) {
            List<Base> bases = catalog.chains().stream()
                    .flatMap(chain -> chain.bases().stream())
                    .sorted(Comparator.comparingLong(Base::logSequence).reversed())
                    .toList();
            return createScope(
                    catalog, bases, lastSequence, catalog.applications().reversed());
        }

        /** Returns what the latest time needs. */
        static Scope selectLatest(StreamCatalog catalog, long lastSequence) {
            List<Base> bases = catalog.chains().stream()
                    .filter(chain -> chain.end() == null)
                    .map(chain -> chain.bases().getLast())
                    .toList();
            return createScope(
                    catalog,
                    bases,
                    lastSequence,
                    catalog.applications().reversed().stream().limit(1).toList());
        }

        private static Scope createScope(
                StreamCatalog catalog, List<Base> bases, long lastSequence, List<ArchivedApplication> applications) {
            long firstSequence = bases.stream().mapToLong(Base::logSequence).reduce(lastSequence, Math::min);
            return new Scope(firstSequence, lastSequence, bases, applications, catalog.lastBaseObjectNames());
        }
    }

    /** Must be thread-safe. */
    @FunctionalInterface
    interface Listener {
        /** isAbsentFromListing tells whether every later listing will also show the damage. */
        void handleDamage(String objectName, boolean isAbsentFromListing) throws IOException;

        default void handleFailure(DamagedObjectException failure) throws IOException {
            handleDamage(failure.getObjectName(), false);
        }
    }

    @FunctionalInterface
    private interface Check {
        /** Makes about one request, and returns the number of bytes that it has read. */
        long runCheck() throws IOException;
    }

    private final ArchiveStream stream;
    private final Listener listener;

    /** Each element yields checks that read little, and run in parallel. */
    private final Deque<Iterator<Check>> smallChecks = new ConcurrentLinkedDeque<>();

    /** They run one at a time, which bounds the memory, and before any further small check. */
    private final Deque<Check> largeChecks = new ConcurrentLinkedDeque<>();

    private long remainingBytes;

    VerificationPass(ArchiveStream stream, Listener listener) {
        this.stream = stream;
        this.listener = listener;
    }

    /** Finds the missing objects of the log and the bases, except the last ones of a file that release 0.4.0 has recorded. */
    VerificationPass addListings(Scope scope) {
        addChecks(LongStream.rangeClosed(
                        scope.firstSequence() / ArchiveStream.GROUP_SIZE,
                        scope.lastSequence() / ArchiveStream.GROUP_SIZE)
                .mapToObj(group -> () -> checkGroup(group, scope)));
        return addChecks(scope.bases().stream().map(base -> () -> checkBaseDirectory(base, scope)));
    }

    VerificationPass addApplications(Scope scope) {
        return addObjects(scope.applications().stream()
                .flatMap(application -> application.files().stream())
                .map(ArchivedFile::objectName)
                .distinct()
                .toList());
    }

    VerificationPass addBases(Scope scope) {
        return addChecks(scope.bases().stream()
                .flatMap(base -> listFiles(base).stream())
                .map(file -> deferCheck(createFileCheck(new BaseFileReader(stream.objects(), file)))));
    }

    /** Reads the newest objects first. */
    VerificationPass addLog(Scope scope) {
        return addChecks(LongStream.rangeClosed(0, scope.lastSequence() - scope.firstSequence())
                .mapToObj(age -> () -> checkLogObject(scope.lastSequence() - age)));
    }

    VerificationPass addObjects(List<String> names) {
        return addChecks(names.stream().map(name -> {
            long sequence = stream.parseLogName(name);
            return sequence == ArchiveStream.NO_SEQUENCE
                    ? deferCheck(() -> stream.objects().readContent(name).length)
                    : () -> checkLogObject(sequence);
        }));
    }

    /** Returns whether the pass is complete. A step that has exceeded its maxBytes shortens the following ones. */
    boolean runStep(long maxCheckCount, long maxBytes, TaskRunner runner) throws IOException {
        remainingBytes = Math.min(0, remainingBytes) + maxBytes;
        for (long checkCount = 0; !isComplete() && checkCount < maxCheckCount && remainingBytes > 0; ) {
            Check largeCheck = largeChecks.pollFirst();
            if (largeCheck != null) {
                remainingBytes -= runCheck(largeCheck);
                checkCount++;
                continue;
            }
            List<Check> checks = new ArrayList<>();
            while (checks.size() < Math.min(MAX_PARALLEL_CHECKS, maxCheckCount - checkCount) && !isComplete()) {
                checks.add(smallChecks.getFirst().next());
            }
            AtomicLong byteCount = new AtomicLong();
            runner.runTasks(checks, check -> byteCount.addAndGet(runCheck(check)));
            remainingBytes -= byteCount.get();
            checkCount += checks.size();
        }
        return isComplete();
    }

    void runAllChecks(TaskRunner runner) throws IOException {
        runStep(Long.MAX_VALUE, Long.MAX_VALUE, runner);
    }

    private boolean isComplete() {
        while (!smallChecks.isEmpty() && !smallChecks.getFirst().hasNext()) {
            smallChecks.removeFirst();
        }
        return smallChecks.isEmpty() && largeChecks.isEmpty();
    }

    private VerificationPass addChecks(Stream<Check> checks) {
        smallChecks.add(checks.iterator());
        return this;
    }

    private Check deferCheck(Check largeCheck) {
        return () -> {
            largeChecks.addLast(largeCheck);
            return 0;
        };
    }

    private long runCheck(Check check) throws IOException {
        try {
            return check.runCheck();
        } catch (DamagedObjectException e) {
            listener.handleFailure(e);
            return 0;
        }
    }

    private long checkGroup(long group, Scope scope) throws IOException {
        Set<Long> sequences = Set.copyOf(stream.listGroup(group));
        long lastSequence = Math.min(scope.lastSequence(), (group + 1) * ArchiveStream.GROUP_SIZE - 1);
        for (long sequence = Math.max(scope.firstSequence(), group * ArchiveStream.GROUP_SIZE);
                sequence <= lastSequence;
                sequence++) {
            if (!sequences.contains(sequence)) {
                listener.handleDamage(stream.getLogName(sequence), true);
            }
        }
        return 0;
    }

    private long checkBaseDirectory(Base base, Scope scope) throws IOException {
        String directory = ArchiveStream.findDirectory(base);
        if (directory == null) {
            return 0;
        }
        Set<String> names = Set.copyOf(stream.objects().store().listNames(directory).stream()
                .map(name -> directory + "/" + name)
                .toList());
        for (String name : scope.lastBaseObjectNames()) {
            if (name.startsWith(directory + "/") && !names.contains(name)) {
                listener.handleDamage(name, true);
            }
        }
        for (FileEntry file : listFiles(base)) {
            long objectCount = names.stream()
                    .filter(name -> name.matches(Pattern.quote(file.name()) + "-[0-9]+"))
                    .count();
            for (int number = 0; number < Math.max(1, objectCount); number++) {
                String name = BaseOutput.getObjectName(file.name(), number);
                if (!names.contains(name)) {
                    listener.handleDamage(name, true);
                }
            }
        }
        return 0;
    }

    private Check createFileCheck(BaseFileReader reader) {
        return () -> {
            int batchBytes = reader.readNextBatch().length;
            if (reader.hasNextBatch()) {
                largeChecks.addFirst(createFileCheck(reader));
            }
            return batchBytes;
        };
    }

    private long checkLogObject(long sequence) throws IOException {
        LogObject object = stream.readHeader(sequence);
        List<Extent> extents = object.listExtents();
        for (int start = 0, end; start < extents.size(); start = end) {
            long byteCount = 0;
            for (end = start; end < extents.size() && byteCount < MAX_COMBINED_READ_BYTES; end++) {
                byteCount += extents.get(end).length();
            }
            List<Extent> adjacentExtents = extents.subList(start, end);
            if (byteCount < MAX_SMALL_READ_BYTES && start == 0) {
                object.verifyBlocks(adjacentExtents);
                return object.headerBytes() + byteCount;
            }
            long readBytes = byteCount;
            largeChecks.addLast(() -> {
                object.verifyBlocks(adjacentExtents);
                return readBytes;
            });
        }
        return object.headerBytes();
    }

    /** Omits an empty file, which has no object. */
    private static List<FileEntry> listFiles(Base base) {
        return Stream.ofNullable(base.files())
                .flatMap(files -> Stream.of(files.scan(), files.changes()))
                .filter(file -> file.digest().sizeBytes() > 0)
                .toList();
    }
}
