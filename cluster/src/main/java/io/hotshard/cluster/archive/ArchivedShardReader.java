package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.LogObject.ShardPart;
import io.hotshard.cluster.backup.ShardImage;
import io.hotshard.cluster.backup.TaskRunner;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.batch.RowStoreSink;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.replication.Replica;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Reads one shard of an {@link ArchiveReference} as the batches of a backup, which are the same each time. */
public final class ArchivedShardReader {
    /** Most log objects have little for one shard, so the store's latency bounds the rate. */
    private static final int MAX_PREFETCH_COUNT = 16;

    private static final int PREFETCH_BYTES = 16 << 20;
    private static final int FULL_BATCH_BYTES = 512 * 1024;

    /** All shards of a process share one heap, and a part needs about three times its size while it is decoded. */
    private static final int MAX_FETCHED_KIB =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8 / 1024, 1, Integer.MAX_VALUE);

    private static final Semaphore FETCHED_KIB_PERMITS = new Semaphore(MAX_FETCHED_KIB);

    private record PartHeader(LogObject object, ShardPart part) {
        long getSizeBytes() {
            return part.entries() == null ? 0 : part.entries().length();
        }
    }

    @FunctionalInterface
    private interface Fetcher<T> {
        T fetchValue(int index) throws IOException;
    }

    private final ArchiveStream stream;
    private final ArchiveReference.Shard shard;
    private final TaskRunner runner;

    public ArchivedShardReader(ObjectStore store, ArchiveReference reference, int shardId, TaskRunner runner) {
        this.shard = reference.getShard(shardId);
        this.stream = new ArchiveStream(new ArchiveObjects(store, reference.clusterId()), shard.sliceIndex());
        this.runner = runner;
    }

    /** Reads all that the other methods will, and passes counter the sizes. */
    public void verifyObjects(LongConsumer counter) throws IOException {
        readScan(batch -> counter.accept(batch.length));
        readRawChanges(batch -> counter.accept(batch.length));
    }

    public void readScan(TaskRunner.Task<byte[]> consumer) throws IOException {
        if (shard.base() != null) {
            BaseOutput.readBatches(stream.objects(), shard.base().scan(), consumer);
        }
    }

    /** The scheduled calls come last, because the deletion of one does not name its home partition. */
    public void readChanges(TaskRunner.Task<byte[]> consumer) throws IOException {
        BatchFormat changes = new BatchFormat();
        try (RowStore scheduledCalls = new OffHeapRowStore()) {
            EffectSink callSink = new RowStoreSink(scheduledCalls);
            EffectSink router = ShardImage.createRouter(
                    changes, (_, tableId) -> tableId == SystemTables.SCHEDULED_CALLS ? callSink : null);
            readRawChanges(batch -> {
                BatchFormat.applyBatch(batch, router);
                if (changes.getLength() >= FULL_BATCH_BYTES) {
                    consumer.run(changes.takeBatch());
                }
            });
            List<byte[]> lastBatches = new ArrayList<>();
            scheduledCalls.scanAll(
                    Long.MIN_VALUE,
                    0,
                    Long.MIN_VALUE,
                    Long.MIN_VALUE,
                    (hash, tableId, timeMs, callId, value, length) -> {
                        changes.putRow(hash, tableId, timeMs, callId, value, 0, length);
                        if (changes.getLength() >= FULL_BATCH_BYTES) {
                            lastBatches.add(changes.takeBatch());
                        }
                        return true;
                    });
            lastBatches.add(changes.takeBatch());
            for (byte[] batch : lastBatches) {
                consumer.run(batch);
            }
        }
    }

    private void readRawChanges(TaskRunner.Task<byte[]> consumer) throws IOException {
        if (shard.base() != null) {
            BaseOutput.readBatches(stream.objects(), shard.base().changes(), consumer);
        }
        long index = shard.baseIndex();
        long sequence = shard.checkpointSequence() + 1;
        List<PartHeader> headers = List.of();
        while (index < shard.lastIndex()) {
            if (sequence > shard.lastSequence()) {
                throw stream.objects()
                        .createDamageError(
                                stream.getLogName(shard.lastSequence()),
                                "shardId=" + shard.shardId() + " ends before index=" + shard.lastIndex());
            }
            if (headers.isEmpty()) {
                headers = fetchHeaders(sequence);
            }
            List<PartHeader> group = selectGroup(headers);
            long groupBytes = group.stream().mapToLong(PartHeader::getSizeBytes).sum();
            int permitCount = Math.clamp(groupBytes / 1024, 0, MAX_FETCHED_KIB);
            FETCHED_KIB_PERMITS.acquireUninterruptibly(permitCount);
            try {
                List<List<LogEntry>> entryLists = fetchIntactPrefix(
                        group.size(),
                        partIndex -> group.get(partIndex)
                                .object()
                                .readAllEntries(group.get(partIndex).part()));
                for (int partIndex = 0; partIndex < entryLists.size(); partIndex++) {
                    PartHeader header = group.get(partIndex);
                    for (LogEntry entry :
                            header.object().selectEntries(header.part(), entryLists.get(partIndex), index)) {
                        index = entry.index();
                        if (index <= shard.lastIndex() && Replica.isBatch(entry)) {
                            consumer.run(entry.payload());
                        }
                    }
                }
                sequence += entryLists.size();
                headers = headers.subList(entryLists.size(), headers.size());
            } finally {
                FETCHED_KIB_PERMITS.release(permitCount);
            }
        }
    }

    private List<PartHeader> fetchHeaders(long firstSequence) throws IOException {
        return fetchIntactPrefix(
                (int) Math.min(MAX_PREFETCH_COUNT, shard.lastSequence() - firstSequence + 1), index -> {
                    LogObject object = stream.readHeader(firstSequence + index);
                    return new PartHeader(object, object.getPart(shard.shardId(), shard.chainId()));
                });
    }

    /** Returns the first header, and those that follow it within PREFETCH_BYTES. */
    private static List<PartHeader> selectGroup(List<PartHeader> headers) {
        int count = 1;
        long sizeBytes = headers.getFirst().getSizeBytes();
        while (count < headers.size() && sizeBytes + headers.get(count).getSizeBytes() <= PREFETCH_BYTES) {
            sizeBytes += headers.get(count++).getSizeBytes();
        }
        return headers.subList(0, count);
    }

    /** Ends before a damaged object other than the first, since the cut may not need that. */
    private <T> List<T> fetchIntactPrefix(int count, Fetcher<T> fetcher) throws IOException {
        NavigableMap<Integer, T> valuesByIndex = new ConcurrentSkipListMap<>();
        AtomicInteger endIndex = new AtomicInteger(count);
        runner.runTasks(IntStream.range(0, count).boxed().toList(), index -> {
            try {
                valuesByIndex.put(index, fetcher.fetchValue(index));
            } catch (DamagedObjectException e) {
                if (index == 0) {
                    throw e;
                }
                endIndex.accumulateAndGet(index, Math::min);
            }
        });
        return List.copyOf(valuesByIndex.headMap(endIndex.get()).values());
    }
}
