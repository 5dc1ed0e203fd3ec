package io.hotshard.cli.importing;

import io.hotshard.api.Result;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.FutureIds;
import io.hotshard.api.SystemFunctions.ImportResult;
import io.hotshard.api.SystemFunctions.RowBatch;
import io.hotshard.api.Table;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.ShardRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Advances the transaction IDs of all shards past those in an imported file, with calls that have no rows. An ID of any shard can
 * become the key of a row in the table.
 */
final class IdAdvancer {
    /** About a day of a shard's clock, so that ascending keys do not need calls for each chunk. */
    private static final long MARGIN_ID_COUNT = 1L << 38;

    private final HotshardClient client;
    private final Table<?> table;
    /** By the hash of one partition of each shard. */
    private final Map<Long, FutureIds> futureIdsByHash = new HashMap<>();

    private long minFutureId = Long.MAX_VALUE;
    private long maxFutureId = Long.MIN_VALUE;

    IdAdvancer(HotshardClient client, Table<?> table) {
        this.client = client;
        this.table = table;
    }

    /** Blocks until every shard is past the IDs that clusters with correct clocks have issued. */
    void skipPastIds() {
        Set<Integer> shardIds = new HashSet<>();
        Map<Long, CompletableFuture<Result<ImportResult>>> callsByHash = new HashMap<>();
        for (ShardRange range : client.getDirectory().getRangeMap().getRanges()) {
            if (shardIds.add(range.shardId())) {
                callsByHash.put(range.firstHash(), sendCall(range.firstHash(), null));
            }
        }
        awaitCalls(callsByHash);
    }

    /** Blocks until every shard is past the keys of rowLists that are among its {@link FutureIds}. */
    void skipKeys(Collection<List<EncodedRow>> rowLists) {
        NavigableSet<Long> futureKeys = new TreeSet<>();
        for (List<EncodedRow> rows : rowLists) {
            for (EncodedRow row : rows) {
                for (long key : row.keys()) {
                    if (minFutureId <= key && key <= maxFutureId) {
                        futureKeys.add(key);
                    }
                }
            }
        }
        Map<Long, CompletableFuture<Result<ImportResult>>> callsByHash = new HashMap<>();
        futureIdsByHash.forEach((hash, ids) -> {
            Long key = futureKeys.floor(ids.maxId());
            if (key != null && key > ids.lastId()) {
                callsByHash.put(hash, sendCall(hash, key + MARGIN_ID_COUNT));
            }
        });
        awaitCalls(callsByHash);
    }

    private CompletableFuture<Result<ImportResult>> sendCall(long partitionHash, @Nullable Long minLastId) {
        long homeId = SystemFunctions.HOME_KIND.getPartitionId(partitionHash);
        return client.callAsync(
                SystemFunctions.IMPORT_ROWS,
                new RowBatch(homeId, table.getId(), ConflictPolicy.FAIL, new byte[0], minLastId));
    }

    /** A shard's maxId grows with its IDs, so the first one stays the limit. */
    private void awaitCalls(Map<Long, CompletableFuture<Result<ImportResult>>> callsByHash) {
        try {
            callsByHash.forEach((hash, call) -> {
                FutureIds ids = call.join().getValue().futureIds();
                if (ids != null) {
                    futureIdsByHash.merge(hash, ids, (first, last) -> new FutureIds(last.lastId(), first.maxId()));
                }
            });
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        minFutureId = futureIdsByHash.values().stream()
                .mapToLong(FutureIds::lastId)
                .min()
                .orElse(Long.MAX_VALUE);
        maxFutureId = futureIdsByHash.values().stream()
                .mapToLong(FutureIds::maxId)
                .max()
                .orElse(Long.MIN_VALUE);
    }
}
