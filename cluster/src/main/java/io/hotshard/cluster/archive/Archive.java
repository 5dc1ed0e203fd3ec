package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The continuous backup of one cluster. Methods block. Thread-safe. */
public final class Archive {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archive.class);

    /** The object that every archive has. */
    public static final String DESCRIPTOR_NAME = "archive";

    private static final int MAX_DESCRIPTOR_BYTES = 4096;
    private static final String PROBE_NAME = "conditional-write-probe";

    /** Identifies the cluster of an archive whose descriptor has NO_CLUSTER_ID. */
    private static final String OWNER_NAME = "cluster-id";

    private static final String NO_CLUSTER_ID = "null";

    record Owner(String clusterId) {}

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

    /**
     * Throws if store has the archive of another cluster, or of another number of slices.
     *
     * @param listedId that of the worker's cluster file. The descriptor has it, since a worker of release 0.4.0 compares it.
     * @param clusterId null only if neither the file nor the nodes tell it
     */
    public static Archive openOrCreateArchive(
            ObjectStore store, @Nullable UUID listedId, @Nullable UUID clusterId, int sliceCount) throws IOException {
        Descriptor expected = new Descriptor(String.valueOf(listedId), sliceCount);
        boolean exists = store.readObject(DESCRIPTOR_NAME, 0, 1) != null;
        if (ignoresConditionalWrites(store, exists)) {
            throw new IOException(
                    "the server of the archive " + store.getLocation().uri()
                            + " ignores If-None-Match, so two workers could overwrite each other's objects");
        }
        if (!exists) {
            store.createObject(
                    DESCRIPTOR_NAME,
                    new ArchiveObjects(store, "").encodeBlock(DESCRIPTOR_NAME, Descriptor.class, expected));
        }
        Descriptor stored = readDescriptor(store);
        String ownerId = stored.clusterId().equals(NO_CLUSTER_ID)
                ? readOwnerId(store, listedId == null ? clusterId : null)
                : stored.clusterId();
        if (!ownerId.equals(String.valueOf(clusterId)) || stored.sliceCount() != sliceCount) {
            throw new IOException("the archive " + store.getLocation().uri() + " has clusterId=" + ownerId
                    + " and sliceCount=" + stored.sliceCount() + ", not clusterId=" + clusterId + " and sliceCount="
                    + sliceCount + "; use those, or a new archive");
        }
        return new Archive(store, stored);
    }

    /** Unless readsAllObjects, it only lists the older objects of a large archive. */
    public ArchiveVerification verifyObjects(boolean readsAllObjects, TaskRunner runner) throws IOException {
        requireDescriptor();
        return new ArchiveVerification(
                IntStream.range(0, sliceCount).mapToObj(this::getStream).toList(), readsAllObjects, runner);
    }

    /** Returns the cut at timeMs, or for null the latest one that needs no damaged object. Throws if that time is not archived. */
    public ArchiveCut openCut(@Nullable Long timeMs, TaskRunner runner) throws IOException {
        ArchiveVerification verification = verifyObjects(false, runner);
        List<ArchiveStream.Head> heads = verification.readHeads();
        ArchiveView view = verification.createIntactView(heads);
        List<ArchiveStatus.Interval> intervals = view.listIntervals();
        String damage = verification.listDamagedNames(heads).stream()
                .map(name -> "; object=" + name + " is missing from the archive or damaged")
                .collect(Collectors.joining());
        if (timeMs != null && !view.containsTime(timeMs)) {
            // The cut may not need the damaged part of an object, and fails if it does.
            view = verification.createUnverifiedView(heads);
            if (view.containsTime(timeMs)) {
                return new ArchiveCut(objects, view, timeMs, true);
            }
        }
        if (intervals.isEmpty()) {
            throw new IOException("no time is restorable until all sliceCount=" + sliceCount
                    + " workers have a base of each shard" + damage);
        }
        if (timeMs != null && !view.containsTime(timeMs)) {
            throw new IOException("time=" + Instant.ofEpochMilli(timeMs) + " is outside the restorable intervals "
                    + intervals + damage);
        }
        if (timeMs == null && !damage.isEmpty()) {
            verification.requireProvenEnd(heads, intervals.getLast().endMs());
            LOGGER.warn("The restorable intervals are {}{}", intervals, damage);
        }
        return new ArchiveCut(
                objects, view, timeMs == null ? intervals.getLast().endMs() : timeMs, false);
    }

    /** Returns the time through which one slice has all its shards, or null. It reads no object of another slice. */
    public @Nullable Long readSliceEndMs(int sliceIndex) throws IOException {
        ArchiveStream.Head head = getStream(sliceIndex).readHead();
        if (head == null) {
            return null;
        }
        Map<Long, Long> endMsByShardId = head.last().header().parts().stream()
                .filter(part -> part.throughMs() != Long.MIN_VALUE)
                .collect(Collectors.toMap(part -> (long) part.shardId(), LogObject.ShardPart::throughMs, Math::max));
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

    /** Throws if the store has been emptied, unmounted or given to another archive. */
    void requireDescriptor() throws IOException {
        Descriptor stored = readDescriptor(objects.store());
        if (!stored.equals(new Descriptor(objects.clusterId(), sliceCount))) {
            throw objects.createDamageError(DESCRIPTOR_NAME, "it now has " + stored);
        }
    }

    /** Makes claimedId, if it is not null, the owner of an archive that has none. */
    private static String readOwnerId(ObjectStore store, @Nullable UUID claimedId) throws IOException {
        ArchiveObjects objects = new ArchiveObjects(store, NO_CLUSTER_ID);
        if (store.readObject(OWNER_NAME, 0, 1) == null) {
            if (claimedId == null) {
                return NO_CLUSTER_ID;
            }
            store.createObject(
                    OWNER_NAME, objects.encodeBlock(OWNER_NAME, Owner.class, new Owner(claimedId.toString())));
        }
        return objects.decodeBlock(OWNER_NAME, Owner.class, objects.readBytes(OWNER_NAME, 0, MAX_DESCRIPTOR_BYTES))
                .clusterId();
    }

    /** A full store refuses the probe, and the worker of an existing archive must still start to prune it. */
    private static boolean ignoresConditionalWrites(ObjectStore store, boolean archiveExists) throws IOException {
        try {
            store.createObject(PROBE_NAME, new byte[1]);
            return store.createObject(PROBE_NAME, new byte[1]);
        } catch (IOException e) {
            if (!archiveExists) {
                throw e;
            }
            LOGGER.warn("The store refuses object={}: {}", PROBE_NAME, e.getMessage());
            return false;
        }
    }

    private static Descriptor readDescriptor(ObjectStore store) throws IOException {
        ArchiveObjects objects = new ArchiveObjects(store, "");
        return objects.decodeBlock(
                DESCRIPTOR_NAME, Descriptor.class, objects.readBytes(DESCRIPTOR_NAME, 0, MAX_DESCRIPTOR_BYTES));
    }
}
