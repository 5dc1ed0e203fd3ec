package io.hotshard.engine.context;

import io.hotshard.api.Catalog;
import io.hotshard.engine.heap.HeapAccounts;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.storage.checkpoint.ShardStore;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The identity, settings and collaborators of one replica's engine.
 *
 * @param allowsTimeDecrease whether a time or an expiry floor that wrong clocks have left returns to the present
 * @param clusterVersion the active cluster version. It never decreases, and any thread can read it.
 */
public record EngineContext(
        int nodeId,
        int shardId,
        Directory initialDirectory,
        Catalog catalog,
        long clusterCreationTimeMs,
        long resultRetentionMs,
        boolean allowsTimeDecrease,
        long maxQueuedBytes,
        long batchIntervalNs,
        int hotBorrowerRowsPerSecond,
        WriteLimits writeLimits,
        HeapAccounts heap,
        ShardStore store,
        PeerNetwork network,
        Clock clock,
        RandomGenerator random,
        IntSupplier clusterVersion,
        @Nullable Consumer<Runnable> decoderThread) {}
