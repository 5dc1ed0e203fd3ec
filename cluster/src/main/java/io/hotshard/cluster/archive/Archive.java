package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The continuous backup of one cluster. Methods block. Thread-safe. */
public final class Archive {
    private static final String DESCRIPTOR_NAME = "archive";

    private static final String PROBE_NAME = "conditional-write-probe";

    /** Never changes. */
    record Descriptor(String clusterId, int sliceCount) {}

    private final ArchiveObjects objects;
    private final int sliceCount;

    private Archive(ObjectStore store, Descriptor descriptor) {
        this.objects = new ArchiveObjects(store, descriptor.clusterId());
        this.sliceCount = descriptor.sliceCount();
    }

    public static Archive openArchive(ObjectStore store) throws IOException {
        return new Archive(store, readDescriptor(store));
    }

    /** Throws if store has the archive of another cluster, or of another number of slices. */
    public static Archive openOrCreateArchive(ObjectStore store, String clusterId, int sliceCount) throws IOException {
        store.createObject(PROBE_NAME, new byte[1]);
        if (store.createObject(PROBE_NAME, new byte[1])) {
            throw new IOException(
                    "the server of the archive " + store.getLocation().uri()
                            + " ignores If-None-Match, so two workers could overwrite each other's objects");
        }
        Descriptor expected = new Descriptor(clusterId, sliceCount);
        store.createObject(
                DESCRIPTOR_NAME,
                new ArchiveObjects(store, "").encodeBlock(DESCRIPTOR_NAME, Descriptor.class, expected));
        Descriptor stored = readDescriptor(store);
        if (!stored.equals(expected)) {
            throw new IOException("the archive " + store.getLocation().uri() + " has clusterId=" + stored.clusterId()
                    + " and sliceCount=" + stored.sliceCount() + ", not clusterId=" + clusterId + " and sliceCount="
                    + sliceCount + "; use those, or a new archive");
        }
        return new Archive(store, stored);
    }

    /** Reads wallTimeMs after the archive, so that the lag includes the time of the read. */
    public ArchiveStatus readStatus(TaskRunner runner, LongSupplier wallTimeMs) throws IOException {
        return readView(runner).createStatus(wallTimeMs.getAsLong());
    }

    /** Returns the cut at timeMs, or for null the latest one. Throws if that time is not restorable. */
    public ArchiveCut openCut(@Nullable Long timeMs, TaskRunner runner) throws IOException {
        ArchiveView view = readView(runner);
        List<ArchiveStatus.Interval> intervals = view.listIntervals();
        if (intervals.isEmpty()) {
            throw new IOException(
                    "no time is restorable until all sliceCount=" + sliceCount + " workers have a base of each shard");
        }
        if (timeMs != null && intervals.stream().noneMatch(interval -> interval.containsTime(timeMs))) {
            throw new IOException(
                    "time=" + Instant.ofEpochMilli(timeMs) + " is outside the restorable intervals " + intervals);
        }
        return new ArchiveCut(
                objects, view, timeMs == null ? intervals.getLast().endMs() : timeMs);
    }

    /** Returns the time through which one slice has all its shards, or null. It reads no object of another slice. */
    public @Nullable Long readSliceEndMs(int sliceIndex) throws IOException {
        ArchiveStream.Head head = getStream(sliceIndex).readHead();
        if (head == null) {
            return null;
        }
        Map<Long, Long> endMsByShardId = head.last().header().parts().stream()
                .filter(part -> part.throughMs() != Long.MIN_VALUE)
                .collect(Collectors.toMap(part -> (long) part.shardId(), LogObject.ShardPart::throughMs));
        boolean hasAllShards = head.catalog().firstUses().stream()
                .map(StreamCatalog.Moment::key)
                .allMatch(shardId -> shardId % sliceCount != sliceIndex || endMsByShardId.containsKey(shardId));
        return hasAllShards
                ? endMsByShardId.values().stream().min(Long::compare).orElse(null)
                : null;
    }

    /** Returns a number that grows with each object of the slice. */
    public long findLastSequence(int sliceIndex) throws IOException {
        return getStream(sliceIndex).findLastSequence();
    }

    ArchiveStream getStream(int sliceIndex) {
        return new ArchiveStream(objects, sliceIndex);
    }

    private ArchiveView readView(TaskRunner runner) throws IOException {
        Map<Integer, ArchiveStream.Head> headsBySliceIndex = new ConcurrentSkipListMap<>();
        runner.runTasks(IntStream.range(0, sliceCount).boxed().toList(), sliceIndex -> {
            ArchiveStream.Head head = getStream(sliceIndex).readHead();
            if (head != null) {
                headsBySliceIndex.put(sliceIndex, head);
            }
        });
        return new ArchiveView(List.copyOf(headsBySliceIndex.values()), sliceCount);
    }

    private static Descriptor readDescriptor(ObjectStore store) throws IOException {
        ArchiveObjects objects = new ArchiveObjects(store, "");
        return objects.decodeBlock(
                DESCRIPTOR_NAME, Descriptor.class, objects.readBytes(DESCRIPTOR_NAME, 0, Integer.MAX_VALUE));
    }
}
