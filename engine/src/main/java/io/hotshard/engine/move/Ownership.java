package io.hotshard.engine.move;

import io.hotshard.engine.move.MoveTable.Ranges;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which partitions a leader serves, and where it believes that the others are. The first is the shard's own replicated
 * state, so a stale directory causes a redirect and never a wrong answer.
 */
public final class Ownership {
    private final int shardId;
    private final MoveTable table;
    private final ResultEpochs resultEpochs;
    private RangeMap localRanges;
    /** The directory's ranges, corrected by the redirects received since. */
    private RangeMap routes;

    private @Nullable ShardRange frozenRange;
    private int epoch;

    /** Until its first move, a shard owns what it was given when the cluster was created. */
    public Ownership(int shardId, MoveTable table, Directory foundingDirectory, Directory directory) {
        this.shardId = shardId;
        this.table = table;
        this.resultEpochs = new ResultEpochs(table);
        this.routes = directory.getRangeMap();
        Ranges stored = table.readRecord(Ranges.class);
        localRanges = stored != null ? new RangeMap(stored.ranges()) : RangeMap.UNASSIGNED;
        if (stored == null) {
            for (ShardRange range : foundingDirectory.getRangeMap().getRangesOfShard(shardId)) {
                localRanges = localRanges.withRange(range);
            }
        }
    }

    public ResultEpochs getResultEpochs() {
        return resultEpochs;
    }

    public boolean isServed(long partitionHash) {
        return localRanges.findShardId(partitionHash) == shardId
                && (frozenRange == null || !frozenRange.containsHash(partitionHash));
    }

    /** Returns the last of the consecutive served hashes that start at servedHash. */
    public long getLastServedHash(long servedHash) {
        long lastHash = localRanges.findRange(servedHash).lastHash();
        return frozenRange != null && frozenRange.firstHash() > servedHash
                ? Math.min(lastHash, frozenRange.firstHash() - 1)
                : lastHash;
    }

    /** Returns a number that changes whenever the served partitions do. Work that waited across a change restarts. */
    public int getEpoch() {
        return epoch;
    }

    /** Returns the other shard to ask for a partition that is not served, or NO_SHARD while it is in transit. */
    public int findRemoteShardId(long partitionHash) {
        int routedShardId = routes.findShardId(partitionHash);
        if (routedShardId != shardId) {
            return routedShardId;
        }
        int successorShardId = localRanges.findShardId(partitionHash);
        return successorShardId == shardId ? Frames.NO_SHARD : successorShardId;
    }

    /**
     * Returns where to send someone who asked for a partition that is not served: to the shard that took it from this
     * one, to this one again while it is frozen, or to NO_SHARD if this shard never owned it.
     */
    public ShardRange findRedirect(long partitionHash) {
        return frozenRange != null && frozenRange.containsHash(partitionHash)
                ? frozenRange.withShardId(shardId)
                : localRanges.findRange(partitionHash);
    }

    public void updateRoutes(Directory directory) {
        routes = directory.getRangeMap();
    }

    public void followRedirect(ShardRange redirect) {
        if (redirect.shardId() != Frames.NO_SHARD && !routes.isAssigned(redirect)) {
            routes = routes.withRange(redirect);
        }
    }

    public List<ShardRange> getOwnedRanges() {
        return localRanges.getRangesOfShard(shardId);
    }

    boolean ownsRange(ShardRange range) {
        return localRanges.isAssigned(range.withShardId(shardId));
    }

    /** Stops serving range for the last step of its move, or with null, resumes. */
    void setFrozenRange(@Nullable ShardRange range) {
        frozenRange = range;
        epoch++;
    }

    /** Logs that range now belongs to range.shardId, which is this shard or its successor. */
    void assignRange(ShardRange range) {
        localRanges = localRanges.withRange(range);
        routes = routes.withRange(range);
        table.writeRecord(Ranges.class, new Ranges(localRanges.getRanges()));
        epoch++;
    }
}
