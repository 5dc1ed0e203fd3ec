package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Maps partition hashes to shards, and shards to nodes. Node and shard IDs are list indexes. Immutable. */
public final class Directory {
    private final long version;
    private final List<String> nodeAddresses;
    private final List<List<Integer>> replicaNodeIdsByShard;
    private final RangeMap rangeMap;

    /**
     * Creates a directory.
     *
     * @param nodeAddresses host:port of each node
     * @param replicaNodeIdsByShard the replicas of each shard, with the preferred leader first
     */
    public Directory(
            long version, List<String> nodeAddresses, List<List<Integer>> replicaNodeIdsByShard, RangeMap rangeMap) {
        this.version = version;
        this.nodeAddresses = List.copyOf(nodeAddresses);
        this.replicaNodeIdsByShard =
                replicaNodeIdsByShard.stream().map(List::copyOf).toList();
        this.rangeMap = rangeMap;
    }

    public long getVersion() {
        return version;
    }

    public int getNodeCount() {
        return nodeAddresses.size();
    }

    public String getNodeAddress(int nodeId) {
        return nodeAddresses.get(nodeId);
    }

    public int getShardCount() {
        return replicaNodeIdsByShard.size();
    }

    public List<Integer> getReplicaNodeIds(int shardId) {
        return replicaNodeIdsByShard.get(shardId);
    }

    public int findShardId(long partitionHash) {
        return rangeMap.findShardId(partitionHash);
    }

    public RangeMap getRangeMap() {
        return rangeMap;
    }

    /** Returns this version with one range corrected, as a redirect reported it. */
    public Directory withRange(ShardRange range) {
        return new Directory(version, nodeAddresses, replicaNodeIdsByShard, rangeMap.withRange(range));
    }

    public byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.DIRECTORY, Frames.NO_SHARD);
        writer.writeVarLong(version);
        writer.writeVarLong(nodeAddresses.size());
        nodeAddresses.forEach(writer::writeString);
        writer.writeVarLong(replicaNodeIdsByShard.size());
        for (List<Integer> nodeIds : replicaNodeIdsByShard) {
            writer.writeVarLong(nodeIds.size());
            nodeIds.forEach(writer::writeVarLong);
        }
        List<ShardRange> ranges = rangeMap.getRanges();
        writer.writeVarLong(ranges.size());
        ranges.forEach(range -> range.encode(writer));
        return writer.toByteArray();
    }

    public static Directory decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        long version = reader.readVarLong();
        List<String> addresses = readList(reader, reader::readString);
        List<List<Integer>> shards = readList(
                reader, () -> readList(reader, () -> requireBelow("nodeId", reader.readVarInt(), addresses.size())));
        List<ShardRange> ranges = readList(reader, () -> ShardRange.decode(reader));
        for (int index = 0; index < ranges.size(); index++) {
            ShardRange range = ranges.get(index);
            requireBelow("shardId", range.shardId(), shards.size());
            if (index > 0 && range.firstHash() <= ranges.get(index - 1).lastHash()) {
                throw new MalformedDataException(range + " does not follow " + ranges.get(index - 1));
            }
        }
        return new Directory(version, addresses, shards, new RangeMap(ranges));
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
