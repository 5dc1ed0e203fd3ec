package io.hotshard.engine.history;

import io.hotshard.api.Catalog;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.history.HistoryTable.RowKind;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A leader's record of its shard's history, and of how far the shard depends on those of its peers: the shards with
 * which it has exchanged frames. It detects the loss of committed entries that another shard has acted on.
 * journal/design/shard-history.md gives the argument.
 */
public final class HistoryTracker {
    private final int shardId;
    private final CommitPipeline pipeline;
    private final HistoryTable table;
    private final DependencyLog dependencyLog;
    private final LocalHistory localHistory;
    private final WitnessCheck witnessCheck;
    private final ClientPositionCheck clientCheck;
    private final SortedMap<Integer, PeerHistory> peersByShardId = new TreeMap<>();
    private final List<PeerHistory> unloggedPeers = new ArrayList<>();
    private Catalog catalog;

    /** Must precede the term's first change to the ID counter of metadata. nonce is random. */
    public HistoryTracker(
            int shardId,
            long term,
            int nonce,
            CommitPipeline pipeline,
            ShardMetadata metadata,
            Witnesses witnesses,
            Catalog catalog,
            long timelineId,
            long nowNs) {
        this.shardId = shardId;
        this.pipeline = pipeline;
        this.catalog = catalog;
        this.table = new HistoryTable(pipeline.getEffects());
        this.localHistory = new LocalHistory(new HistoryPosition(term, nonce, 0), table, pipeline, metadata);
        this.witnessCheck = new WitnessCheck(shardId, localHistory, table, pipeline, witnesses, timelineId, nowNs);
        this.clientCheck = new ClientPositionCheck(shardId, localHistory, pipeline);
        this.dependencyLog = new DependencyLog(pipeline.getEffects());
        readDependencies(pipeline.getEffects().getRows()).forEach(this::ensurePeer);
        table.listShardIds(RowKind.CONFLICT).forEach(this::getPeer);
        table.listShardIds(RowKind.ACCEPTED_LOSS).forEach(this::getPeer);
    }

    /** Returns, by shard ID, the positions of other shards on which a shard with these system rows depends. */
    public static Map<Integer, HistoryPosition> readDependencies(RowStore systemRows) {
        return DependencyLog.readPositionsByShardId(systemRows);
    }

    /** Returns whether this term has a committed position and can allocate IDs. Until then, it exchanges no frames. */
    public boolean isTermStarted() {
        return localHistory.isTermStarted();
    }

    public void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
    }

    public ClientPositionCheck getClientPositionCheck() {
        return clientCheck;
    }

    /** Requires a committed batch of this term. */
    public HistoryPosition getCommittedPosition() {
        return localHistory.getCommittedPosition();
    }

    public WitnessCheck getWitnessCheck() {
        return witnessCheck;
    }

    public PeerHistory getPeer(int peerShardId) {
        return ensurePeer(peerShardId, HistoryPosition.NONE);
    }

    public boolean hasPeer(int peerShardId) {
        return peersByShardId.containsKey(peerShardId);
    }

    private PeerHistory ensurePeer(int peerShardId, HistoryPosition loggedDependency) {
        return peersByShardId.computeIfAbsent(
                peerShardId,
                _ -> new PeerHistory(
                        shardId,
                        peerShardId,
                        loggedDependency,
                        localHistory,
                        table,
                        pipeline,
                        unloggedPeers,
                        () -> catalog));
    }

    /**
     * Must precede the end of each batch, so that no effect of a message commits before the dependency on its sender.
     * A batch of reads stays unlogged.
     */
    public void logDependencies() {
        localHistory.logTermStart();
        if (!unloggedPeers.isEmpty() && pipeline.isOpenBatchLogged()) {
            dependencyLog.logChanges(unloggedPeers, peersByShardId.values());
            if (pipeline.getEntryLimits().clusterVersion().getAsInt() >= ClusterVersions.V3) {
                unloggedPeers.forEach(PeerHistory::logSharedTerm);
            }
            unloggedPeers.forEach(PeerHistory::markLogged);
            unloggedPeers.clear();
        }
    }

    /** Returns the highest lost term on which a peer is known to depend, or that a witness has recorded, or 0. */
    public long findHighestLostTerm() {
        return Stream.of(RowKind.CONFLICT, RowKind.WITNESS_CONFLICT)
                .flatMap(kind -> table.listShardIds(kind).stream().map(key -> table.readPosition(kind, key)))
                .mapToLong(HistoryPosition::term)
                .max()
                .orElse(0);
    }

    public List<Integer> listConsistentShardIds() {
        return selectShardIds(PeerHistory::isConsistent);
    }

    public HistoryStatus getStatus() {
        return new HistoryStatus(
                selectShardIds(PeerHistory::isConflictCommitted),
                selectShardIds(peer -> !peer.isConsistent() && !peer.isConflictCommitted()),
                witnessCheck.getStatus(),
                clientCheck.hasMissingCommit(),
                peersByShardId.values().stream()
                        .flatMap(peer -> Stream.ofNullable(peer.getAcceptedLoss()))
                        .toList(),
                peersByShardId.values().stream()
                        .flatMap(peer -> Stream.ofNullable(peer.findRecentRecovery()))
                        .toList());
    }

    private List<Integer> selectShardIds(Predicate<PeerHistory> condition) {
        return peersByShardId.values().stream()
                .filter(condition)
                .map(PeerHistory::getShardId)
                .toList();
    }
}
