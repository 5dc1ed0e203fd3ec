package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.ArchiveStream.Head;
import io.hotshard.cluster.archive.VerificationPass.Scope;
import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The damage that a reader has found in an archive. One thread at a time. */
public final class ArchiveVerification {
    /** These bound the reads of the bases, and separately those of the log, unless all objects are requested. */
    private static final long MAX_READ_COUNT = 4096;

    private static final long MAX_READ_BYTES = 512 << 20;
    private static final int MAX_REPORTED_NAME_COUNT = 100;

    private final List<ArchiveStream> streams;
    private final List<ObjectDamage> damageBySliceIndex;
    private final TaskRunner runner;
    private boolean hasReadAllObjects = true;

    /** Lists all objects, and reads the applications, the marked objects, and the newest or all of the others. */
    ArchiveVerification(List<ArchiveStream> streams, boolean readsAllObjects, TaskRunner runner) throws IOException {
        this.streams = streams;
        this.damageBySliceIndex = streams.stream().map(ObjectDamage::new).toList();
        this.runner = runner;
        long maxReadCount = readsAllObjects ? Long.MAX_VALUE : Math.ceilDiv(MAX_READ_COUNT, streams.size());
        long maxReadBytes = readsAllObjects ? Long.MAX_VALUE : MAX_READ_BYTES / streams.size();
        for (Head head : readHeads()) {
            Scope scope = Scope.selectAll(head.catalog(), head.last().header().sequence());
            createPass(head)
                    .addListings(scope)
                    .addObjects(head.stream().listMarkedNames())
                    .addApplications(scope)
                    .runAllChecks(runner);
            hasReadAllObjects &= createPass(head).addBases(scope).runStep(maxReadCount, maxReadBytes, runner);
            hasReadAllObjects &= createPass(head).addLog(scope).runStep(maxReadCount, maxReadBytes, runner);
        }
    }

    /** Reads the slices' present ends, and then wallTimeMs, so that the lag includes the time of the read. */
    public ArchiveStatus readStatus(LongSupplier wallTimeMs) throws IOException {
        List<Head> heads = readHeads();
        return createIntactView(heads).createStatus(wallTimeMs.getAsLong(), listDamagedNames(heads), hasReadAllObjects);
    }

    List<Head> readHeads() throws IOException {
        Map<Integer, Head> headsBySliceIndex = new ConcurrentSkipListMap<>();
        runner.runTasks(streams, stream -> {
            Head head = stream.findIntactHead(damageBySliceIndex.get(stream.sliceIndex()));
            if (head != null) {
                headsBySliceIndex.put(stream.sliceIndex(), head);
            }
        });
        return List.copyOf(headsBySliceIndex.values());
    }

    ArchiveView createIntactView(List<Head> heads) throws IOException {
        return new ArchiveView(heads, streams.size(), this::getDamage);
    }

    /** Throws if intactEndMs precedes the archive's end, unless all damage is proven. A later attempt may read more. */
    void requireProvenEnd(List<Head> heads, long intactEndMs) throws IOException {
        UnreadableObjectException failure = damageBySliceIndex.stream()
                .flatMap(damage -> Stream.ofNullable(damage.findReadFailure()))
                .findFirst()
                .orElse(null);
        if (failure == null) {
            return;
        }
        boolean omitsObjects = heads.stream()
                .anyMatch(head ->
                        getDamage(head).findFirstSequence(head.last().header().sequence() + 1) != Long.MAX_VALUE);
        if (omitsObjects
                || createUnverifiedView(heads).listIntervals().stream()
                        .anyMatch(interval -> interval.endMs() > intactEndMs)) {
            throw new IOException(
                    failure.getMessage() + "; repeat the command, or give up the later writes with --time "
                            + Instant.ofEpochMilli(intactEndMs),
                    failure);
        }
    }

    ArchiveView createUnverifiedView(List<Head> heads) throws IOException {
        return new ArchiveView(heads, streams.size(), head -> new ObjectDamage(head.stream()));
    }

    List<String> listDamagedNames(List<Head> heads) {
        Map<Integer, StreamCatalog> catalogsBySliceIndex =
                heads.stream().collect(Collectors.toMap(head -> head.stream().sliceIndex(), Head::catalog));
        return IntStream.range(0, streams.size())
                .mapToObj(index -> damageBySliceIndex
                        .get(index)
                        .listNames(
                                catalogsBySliceIndex.getOrDefault(index, StreamCatalog.EMPTY), MAX_REPORTED_NAME_COUNT))
                .flatMap(List::stream)
                .distinct()
                .limit(MAX_REPORTED_NAME_COUNT)
                .toList();
    }

    private ObjectDamage getDamage(Head head) {
        return damageBySliceIndex.get(head.stream().sliceIndex());
    }

    private VerificationPass createPass(Head head) {
        return new VerificationPass(head.stream(), new VerificationPass.Listener() {
            @Override
            public void handleDamage(String objectName, boolean isAbsentFromListing) {
                getDamage(head).recordDamage(objectName);
            }

            @Override
            public void handleFailure(DamagedObjectException failure) {
                getDamage(head).recordFailure(failure);
            }
        });
    }
}
