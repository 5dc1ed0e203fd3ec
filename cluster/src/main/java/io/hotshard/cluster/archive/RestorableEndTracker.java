package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveStream.Head;
import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a slice from pruning the last time that the whole archive can restore, which stands still while another slice's worker
 * is down or a shard has no chain. One thread at a time.
 */
final class RestorableEndTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestorableEndTracker.class);

    private final List<ArchiveStream> streams;
    private final int sliceIndex;
    private final ObjectDamage damage;
    private final TaskRunner runner;

    /** The archive could restore this time or a later one, or none at all. */
    private long knownEndMs;

    /** damage is that of the slice at sliceIndex. */
    RestorableEndTracker(Archive archive, ArchiveOptions options, ObjectDamage damage, TaskRunner runner) {
        this.streams = IntStream.range(0, options.slice().count())
                .mapToObj(archive::getStream)
                .toList();
        this.sliceIndex = options.slice().index();
        this.damage = damage;
        this.runner = runner;
    }

    /**
     * Returns sliceEndMs, or an earlier end of the retention period that lets it include the last restorable time. A current
     * archive is read once per period.
     */
    long limitPeriodEnd(long sliceEndMs, long retentionMs) {
        knownEndMs = Math.min(knownEndMs, sliceEndMs);
        if (knownEndMs < sliceEndMs - retentionMs) {
            try {
                knownEndMs = Math.min(readEndMs(), sliceEndMs);
            } catch (IOException e) {
                LOGGER.warn("Pruning waits, since the last restorable time is unknown: {}", e.getMessage());
            }
        }
        return Math.min(sliceEndMs - retentionMs, knownEndMs) + retentionMs;
    }

    /** Returns Long.MAX_VALUE if the last objects of all slices prove that no time is restorable. */
    private long readEndMs() throws IOException {
        Map<Integer, Head> headsBySliceIndex = new ConcurrentSkipListMap<>();
        AtomicBoolean omitsObjects = new AtomicBoolean();
        runner.runTasks(streams, stream -> {
            ObjectDamage headDamage = new ObjectDamage(stream);
            Head head = stream.findIntactHead(headDamage);
            if (head == null) {
                throw new IOException("sliceIndex=" + stream.sliceIndex() + " has no readable checkpoint");
            }
            headsBySliceIndex.put(stream.sliceIndex(), head);
            omitsObjects.compareAndSet(false, headDamage.findFirstSequence(0) != Long.MAX_VALUE);
        });
        List<Head> heads = List.copyOf(headsBySliceIndex.values());
        List<Interval> intervals = new ArchiveView(
                        heads,
                        streams.size(),
                        head -> head.stream().sliceIndex() == sliceIndex ? damage : new ObjectDamage(head.stream()))
                .listIntervals();
        if (intervals.isEmpty()) {
            // The damage can be a transient read failure, so it only lowers the end, and never removes it.
            intervals = new ArchiveView(heads, streams.size(), head -> new ObjectDamage(head.stream())).listIntervals();
        }
        if (intervals.isEmpty() && omitsObjects.get()) {
            throw new IOException("the last objects of a slice are unreadable");
        }
        return intervals.isEmpty() ? Long.MAX_VALUE : intervals.getLast().endMs();
    }
}
