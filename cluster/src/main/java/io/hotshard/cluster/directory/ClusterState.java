package io.hotshard.cluster.directory;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.NodeZones;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayCandidates;
import io.hotshard.protocol.ShardRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One version of the directory's content. Every node derives the initial version from its configuration, so only the
 * records that have changed since are stored and sent. Immutable.
 */
public final class ClusterState {
    public static final long INITIAL_VERSION = 1;
    public static final ClusterState EMPTY = new ClusterState(
            0,
            new VersionedMap<>(NodeRecord::nodeId),
            new VersionedMap<>(ShardRecord::shardId),
            new VersionedMap<>(SettingRecord::name));

    private final long version;
    private final VersionedMap<Integer, NodeRecord> nodes;
    private final VersionedMap<Integer, ShardRecord> shards;
    private final VersionedMap<String, SettingRecord> settings;
    /** Computed on first use. Racing threads compute equal values. */
    private @Nullable Directory directory;

    /** Likewise. */
    private @Nullable Map<Long, ShardRecord> isolatingShardsByHash;

    private ClusterState(
            long version,
            VersionedMap<Integer, NodeRecord> nodes,
            VersionedMap<Integer, ShardRecord> shards,
            VersionedMap<String, SettingRecord> settings) {
        this.version = version;
        this.nodes = nodes;
        this.shards = shards;
        this.settings = settings;
    }

    public long getVersion() {
        return version;
    }

    /** Returns the nodes, removed ones included, indexed by ID. */
    public List<NodeRecord> getNodes() {
        return nodes.getValues();
    }

    public NodeRecord getNode(int nodeId) {
        return getNodes().get(nodeId);
    }

    public @Nullable NodeRecord findNode(int nodeId) {
        return nodes.findValue(nodeId);
    }

    /** Returns the data shards followed by the directory shard. */
    public List<ShardRecord> getShards() {
        return shards.getValues();
    }

    /** Returns the shards of the application, indexed by ID. */
    public List<ShardRecord> getDataShards() {
        return getShards().subList(0, getShards().size() - 1);
    }

    public ShardRecord getShard(int shardId) {
        return Objects.requireNonNull(findShard(shardId), () -> "shardId=" + shardId + " is unknown");
    }

    public @Nullable ShardRecord findShard(int shardId) {
        return shards.findValue(shardId);
    }

    /** Returns the shards of which nodeId hosts a replica with data or an arbiter. */
    public List<ShardRecord> getShardsWithMember(int nodeId) {
        return getShards().stream()
                .filter(shard -> shard.replicas().listMemberNodeIds().contains(nodeId))
                .toList();
    }

    /** Returns the shards of which nodeId hosts a replica with data. */
    public List<ShardRecord> getShardsOnNode(int nodeId) {
        return getShards().stream()
                .filter(shard -> shard.replicas().getNodeIds().contains(nodeId))
                .toList();
    }

    /** Returns the nodes that host a replica of any data shard that passes filter. */
    public Set<Integer> collectNodeIds(Predicate<ShardRecord> filter) {
        return getDataShards().stream()
                .filter(filter)
                .flatMap(shard -> shard.replicas().getNodeIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns a version from which on the record of shardId is as it is now. */
    public long getShardVersion(int shardId) {
        return shards.getChangeVersion(shardId);
    }

    public ShardRecord getOwner(long partitionHash) {
        return getShard(getDirectory().findShardId(partitionHash));
    }

    /** Returns the shard that is dedicated to a partition, whether or not the partition has arrived there. */
    public @Nullable ShardRecord findIsolatingShard(long partitionHash) {
        Map<Long, ShardRecord> shardsByHash = isolatingShardsByHash;
        if (shardsByHash == null) {
            Map<Long, ShardRecord> entries = new HashMap<>();
            getShards()
                    .forEach(shard ->
                            shard.isolations().forEach(isolation -> entries.putIfAbsent(isolation.getHash(), shard)));
            shardsByHash = Map.copyOf(entries);
            isolatingShardsByHash = shardsByHash;
        }
        return shardsByHash.get(partitionHash);
    }

    public List<Isolation> listIsolations() {
        return getShards().stream()
                .flatMap(shard -> shard.isolations().stream())
                .toList();
    }

    /** Returns whether a partition is on its dedicated shard if it has one, on a general shard if not, and stays. */
    public boolean isPartitionPlaced(long partitionHash) {
        ShardRecord owner = getOwner(partitionHash);
        ShardRecord isolatingShard = findIsolatingShard(partitionHash);
        return (isolatingShard == null ? owner.isGeneral() : owner.equals(isolatingShard))
                && (owner.outgoingMove() == null || !owner.outgoingMove().containsHash(partitionHash));
    }

    public List<SettingRecord> getSettings() {
        return settings.getValues();
    }

    public @Nullable SettingRecord findSetting(String name) {
        return settings.findValue(name);
    }

    /** Returns a version from which on the record of setting name is as it is now. */
    public long getSettingVersion(String name) {
        return settings.getChangeVersion(name);
    }

    /** Returns what clients and shards need for routing. */
    public Directory getDirectory() {
        Directory result = directory;
        if (result == null) {
            result = createDirectory();
            directory = result;
        }
        return result;
    }

    /** Returns what a state of knownVersion needs. If that is of another epoch, the delta starts at version 1. */
    public StateDelta createDelta(long knownVersion) {
        return selectChanges(
                Versions.areInSameEpoch(knownVersion, version)
                        ? knownVersion
                        : Math.min(knownVersion, INITIAL_VERSION));
    }

    /** Returns the records that changed after baseVersion, from which this state must descend. */
    public StateDelta selectChanges(long baseVersion) {
        return new StateDelta(
                baseVersion,
                version,
                nodes.getValuesChangedAfter(baseVersion),
                shards.getValuesChangedAfter(baseVersion),
                settings.getValuesChangedAfter(baseVersion));
    }

    /** Returns those of records that no ancestor of this state can have had. */
    public StateDelta selectLostRecords(StateDelta records) {
        return new StateDelta(
                records.baseVersion(),
                records.version(),
                nodes.selectNewerValues(records.nodes(), Comparator.comparing(NodeRecord::isRemoved)),
                shards.selectNewerValues(
                        records.shards(), Comparator.comparing(ShardRecord::replicas, ReplicaSet.CHANGE_ORDER)),
                settings.selectNewerValues(records.settings(), Comparator.comparingLong(SettingRecord::version)));
    }

    /** Returns a checksum of the version and of the records that have changed since the initial version. */
    public int computeChecksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(selectChanges(INITIAL_VERSION).encodeBytes());
        return (int) checksum.getValue();
    }

    public boolean isAdvancedBy(StateDelta delta) {
        return delta.baseVersion() <= version && version < delta.version();
    }

    public ClusterState applyDelta(StateDelta delta) {
        if (delta.baseVersion() > version || delta.version() < version) {
            throw new IllegalStateException("a delta from baseVersion=" + delta.baseVersion() + " to version="
                    + delta.version() + " does not apply to version=" + version);
        }
        return new ClusterState(
                delta.version(),
                nodes.withValues(delta.nodes(), delta.version()),
                shards.withValues(delta.shards(), delta.version()),
                settings.withValues(delta.settings(), delta.version()));
    }

    /** Throws MalformedDataException unless the records fit together. A node must not adopt or cache such a state. */
    public void validateRecords() {
        for (int nodeId = 0; nodeId < getNodes().size(); nodeId++) {
            requireValid(getNode(nodeId).nodeId() == nodeId, getNode(nodeId));
        }
        for (int index = 0; index < getShards().size(); index++) {
            ShardRecord shard = getShards().get(index);
            requireValid(index == getShards().size() - 1 ? shard.isDirectory() : shard.shardId() == index, shard);
            requireValid(shard.replicas().hasValidArbiters(), shard);
            requireValid(
                    shard.replicas().listMemberNodeIds().stream().allMatch(nodeId -> findNode(nodeId) != null), shard);
            requireValid(shard.ranges().stream().allMatch(range -> range.shardId() == shard.shardId()), shard);
            requireValid(shard.isolations().stream().allMatch(Isolation::hasValidPartition), shard);
        }
        var _ = Directory.decodeFrame(getDirectory().encodeFrame());
    }

    private void requireValid(boolean isValid, Record entry) {
        if (!isValid) {
            throw new MalformedDataException(entry + " does not fit the other records of version=" + version);
        }
    }

    private Directory createDirectory() {
        List<ShardRange> ranges = getDataShards().stream()
                .flatMap(shard -> shard.ranges().stream())
                .sorted(Comparator.comparingLong(ShardRange::firstHash))
                .toList();
        NodeZones zones =
                new NodeZones(getNodes().stream().map(NodeRecord::getNamedZone).toList());
        return new Directory(
                version,
                getNodes().stream().map(NodeRecord::address).toList(),
                getDataShards().stream()
                        .map(shard -> shard.replicas().getNodeIds())
                        .toList(),
                new RangeMap(ranges),
                createRelayCandidates(zones),
                zones);
    }

    /** A shard's relays are consecutive candidates, so the order spreads them over the zones. */
    private RelayCandidates createRelayCandidates(NodeZones zones) {
        String avoidedZone = AvoidedZone.getZone(this);
        Predicate<NodeRecord> canRelay = node -> node.isActive() && !node.zone().equals(avoidedZone);
        Set<Integer> occupiedNodeIds = collectNodeIds(shard -> !shard.isSpare());
        List<Integer> announcedShardIds = listShardIds(ShardRecord::isIsolatedByOperator);
        List<Integer> saleShardIds =
                announcedShardIds.isEmpty() ? listShardIds(ShardRecord::isIsolatedAutomatically) : announcedShardIds;
        List<Integer> spareNodeIds = zones.interleaveZones(listNodeIds(
                node -> canRelay.test(node) && node.reserved() && !occupiedNodeIds.contains(node.nodeId())));
        int activeNodeCount = listNodeIds(NodeRecord::isActive).size();
        return new RelayCandidates(
                spareNodeIds,
                zones.interleaveZones(listNodeIds(canRelay.and(NodeRecord::acceptsGeneralShards))),
                saleShardIds,
                RelayGroups.assignRelays(
                        saleShardIds.stream().map(this::getShard).toList(),
                        spareNodeIds,
                        zones,
                        RelayCandidates.countRelays(activeNodeCount)),
                activeNodeCount);
    }

    private List<Integer> listShardIds(Predicate<ShardRecord> filter) {
        return getDataShards().stream().filter(filter).map(ShardRecord::shardId).toList();
    }

    private List<Integer> listNodeIds(Predicate<NodeRecord> filter) {
        return getNodes().stream().filter(filter).map(NodeRecord::nodeId).toList();
    }
}
