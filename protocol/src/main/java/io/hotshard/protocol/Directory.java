package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Maps partition hashes to shards, and shards to nodes. Node and shard IDs are list indexes. Immutable. */
public final class Directory {
    private final long version;
    private final List<String> nodeAddresses;
    private final List<List<Integer>> replicaNodeIdsByShard;
    private final RangeMap rangeMap;
    private final RelayCandidates relayCandidates;
    private final NodeZones zones;
    private final BitSet relayCandidateIds = new BitSet();

    /**
     * Creates a directory in which no node is reserved or removed.
     *
     * @param nodeAddresses host:port of each node
     * @param replicaNodeIdsByShard the replicas of each shard, with the preferred leader first
     */
    public Directory(
            long version, List<String> nodeAddresses, List<List<Integer>> replicaNodeIdsByShard, RangeMap rangeMap) {
        this(
                version,
                nodeAddresses,
                replicaNodeIdsByShard,
                rangeMap,
                new RelayCandidates(
                        List.of(),
                        IntStream.range(0, nodeAddresses.size()).boxed().toList(),
                        List.of()));
    }

    /** Creates a directory without named zones. */
    public Directory(
            long version,
            List<String> nodeAddresses,
            List<List<Integer>> replicaNodeIdsByShard,
            RangeMap rangeMap,
            RelayCandidates relayCandidates) {
        this(
                version,
                nodeAddresses,
                replicaNodeIdsByShard,
                rangeMap,
                relayCandidates,
                new NodeZones(Collections.nCopies(nodeAddresses.size(), NodeZones.UNNAMED)));
    }

    public Directory(
            long version,
            List<String> nodeAddresses,
            List<List<Integer>> replicaNodeIdsByShard,
            RangeMap rangeMap,
            RelayCandidates relayCandidates,
            NodeZones zones) {
        this.version = version;
        this.nodeAddresses = List.copyOf(nodeAddresses);
        this.replicaNodeIdsByShard =
                replicaNodeIdsByShard.stream().map(List::copyOf).toList();
        this.rangeMap = rangeMap;
        this.relayCandidates = relayCandidates;
        this.zones = zones;
        relayCandidates.spareNodeIds().forEach(relayCandidateIds::set);
        relayCandidates.generalNodeIds().forEach(relayCandidateIds::set);
    }

    public long getVersion() {
        return version;
    }

    public int getNodeCount() {
        return nodeAddresses.size();
    }

    /** Returns, in ascending order, the nodes that have a replica or can relay, which excludes every removed node. */
    public List<Integer> getServingNodeIds() {
        BitSet nodeIds = (BitSet) relayCandidateIds.clone();
        replicaNodeIdsByShard.forEach(replicaNodeIds -> replicaNodeIds.forEach(nodeIds::set));
        return nodeIds.stream().boxed().toList();
    }

    public String getNodeAddress(int nodeId) {
        return nodeAddresses.get(nodeId);
    }

    public NodeZones getZones() {
        return zones;
    }

    public int getShardCount() {
        return replicaNodeIdsByShard.size();
    }

    public List<Integer> getReplicaNodeIds(int shardId) {
        return replicaNodeIdsByShard.get(shardId);
    }

    /** Returns the nodes through which clients reach the shard at high fan-in. In a very small cluster, one of them can lead it. */
    public List<Integer> getRelayNodeIds(int shardId) {
        return relayCandidates.selectRelays(shardId, getReplicaNodeIds(shardId));
    }

    /** Returns false for a node that is removed, or reserved for an isolated shard. */
    public boolean canRelay(int nodeId) {
        return relayCandidateIds.get(nodeId);
    }

    public List<Integer> getSaleShardIds() {
        return relayCandidates.saleShardIds();
    }

    /** Returns whether the shard has relays that do nothing else. */
    public boolean hasReservedRelays(int shardId) {
        return !relayCandidates.spareNodeIds().isEmpty() && getSaleShardIds().contains(shardId);
    }

    /** Returns whether those relays also serve another sale. */
    public boolean sharesReservedRelays(int shardId) {
        return hasReservedRelays(shardId)
                && Collections.frequency(
                                relayCandidates.saleRelayNodeIds(),
                                relayCandidates
                                        .saleRelayNodeIds()
                                        .get(getSaleShardIds().indexOf(shardId)))
                        > 1;
    }

    public int getMaxRelayCount() {
        return relayCandidates.getMaxRelayCount();
    }

    public int findShardId(long partitionHash) {
        return rangeMap.findShardId(partitionHash);
    }

    public RangeMap getRangeMap() {
        return rangeMap;
    }

    /** Returns this version with the ranges that redirects have corrected. */
    public Directory withRangeMap(RangeMap newRangeMap) {
        return new Directory(version, nodeAddresses, replicaNodeIdsByShard, newRangeMap, relayCandidates, zones);
    }

    /**
     * Returns routes, corrected by a redirect of senderShardId. A newer directory can overtake that redirect, so it changes only
     * the routes to its sender. It never leads to an abandoned shard, which could not redirect again.
     */
    public RangeMap applyRedirect(RangeMap routes, int senderShardId, ShardRange redirect) {
        int shardId = redirect.shardId();
        boolean isIgnored = shardId == Frames.NO_SHARD
                || shardId == senderShardId
                || routes.isAssigned(redirect)
                || (shardId < getShardCount() && getReplicaNodeIds(shardId).isEmpty());
        return isIgnored ? routes : routes.withReassignedRange(senderShardId, redirect);
    }

    public byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.DIRECTORY, Frames.NO_SHARD);
        writer.writeVarLong(version);
        writer.writeVarLong(nodeAddresses.size());
        nodeAddresses.forEach(writer::writeString);
        writer.writeVarLong(replicaNodeIdsByShard.size());
        replicaNodeIdsByShard.forEach(nodeIds -> writeIds(writer, nodeIds));
        List<ShardRange> ranges = rangeMap.getRanges();
        writer.writeVarLong(ranges.size());
        ranges.forEach(range -> range.encode(writer));
        writeIds(writer, relayCandidates.spareNodeIds());
        writeIds(writer, relayCandidates.generalNodeIds());
        writeIds(writer, relayCandidates.saleShardIds());
        relayCandidates.saleRelayNodeIds().forEach(nodeIds -> writeIds(writer, nodeIds));
        writer.writeVarLong(relayCandidates.activeNodeCount());
        zones.encode(writer);
        return writer.toByteArray();
    }

    public static Directory decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        long version = reader.readVarLong();
        List<String> addresses = readList(reader, reader::readString);
        List<List<Integer>> shards = readList(reader, () -> readNodeIds(reader, addresses.size()));
        List<ShardRange> ranges = readList(reader, () -> ShardRange.decode(reader));
        for (int index = 0; index < ranges.size(); index++) {
            ShardRange range = ranges.get(index);
            requireBelow("shardId", range.shardId(), shards.size());
            if (index > 0 && range.firstHash() <= ranges.get(index - 1).lastHash()) {
                throw new MalformedDataException(range + " does not follow " + ranges.get(index - 1));
            }
        }
        List<Integer> spareNodeIds = readNodeIds(reader, addresses.size());
        List<Integer> generalNodeIds = readNodeIds(reader, addresses.size());
        List<Integer> saleShardIds =
                readList(reader, () -> requireBelow("shardId", reader.readVarInt(), shards.size()));
        RelayCandidates candidates = new RelayCandidates(
                spareNodeIds,
                generalNodeIds,
                saleShardIds,
                Stream.generate(() -> readNodeIds(reader, addresses.size()))
                        .limit(saleShardIds.size())
                        .toList(),
                requireBelow("activeNodeCount", reader.readVarInt(), addresses.size() + 1));
        return new Directory(
                version, addresses, shards, new RangeMap(ranges), candidates, readZones(reader, addresses.size()));
    }

    private static NodeZones readZones(ByteReader reader, int nodeCount) {
        List<String> names = readList(reader, reader::readString);
        return new NodeZones(IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> names.get(requireBelow("zoneIndex", reader.readVarInt(), names.size())))
                .toList());
    }

    private static void writeIds(ByteWriter writer, List<Integer> ids) {
        writer.writeVarLong(ids.size());
        ids.forEach(writer::writeVarLong);
    }

    private static List<Integer> readNodeIds(ByteReader reader, int nodeCount) {
        return readList(reader, () -> requireBelow("nodeId", reader.readVarInt(), nodeCount));
    }

    private static int requireBelow(String name, int id, int count) {
        if (id >= count) {
            throw new MalformedDataException("the directory has " + name + "=" + id + ", but a count of " + count);
        }
        return id;
    }

    private static <T> List<T> readList(ByteReader reader, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            elements.add(elementReader.get());
        }
        return elements;
    }
}
