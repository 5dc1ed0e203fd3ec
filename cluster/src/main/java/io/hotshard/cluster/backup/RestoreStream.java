package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.cluster.backup.BackupMessage.ChunkReply;
import io.hotshard.cluster.backup.BackupMessage.LoadChunk;
import io.hotshard.cluster.backup.BackupMessage.MemoryRefusal;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.request.HomeRecordRestorer;
import io.hotshard.protocol.RangeMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Sends one shard of a backup to the shards that own its partitions now. The chunks depend only on the files and the
 * ranges, so a repeated restore sends the same ones, and the shards skip those that they have.
 */
final class RestoreStream {
    private record Chunk(int shardId, LoadChunk request) {}

    /** The effects for one shard that are not yet in a chunk. */
    private final class Destination {
        final int shardId;
        final BatchFormat effects = new BatchFormat();
        long nextSequence;

        Destination(int shardId) {
            this.shardId = shardId;
        }

        void closeChunk() {
            unsentChunks.add(new Chunk(
                    shardId,
                    new LoadChunk(restoreId.getValue(), source.shardId(), nextSequence++, effects.takeBatch())));
        }
    }

    private final ShardClient client;
    private final Backup backup;
    private final RestoreId restoreId;
    private final ShardFiles source;
    private final RangeMap newOwners;
    private final int chunkBytes;
    private final Int2ObjectHashMap<Destination> destinationsByShardId = new Int2ObjectHashMap<>();
    private final IntFunction<Destination> destinationFactory = Destination::new;
    private final ArrayDeque<Chunk> unsentChunks = new ArrayDeque<>();

    RestoreStream(
            ShardClient client,
            Backup backup,
            RestoreId restoreId,
            ShardFiles source,
            RangeMap newOwners,
            int chunkBytes) {
        this.client = client;
        this.backup = backup;
        this.restoreId = restoreId;
        this.source = source;
        this.newOwners = newOwners;
        this.chunkBytes = chunkBytes;
    }

    /** Returns once all chunks have committed. counter receives the bytes that have been handled. */
    void loadShard(LongConsumer counter) throws IOException {
        // Shards skip the chunks that they have, so a restore that release 0.4.0 began must continue with the same
        // ones.
        EffectSink chunks =
                new HomeRecordRestorer(!restoreId.mergesChanges(), (partitionHash, _) -> openChunk(partitionHash));
        TaskRunner.Task<Integer> sender = byteCount -> {
            sendChunks();
            if (byteCount > 0) {
                counter.accept(byteCount);
            }
        };
        if (restoreId.mergesChanges()) {
            backup.readMergedShard(source, _ -> true, true, chunks, sender);
        } else {
            EffectRouter router = (partitionHash, _) -> backup.isOwner(source, partitionHash) ? chunks : null;
            TaskRunner.Task<byte[]> loader = batch -> {
                BatchFormat.applyBatch(batch, router);
                sender.run(batch.length);
            };
            backup.readScan(source, loader);
            backup.readChanges(source, loader);
        }
        destinationsByShardId.values().forEach(Destination::closeChunk);
        sendChunks();
    }

    private EffectSink openChunk(long partitionHash) {
        Destination destination =
                destinationsByShardId.computeIfAbsent(newOwners.findShardId(partitionHash), destinationFactory);
        if (destination.effects.getLength() >= chunkBytes) {
            destination.closeChunk();
        }
        return destination.effects;
    }

    private void sendChunks() throws IOException {
        while (!unsentChunks.isEmpty()) {
            Chunk chunk = unsentChunks.removeFirst();
            if (client.askLeader(chunk.shardId(), chunk.request(), ChunkReply.class) instanceof MemoryRefusal refusal) {
                throw new IOException("the backup does not fit in this cluster: " + refusal.reason()
                        + "; raise rowMemoryBytes and restart the nodes, or restore into a larger cluster");
            }
        }
    }
}
