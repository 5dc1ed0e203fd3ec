package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.move.MoveTable.Claims;
import io.hotshard.engine.move.MoveTable.Handoff;
import io.hotshard.engine.move.MoveTable.Partners;
import io.hotshard.engine.move.MoveTable.Ranges;
import io.hotshard.engine.move.MoveTable.Recovered;
import io.hotshard.engine.move.MoveTable.Restore;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.Terms;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which partitions a leader serves, and where it believes that the others are. The first is the shard's own replicated
 * state, so a stale directory causes a redirect and never a wrong answer.
 */
public final class Ownership {
    static final ShardRange ALL_HASHES = RangeMap.UNASSIGNED.findRange(0);

    private final int shardId;
    private final MoveTable table;
    private final ResultEpochs resultEpochs;
    private final ClaimMap claims = new ClaimMap();
    private final SortedSet<Integer> partnerShardIds = new TreeSet<>();
    private final long recoveryEpoch;
    private boolean recovering;
    private boolean restoring;
    private boolean suspended;
    private Directory directory;
    private List<Integer> unusedShardIds;

    /** The shards of the claims. */
    private RangeMap localRanges;

    private OwnedHashes ownedHashes;
    /** The directory's ranges, corrected by the redirects received since. */
    private RangeMap routes;

    private @Nullable ShardRange frozenRange;
    private int epoch;

    public Ownership(int shardId, long term, MoveTable table, Directory initialDirectory, Directory directory) {
        this.shardId = shardId;
        this.table = table;
        this.resultEpochs = new ResultEpochs(table);
        this.directory = directory;
        unusedShardIds = listUnusedShardIds();
        this.routes = directory.getRangeMap();
        this.recoveryEpoch = Terms.getRecoveryEpoch(term);
        recovering = ServingState.isRecovering(table.getRows(), term);
        readClaims(initialDirectory).forEach(claims::putClaim);
        localRanges = claims.createRangeMap();
        ownedHashes = OwnedHashes.create(localRanges, shardId);
        Partners partners = table.readRecord(Partners.class);
        if (partners != null) {
            partnerShardIds.addAll(partners.shardIds());
        }
        restoring = ServingState.isRestoring(table.getRows());
        frozenRange = getServingState() == ServingState.SERVING ? null : ALL_HASHES;
    }

    public ServingState getServingState() {
        return ServingState.selectState(suspended, recovering, restoring);
    }

    public ResultEpochs getResultEpochs() {
        return resultEpochs;
    }

    /** Includes the partitions that are frozen. */
    public boolean isOwned(long partitionHash) {
        return ownedHashes.containsHash(partitionHash);
    }

    public boolean isServed(long partitionHash) {
        return isOwned(partitionHash) && (frozenRange == null || !frozenRange.containsHash(partitionHash));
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
        return successorShardId == shardId || isAbandonedShard(successorShardId) ? Frames.NO_SHARD : successorShardId;
    }

    /**
     * Returns where to send someone who asked for a partition that is not served: to the shard that took it from this
     * one, to this one again while it is frozen or recovering, or to NO_SHARD if this shard never owned it.
     */
    public ShardRange findRedirect(long partitionHash) {
        if (getServingState() != ServingState.SERVING) {
            // A wider range would overwrite the sender's routes to other shards.
            return new ShardRange(partitionHash, partitionHash, shardId);
        }
        return frozenRange != null && frozenRange.containsHash(partitionHash)
                ? frozenRange.withShardId(shardId)
                : localRanges.findRange(partitionHash);
    }

    public void updateRoutes(Directory newDirectory) {
        directory = newDirectory;
        unusedShardIds = listUnusedShardIds();
        routes = directory.getRangeMap();
    }

    public void followRedirect(int senderShardId, ShardRange redirect) {
        routes = directory.applyRedirect(routes, senderShardId, redirect);
        // While the directory assigns a departed range to this shard, the sender is asked as its successor.
        if (localRanges.getRangesOfShard(senderShardId).stream()
                .anyMatch(range -> range.overlapsAny(List.of(redirect)))) {
            routes = directory.applyRedirect(routes, shardId, redirect);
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
        frozenRange = getServingState() == ServingState.SERVING ? range : ALL_HASHES;
        epoch++;
    }

    /** Returns whether the shard serves nothing, because {@link ShardRestore} has yet to finish. */
    public boolean isRestoring() {
        return restoring;
    }

    /** Stops or resumes serving, after a change of the {@link Restore} record. */
    void observeRestore() {
        restoring = ServingState.isRestoring(table.getRows());
        setFrozenRange(null);
    }

    /** Returns whether the shard serves nothing, because it may have lost commits. */
    public boolean isSuspended() {
        return suspended;
    }

    /** No range may be frozen for a move. */
    void setSuspended(boolean value) {
        suspended = value;
        setFrozenRange(null);
    }

    Directory getDirectory() {
        return directory;
    }

    /** Returns the shards to which the directory assigns the ranges that this shard owns. */
    List<Integer> findPublishedOwnerShardIds() {
        List<ShardRange> ownedRanges = getOwnedRanges();
        return directory.getRangeMap().getRanges().stream()
                .filter(range -> range.overlapsAny(ownedRanges))
                .map(ShardRange::shardId)
                .toList();
    }

    /**
     * Returns the shards that took a range from this one, and that the directory does not have. One that was abandoned
     * after it had passed the range on is not missing.
     */
    List<Integer> findUnknownSuccessorShardIds() {
        List<ShardRange> publishedRanges = getPublishedRanges();
        return getUnownedRanges().stream()
                .filter(range -> range.shardId() >= directory.getShardCount() || range.overlapsAny(publishedRanges))
                .map(ShardRange::shardId)
                .filter(successorShardId -> successorShardId != Frames.NO_SHARD && !isKnownShard(successorShardId))
                .toList();
    }

    /** Returns the ranges that the directory assigns to this shard. */
    List<ShardRange> getPublishedRanges() {
        return directory.getRangeMap().getRangesOfShard(shardId);
    }

    /** Returns the abandoned shards to which the directory assigns no range. */
    public List<Integer> getUnusedShardIds() {
        return unusedShardIds;
    }

    private List<Integer> listUnusedShardIds() {
        return IntStream.range(0, directory.getShardCount())
                .filter(otherShardId -> isAbandonedShard(otherShardId)
                        && directory
                                .getRangeMap()
                                .getRangesOfShard(otherShardId)
                                .isEmpty())
                .boxed()
                .toList();
    }

    boolean isAbandonedShard(int otherShardId) {
        return otherShardId != Frames.NO_SHARD
                && otherShardId < directory.getShardCount()
                && !isKnownShard(otherShardId);
    }

    /** An abandoned shard has no replicas. */
    boolean isKnownShard(int otherShardId) {
        return otherShardId == shardId
                || (otherShardId < directory.getShardCount()
                        && !directory.getReplicaNodeIds(otherShardId).isEmpty());
    }

    List<ShardRange> getUnownedRanges() {
        return localRanges.getRanges().stream()
                .filter(range -> range.shardId() != shardId)
                .toList();
    }

    /** Returns whether the claims may lack moves, because {@link RangeRecovery} has yet to finish in this epoch. */
    boolean isRecovering() {
        return recovering;
    }

    void finishRecovery() {
        recovering = false;
        table.writeRecord(Recovered.class, new Recovered(recoveryEpoch));
        setFrozenRange(null);
    }

    public List<Claim> getClaims() {
        return claims.getClaims();
    }

    boolean hasHandedOff(long moveId) {
        return getClaims().stream().anyMatch(claim -> claim.generation() == moveId && claim.getShardId() != shardId);
    }

    /** Returns an ID that exceeds the generation of every claim. */
    long allocateGeneration(ShardMetadata metadata) {
        metadata.raiseLastId(Claim.MIGRATED_GENERATION);
        getClaims().forEach(claim -> metadata.raiseLastId(claim.generation()));
        return metadata.allocateLoggedId();
    }

    /** Passes visitor each part of a local claim that one of remoteClaims supersedes, and the same part of that one. */
    void visitSupersededClaims(List<Claim> remoteClaims, BiConsumer<Claim, Claim> visitor) {
        for (Claim remote : remoteClaims) {
            for (Claim local : claims.getClaims(remote.range())) {
                if (remote.supersedesClaim(local)) {
                    visitor.accept(local, remote.intersectWith(local.range()));
                }
            }
        }
    }

    /** Logs that claim.range now belongs to its shard, which is this one or a successor. */
    void storeClaim(Claim claim) {
        claims.putClaim(claim);
        localRanges = claims.createRangeMap();
        ownedHashes = OwnedHashes.create(localRanges, shardId);
        routes = routes.withRange(claim.range());
        table.writeRecord(Claims.class, new Claims(getClaims()));
        addPartner(claim.getShardId());
        epoch++;
    }

    List<Integer> getPartnerShardIds() {
        return List.copyOf(partnerShardIds);
    }

    void addPartner(int otherShardId) {
        if (otherShardId != shardId && partnerShardIds.add(otherShardId)) {
            table.writeRecord(Partners.class, new Partners(getPartnerShardIds()));
        }
    }

    /** Until its first move, a shard owns what it was given when the cluster was created. */
    private Stream<Claim> readClaims(Directory initialDirectory) {
        Claims stored = table.readRecord(Claims.class);
        if (stored != null) {
            return stored.claims().stream();
        }
        Ranges ranges = table.readRecord(Ranges.class);
        return ranges != null
                ? migrateRanges(ranges)
                : initialDirectory.getRangeMap().getRangesOfShard(shardId).stream()
                        .map(range -> new Claim(range, Claim.INITIAL_GENERATION));
    }

    /** The order of these moves is unknown, so a recovering shard's claims rank below those of an intact one. */
    private Stream<Claim> migrateRanges(Ranges stored) {
        long ownedGeneration = recovering ? Claim.INITIAL_GENERATION : Claim.MIGRATED_GENERATION;
        return Stream.concat(
                stored.ranges().stream()
                        .map(range ->
                                new Claim(range, range.shardId() == shardId ? ownedGeneration : Claim.NO_GENERATION)),
                Stream.ofNullable(table.readRecord(Handoff.class))
                        .map(handoff -> new Claim(handoff.range(), handoff.moveId())));
    }
}
