package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.engine.move.Claim;
import io.hotshard.protocol.HistoryPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one slice has archived. It is stored in each checkpoint.
 *
 * @param initialShardCount the shards that existed when the slice was first archived; later ones start empty
 * @param firstSequence the first log object that is retained, which is a checkpoint
 * @param firstUses by the ID of any shard, the time of the first batch of this slice that depends on it
 * @param abandonments by shard ID, when the shard was found to have no replicas
 * @param deploys by version of the application, the time of its first batch in this slice, or UNKNOWN_TIME if it was first seen in a base
 * @param isolatedPartitions the entries of an {@link io.hotshard.cluster.backup.IsolationList}
 * @param pauses empty if release 0.4.0, which ignores them, has written the catalog
 * @param lastBaseObjectNames the last object of each file of a base that has several; likewise empty
 * @param endedAbandonments those that are no longer in abandonments, since the ID can be used again; likewise empty
 * @param sparePeriods those in which the worker could not read the shard, oldest first; likewise empty
 * @param spareVersions the directory versions of the valid {@link SpareShardProof}s of the open chains; likewise empty
 * @param firstTerm that of shard 0, which tells the cluster from another with its ID; likewise null, as in other slices
 * @param loanPeriods those of this slice's shards; likewise empty
 */
record StreamCatalog(
        int initialShardCount,
        long firstSequence,
        List<Chain> chains,
        List<Moment> firstUses,
        List<Moment> abandonments,
        List<Moment> deploys,
        List<ArchivedApplication> applications,
        List<String> isolatedPartitions,
        List<Pause> pauses,
        List<String> lastBaseObjectNames,
        List<EndedAbandonment> endedAbandonments,
        List<SparePeriod> sparePeriods,
        List<SpareVersion> spareVersions,
        @Nullable HistoryPosition firstTerm,
        List<LoanPeriod> loanPeriods) {
    /** Precedes all times, so that a later shard's first batch of a version does not count as its deploy. */
    static final long UNKNOWN_TIME = Long.MIN_VALUE;

    static final StreamCatalog EMPTY = createInitial(0, List.of());

    static StreamCatalog createInitial(int shardCount, List<Moment> firstUses) {
        return new StreamCatalog(
                shardCount,
                0,
                List.of(),
                firstUses,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null,
                List.of());
    }

    record Moment(long key, long timeMs) {}

    /** No cut from startMs through endMs needs the shard. */
    record EndedAbandonment(int shardId, long startMs, long endMs) {}

    /**
     * From startMs through endMs, the shard had no range. A cut can omit it unless it has borrowed rows.
     *
     * @param shardVersion a later worker continues the period if the directory still has this version for the shard
     */
    record SparePeriod(int shardId, long startMs, long endMs, long shardVersion) {}

    /**
     * After startMs through endMs, a spare shard can have had borrowed rows, so its spare periods do not apply.
     *
     * @param endMs Long.MAX_VALUE until the rows have returned
     */
    record LoanPeriod(int borrowerShardId, long startMs, long endMs) {
        boolean isOpen() {
            return endMs == Long.MAX_VALUE;
        }
    }

    /** The shard has been unused since its chain's last barrier if the directory still has shardVersion for it. */
    record SpareVersion(int shardId, long shardVersion) {}

    /** The function can have been paused at any time from startMs through endMs. */
    record Pause(String functionName, long startMs, long endMs) {}

    /**
     * One shard's log without a gap, and the bases to which it applies.
     *
     * @param chainId the sequence of the chain's first object
     * @param claims those that the shard had at its first base
     * @param bases oldest first, and never empty
     * @param timeReversals oldest first
     * @param end null while the chain grows
     */
    record Chain(
            int shardId,
            long chainId,
            List<Claim> claims,
            long idOriginMs,
            List<Base> bases,
            List<TimeReversal> timeReversals,
            @Nullable ChainEnd end) {
        Chain withBases(List<Base> newBases) {
            return new Chain(shardId, chainId, claims, idOriginMs, newBases, timeReversals, end);
        }

        Chain withTimeReversals(List<TimeReversal> newReversals) {
            return new Chain(shardId, chainId, claims, idOriginMs, bases, newReversals, end);
        }

        Chain withEnd(ChainEnd newEnd) {
            return new Chain(shardId, chainId, claims, idOriginMs, bases, timeReversals, newEnd);
        }
    }

    /** The chain's last object, and its {@link ShardPart#throughMs}. */
    record ChainEnd(long sequence, long throughMs) {}

    /**
     * A shard's exact state at index.
     *
     * @param files null for the empty state of a new shard
     * @param timeMs the shard's time, after which a cut can use this base
     * @param createdMs the worker's time
     * @param logSequence a checkpoint of the chain that precedes all entries after index
     * @param logBytes the chain's {@link ShardPart#logBytes} at about index
     */
    record Base(@Nullable ShardFiles files, long index, long timeMs, long createdMs, long logSequence, long logBytes) {
        /** Returns whether both clocks agree. */
        boolean precedesTime(long otherMs) {
            return Math.max(timeMs, createdMs) < otherMs;
        }

        long getSizeBytes() {
            return files == null ? 0 : files.getSizeBytes();
        }
    }

    /**
     * The attachments of a backup whose shards have run at most version.
     *
     * @param numberingStartMs after this time, the applications with an earlier one are invalid. A cluster that has lost a
     *     deploy uses its version again.
     */
    record ArchivedApplication(long version, long numberingStartMs, List<ArchivedFile> files) {}

    record ArchivedFile(String attachmentName, String objectName) {}
}
