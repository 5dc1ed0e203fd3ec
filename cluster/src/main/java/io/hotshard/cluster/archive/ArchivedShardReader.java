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
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Reads one shard of an {@link ArchiveReference} as the batches of a backup, which are the same each time. */
public final class ArchivedShardReader {
    /** Most log objects have little for one shard, so the store's latency bounds the rate. */
    private static final int MAX_PREFETCH_COUNT = 16;

    private static final int PREFETCH_BYTES = 16 << 20;
    private static final int FULL_BATCH_BYTES = 512 * 1024;

    private record FetchedPart(LogObject object, ShardPart part, List<LogEntry> entries) {}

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
        int prefetchCount = 1;
        while (index < shard.lastIndex()) {
            if (sequence > shard.lastSequence()) {
                throw stream.objects()
                        .createDamageError(
                                stream.getLogName(shard.lastSequence()),
                                "shardId=" + shard.shardId() + " ends before index=" + shard.lastIndex());
            }
            long fetchedBytes = 1;
            for (FetchedPart fetched :
                    fetchParts(sequence, Math.min(sequence + prefetchCount - 1, shard.lastSequence()))) {
                sequence++;
                fetchedBytes += fetched.entries().stream()
                        .mapToLong(entry -> entry.payload().length)
                        .sum();
                for (LogEntry entry : fetched.object().selectEntries(fetched.part(), fetched.entries(), index)) {
                    index = entry.index();
                    if (index <= shard.lastIndex() && Replica.isBatch(entry)) {
                        consumer.run(entry.payload());
                    }
                }
            }
            prefetchCount = Math.clamp((long) prefetchCount * PREFETCH_BYTES / fetchedBytes, 1, MAX_PREFETCH_COUNT);
        }
    }

    /** Ends before a damaged object other than the first, since the cut may not need that. */
    private Collection<FetchedPart> fetchParts(long firstSequence, long lastSequence) throws IOException {
        NavigableMap<Long, FetchedPart> partsBySequence = new ConcurrentSkipListMap<>();
        AtomicLong endSequence = new AtomicLong(lastSequence + 1);
        runner.runTasks(
                LongStream.rangeClosed(firstSequence, lastSequence).boxed().toList(), sequence -> {
                    try {
                        LogObject object = stream.readHeader(sequence);
                        ShardPart part = object.getPart(shard.shardId(), shard.chainId());
                        partsBySequence.put(sequence, new FetchedPart(object, part, object.readAllEntries(part)));
                    } catch (DamagedObjectException e) {
                        if (sequence == firstSequence) {
                            throw e;
                        }
                        endSequence.accumulateAndGet(sequence, Math::min);
                    }
                });
        return partsBySequence.headMap(endSequence.get()).values();
    }
}
