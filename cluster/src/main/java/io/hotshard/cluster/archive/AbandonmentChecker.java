package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.ShardClient;
import io.hotshard.protocol.Directory;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends the abandonment of a shard whose ID the cluster uses again, as it does after a return to copies of its disks. A cut-off
 * node's directory looks the same, so the directory's leader must confirm that. One thread at a time.
 */
final class AbandonmentChecker {
    /** Since startNs, when the slice had reached archivedTimeMs, the polled directory has contradicted an abandonment. */
    private record Conflict(long startNs, long archivedTimeMs) {}

    private final CatalogEditor catalog;
    private final Map<Integer, Conflict> conflictsByShardId = new HashMap<>();

    AbandonmentChecker(CatalogEditor catalog) {
        this.catalog = catalog;
    }

    boolean needsConfirmedState() {
        return !conflictsByShardId.isEmpty();
    }

    void checkAbandonments(Directory polled, @Nullable DatedState confirmed, long archivedTimeMs, long nowNs) {
        for (int shardId : catalog.listAbandonedShardIds()) {
            if (ShardClient.isAbandoned(polled, shardId)) {
                conflictsByShardId.remove(shardId);
                continue;
            }
            Conflict conflict = conflictsByShardId.computeIfAbsent(shardId, _ -> new Conflict(nowNs, archivedTimeMs));
            if (confirmed != null && confirmed.requestedNs() >= conflict.startNs()) {
                if (ShardClient.isAbandoned(confirmed.state().getDirectory(), shardId)) {
                    conflictsByShardId.put(shardId, new Conflict(nowNs, archivedTimeMs));
                } else {
                    conflictsByShardId.remove(shardId);
                    catalog.endAbandonment(shardId, conflict.archivedTimeMs());
                }
            }
        }
    }
}
